add_layer(historian stormmesh_controller stormmesh_keys stormmesh_support ${SQLITE_LIBRARY}
          ${CMAKE_DL_LIBS})

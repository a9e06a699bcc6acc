add_layer(historian stormmesh_controller stormmesh_keys stormmesh_city stormmesh_support ${SQLITE_LIBRARY}
          ${MBEDCRYPTO_LIBRARY} ${CMAKE_DL_LIBS})

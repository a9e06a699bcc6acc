add_layer(drivers stormmesh_node stormmesh_keys stormmesh_support ${MBEDCRYPTO_LIBRARY} ${CMAKE_DL_LIBS})

add_layer(drivers stormmesh_controller stormmesh_support ${MBEDCRYPTO_LIBRARY})

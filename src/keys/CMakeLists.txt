add_layer(keys stormmesh_protocol ${MBEDCRYPTO_LIBRARY} ${SODIUM_LIBRARY})

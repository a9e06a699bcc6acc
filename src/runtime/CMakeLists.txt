add_layer(runtime stormmesh_controller stormmesh_support stormmesh_city stormmesh_radio stormmesh_historian
          stormmesh_plant stormmesh_audit nlohmann_json::nlohmann_json ${MBEDCRYPTO_LIBRARY})

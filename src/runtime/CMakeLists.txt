add_layer(runtime stormmesh_controller stormmesh_support stormmesh_city stormmesh_plant stormmesh_audit
          ${MBEDCRYPTO_LIBRARY}
          nlohmann_json::nlohmann_json)

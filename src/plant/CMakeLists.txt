add_layer(plant stormmesh_city nlohmann_json::nlohmann_json ${CMAKE_DL_LIBS})

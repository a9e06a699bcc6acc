add_layer(plant stormmesh_protocol stormmesh_support $<TARGET_NAME_IF_EXISTS:stormmesh_city> ${CMAKE_DL_LIBS})

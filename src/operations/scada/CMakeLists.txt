add_layer(scada stormmesh_dashboard ${UTF8PROC_LIBRARY} ${CMAKE_DL_LIBS})

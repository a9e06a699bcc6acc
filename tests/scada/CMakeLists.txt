add_layer_test(scada stormmesh_scada)
add_program_tests(scada)

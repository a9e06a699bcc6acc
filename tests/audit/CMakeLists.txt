add_layer_test(audit stormmesh_audit)
add_program_tests(audit)

add_layer_test(study stormmesh_study)
add_program_tests(study)

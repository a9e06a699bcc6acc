add_layer_test(city stormmesh_city)
add_program_tests(city)

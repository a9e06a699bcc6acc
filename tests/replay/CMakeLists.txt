add_layer_test(replay stormmesh_replay)
add_program_tests(replay)

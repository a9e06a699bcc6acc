# Each *.tar.xz is a cluster's directory as the released commit of that name wrote it.
add_layer_test(released stormmesh_historian stormmesh_commissioning)
add_program_tests(released)

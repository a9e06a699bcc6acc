add_layer_test(simulator stormmesh_simulator)

add_test(NAME run_command
         COMMAND /usr/bin/python3 -B -m pytest -q -p no:cacheprovider ${CMAKE_CURRENT_SOURCE_DIR}/test_run_command.py)
set_tests_properties(run_command PROPERTIES LABELS simulator ENVIRONMENT STORMMESH_PROGRAM=$<TARGET_FILE:stormmesh>)

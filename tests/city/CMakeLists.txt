add_layer_test(city stormmesh_city)

add_test(NAME city_commands
         COMMAND /usr/bin/python3 -B -m pytest -q -p no:cacheprovider ${CMAKE_CURRENT_SOURCE_DIR}/test_city_commands.py)
set_tests_properties(city_commands PROPERTIES LABELS city ENVIRONMENT STORMMESH_PROGRAM=$<TARGET_FILE:stormmesh>)

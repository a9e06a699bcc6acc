add_test(NAME independent.test_check_run
         COMMAND /usr/bin/python3 -B -m pytest -q -p no:cacheprovider ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(independent.test_check_run PROPERTIES LABELS independent TIMEOUT 3000
                     ENVIRONMENT STORMMESH_PROGRAM=$<TARGET_FILE:stormmesh>)

add_layer_test(cluster stormmesh_cluster)

# These run the programs as real processes, each file as one test.
file(GLOB process_tests CONFIGURE_DEPENDS test_*.py)
foreach(file ${process_tests})
  cmake_path(GET file STEM name)
  add_test(NAME cluster.${name} COMMAND /usr/bin/python3 -B -m pytest -q -p no:cacheprovider ${file})
  set_tests_properties(cluster.${name} PROPERTIES LABELS cluster TIMEOUT 3000
                       ENVIRONMENT STORMMESH_PROGRAM=$<TARGET_FILE:stormmesh>)
endforeach()

add_layer_test(analysis stormmesh_analysis)

# These drive the programs and headless Chromium, each file as one test.
file(GLOB page_tests CONFIGURE_DEPENDS test_*.py)
foreach(file ${page_tests})
  cmake_path(GET file STEM name)
  add_test(NAME analysis.${name} COMMAND /usr/bin/python3 -B -m pytest -q -p no:cacheprovider ${file})
  set_tests_properties(analysis.${name} PROPERTIES LABELS analysis TIMEOUT 3000
                       ENVIRONMENT STORMMESH_PROGRAM=$<TARGET_FILE:stormmesh>)
endforeach()

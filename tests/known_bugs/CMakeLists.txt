# The scripts preload libraries and assume the speed of an optimised build.
if(STORMMESH_SANITIZE)
  return()
endif()

set(file ${CMAKE_CURRENT_SOURCE_DIR}/test_open_bugs.py)
add_pytest(known_bugs table ${file} -k "not test_the_bug_is_absent")

# One test for each row. A script that has no verdict shows as skipped, and so does one that passes,
# unless STORMMESH_STRICT_KNOWN_BUGS is set.
set(max_concurrent_scripts 16)
set(lock_index 0)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS open_bugs.csv)
file(STRINGS open_bugs.csv rows)
list(POP_FRONT rows)
foreach(row ${rows})
  string(REPLACE "," ";" fields ${row})
  list(POP_FRONT fields id directory name kind)
  add_pytest(known_bugs ${name} -rsx "${file}::test_the_bug_is_absent[${name}]")
  set_property(TEST known_bugs.${name} APPEND PROPERTY ENVIRONMENT STORMMESH_FAULT_SEARCH=$<TARGET_FILE:fault_search>)
  set_tests_properties(known_bugs.${name} PROPERTIES SKIP_REGULAR_EXPRESSION "1 (skipped|xpassed) in ")
  if(kind STREQUAL slow)
    set_tests_properties(known_bugs.${name} PROPERTIES LABELS slow_known_bugs PROCESSORS 4)
  else()
    math(EXPR lock_index "(${lock_index} + 1) % ${max_concurrent_scripts}")
    set_tests_properties(known_bugs.${name} PROPERTIES RESOURCE_LOCK known_bugs_${lock_index})
  endif()
endforeach()

# Registers tests with CTest.

# These suites only compute. They run at a lower priority, so that they do not delay the tests in real time.
set(compute_suites baselines cases comparison control differential evaluation fault_search hydraulics mesh plant
    python radio simulator swmm)

# Sets `variable` to the command that precedes each test of `suite`, if any.
function(get_test_launcher variable suite)
  set(${variable} "" PARENT_SCOPE)
  if(suite IN_LIST compute_suites)
    set(${variable} nice -n 10 PARENT_SCOPE)
  endif()
endfunction()

# Adds the GoogleTest program <name>_test from every source file below the current directory.
# The remaining arguments are the libraries that it links.
function(add_layer_test name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_test ${sources})
  get_test_launcher(launcher ${name})
  # CMake 3.25 has no TEST_LAUNCHER.
  set_target_properties(${name}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin
                        CROSSCOMPILING_EMULATOR "${launcher}")
  target_link_libraries(${name}_test PRIVATE stormmesh_test_support ${ARGN})
  reduce_test_compile_time(${name}_test)
  gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
                       PROPERTIES LABELS ${name} TIMEOUT 3000)
endfunction()

# The remaining arguments are pytest's. CTest starts the highest COST first: the cases, which take minutes on SWMM,
# and then the tests in real time. GoogleTest's tests take seconds, and come last.
function(add_pytest suite name)
  get_test_launcher(launcher ${suite})
  if(suite STREQUAL cases)
    set(cost 300)
  elseif(launcher)
    set(cost 100)
  else()
    set(cost 200)
  endif()
  add_test(NAME ${suite}.${name} COMMAND ${launcher} /usr/bin/python3 -B -m pytest -q -p no:cacheprovider ${ARGN})
  set_tests_properties(${suite}.${name} PROPERTIES LABELS ${suite} TIMEOUT 3000 COST ${cost}
                       ENVIRONMENT STORMMESH_PROGRAM=$<TARGET_FILE:stormmesh>)
endfunction()

# Adds each test function of the current directory's test_*.py as one test of `suite`. They run the programs.
# FILES replaces that pattern. KEYWORDS is a pytest -k expression, and SUFFIX ends the tests' names.
# A whole file is one test if KEYWORDS is given, or if it has a test class or a fixture that its functions share.
function(add_program_tests suite)
  cmake_parse_arguments(PARSE_ARGV 1 option "" "KEYWORDS;SUFFIX" FILES)
  if(NOT option_FILES)
    set(option_FILES test_*.py)
  endif()
  file(GLOB files CONFIGURE_DEPENDS ${option_FILES})
  foreach(file ${files})
    cmake_path(GET file STEM stem)
    string(APPEND stem ${option_SUFFIX})
    if(option_KEYWORDS)
      add_pytest(${suite} ${stem} -k "${option_KEYWORDS}" ${file})
      continue()
    endif()
    set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${file})
    file(READ ${file} text)
    string(REGEX MATCHALL "\ndef test[A-Za-z0-9_]*" definitions "${text}")
    if(NOT definitions OR text MATCHES "\nclass Test|scope=\"(module|session)\"")
      add_pytest(${suite} ${stem} ${file})
      continue()
    endif()
    list(TRANSFORM definitions REPLACE "\ndef " "" OUTPUT_VARIABLE functions)
    foreach(function ${functions})
      add_pytest(${suite} ${stem}.${function} ${file}::${function})
    endforeach()
  endforeach()
endfunction()

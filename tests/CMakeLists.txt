find_package(GTest REQUIRED)
include(GoogleTest)

add_library(stormmesh_test_support INTERFACE)
target_include_directories(stormmesh_test_support INTERFACE ${CMAKE_CURRENT_SOURCE_DIR})
target_compile_definitions(stormmesh_test_support INTERFACE
  STORMMESH_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}"
  STORMMESH_PROGRAM_DIRECTORY="${CMAKE_RUNTIME_OUTPUT_DIRECTORY}")
target_link_libraries(stormmesh_test_support INTERFACE stormmesh_support GTest::gmock GTest::gtest_main)

file(GLOB suites CONFIGURE_DEPENDS */CMakeLists.txt)
foreach(suite ${suites})
  cmake_path(GET suite PARENT_PATH suite_directory)
  add_subdirectory(${suite_directory})
endforeach()

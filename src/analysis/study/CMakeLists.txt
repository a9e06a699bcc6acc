add_layer(study stormmesh_harm stormmesh_siting stormmesh_page)

file(GLOB_RECURSE checked_sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/*.cpp ${PROJECT_SOURCE_DIR}/src/*.h)
set(checksum_script ${PROJECT_SOURCE_DIR}/cmake/WriteSourceChecksum.cmake)
add_custom_command(OUTPUT source_checksum.cpp DEPENDS ${checked_sources} ${checksum_script}
                   COMMAND ${CMAKE_COMMAND} -DSOURCE_DIRECTORY=${PROJECT_SOURCE_DIR}/src -P ${checksum_script})
target_sources(stormmesh_study PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/source_checksum.cpp)

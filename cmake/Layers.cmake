# Adds the library stormmesh_<name> from every source file below the current directory.
# The remaining arguments are the libraries that it links.
function(add_layer name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp *.h)
  add_library(stormmesh_${name} STATIC ${sources})
  set_target_properties(stormmesh_${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_include_directories(stormmesh_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(stormmesh_${name} PUBLIC ${ARGN})
endfunction()

# Adds a layer that must also build for a microcontroller.
function(add_embedded_layer name)
  add_layer(${name} ${ARGN})
  target_compile_options(stormmesh_${name} PRIVATE -fno-exceptions -Wdouble-promotion)
  # UBSan's vptr check needs type information for the interfaces that hosts implement.
  if(NOT STORMMESH_SANITIZE)
    target_compile_options(stormmesh_${name} PRIVATE -fno-rtti)
  endif()
endfunction()

# Lets a device module call the copy of a layer that is in the program which loads it.
function(export_layer name)
  set_target_properties(stormmesh_${name} PROPERTIES CXX_VISIBILITY_PRESET default)
  target_compile_options(stormmesh_${name} PRIVATE -fno-semantic-interposition)
endfunction()

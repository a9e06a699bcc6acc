# The package is assembled in <build>/python, so that PYTHONPATH can name that directory.
set(Python_EXECUTABLE /usr/bin/python3 CACHE FILEPATH "The interpreter that the module is built for")
find_package(Python 3.11 REQUIRED COMPONENTS Interpreter Development.Module)
find_path(PYBIND11_INCLUDE_DIRECTORY pybind11/pybind11.h REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS bindings/*)
Python_add_library(stormmesh_python MODULE WITH_SOABI ${sources})
set_target_properties(stormmesh_python PROPERTIES OUTPUT_NAME _core
                      LIBRARY_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}/stormmesh)
target_include_directories(stormmesh_python SYSTEM PRIVATE ${PYBIND11_INCLUDE_DIRECTORY})
target_compile_definitions(stormmesh_python PRIVATE STORMMESH_VERSION="${PROJECT_VERSION}")
target_link_libraries(stormmesh_python PRIVATE stormmesh_report stormmesh_study)
# Other modules of the process must not bind to the static C++ library in this one.
target_link_options(stormmesh_python PRIVATE LINKER:--exclude-libs,ALL)

set(destination lib/python3/dist-packages)
install(TARGETS stormmesh_python DESTINATION ${destination}/stormmesh)
install(DIRECTORY stormmesh DESTINATION ${destination} PATTERN __pycache__ EXCLUDE)

file(GLOB_RECURSE package_files CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}
     stormmesh/*.py stormmesh/*.pyi stormmesh/py.typed)
foreach(file ${package_files})
  configure_file(${file} ${file} COPYONLY)
endforeach()

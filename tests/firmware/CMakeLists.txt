# Compiled for the host too, so that the linter sees it.
add_library(firmware_main OBJECT firmware_main.cpp)
target_link_libraries(firmware_main PRIVATE stormmesh_controller)

file(GLOB command_sources CONFIGURE_DEPENDS commands/*.cpp)
add_executable(stormmesh stormmesh_main.cpp ${command_sources})
target_compile_definitions(stormmesh PRIVATE STORMMESH_VERSION="${PROJECT_VERSION}")
target_link_libraries(stormmesh PRIVATE CLI11::CLI11)
foreach(layer support city baselines audit simulator cluster analysis)
  target_link_libraries(stormmesh PRIVATE $<TARGET_NAME_IF_EXISTS:stormmesh_${layer}>)
endforeach()

# The processes that `stormmesh cluster` starts, from the directory of its own program.
foreach(role controller plant historian)
  add_executable(stormmesh-${role} ${role}_main.cpp)
  target_link_libraries(stormmesh-${role} PRIVATE stormmesh_cluster)
  add_dependencies(stormmesh stormmesh-${role})
endforeach()
# A controller wakes with cold caches and TLB. Without shared libraries it touches fewer pages, at the same
# addresses in every process, which saves a sixth of its CPU time (journal/cluster-wakeups.md).
if(NOT STORMMESH_SANITIZE)
  target_link_options(stormmesh-controller PRIVATE -static)
endif()

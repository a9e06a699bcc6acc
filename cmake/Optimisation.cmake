# The files of the simulator's inner loop are optimised across files and from a profile, which `make build`
# records on generated cities. Results are the same without. journal/simulator-compiler.md has the gain.
set(STORMMESH_PROFILE "" CACHE STRING "`generate` for programs that record a profile, `use` to apply it")

# The remaining arguments are patterns of the layer's files. Each such file is compiled twice.
function(optimise_from_profile layer)
  if(STORMMESH_PROFILE STREQUAL generate)
    set(options -fprofile-generate)
    target_link_options(stormmesh_${layer} INTERFACE -fprofile-generate)
  elseif(STORMMESH_PROFILE STREQUAL use)
    # Code that the training run does not reach, such as that for faults, is still optimised for speed.
    # The loops here are a few iterations long, so the options that duplicate them only cost code size.
    # The cost model vectorises only a loop that needs no scalar remainder, as over a rain map or a curve.
    set(options -flto -fprofile-use -fprofile-partial-training -Wno-missing-profile
                -fvect-cost-model=very-cheap -fno-unroll-loops -fno-peel-loops -fno-tracer)
    target_link_options(stormmesh_${layer} INTERFACE -flto=auto)
  endif()
  get_target_property(layer_directory stormmesh_${layer} SOURCE_DIR)
  list(TRANSFORM ARGN PREPEND ${layer_directory}/ OUTPUT_VARIABLE patterns)
  file(GLOB_RECURSE sources ${patterns})
  set_property(SOURCE ${sources} TARGET_DIRECTORY stormmesh_${layer} APPEND PROPERTY COMPILE_OPTIONS ${options})
endfunction()

# The Makefile turns this on; journal/build-time.md and journal/ci-time.md have the gains. It is off by default
# because clang-tidy must compile each file by itself, which also finds a missing #include.
option(STORMMESH_FAST_COMPILE "Precompile headers, and optimise less where no inner loop runs" OFF)
set(precompiled_headers <algorithm> <array> <chrono> <cmath> <filesystem> <functional> <map> <memory> <numeric>
    <optional> <ranges> <set> <span> <string> <thread> <unordered_map> <variant> <vector> <fmt/format.h>)

function(reduce_compile_time)
  if(NOT STORMMESH_FAST_COMPILE)
    return()
  endif()
  target_precompile_headers(stormmesh_support PRIVATE ${precompiled_headers})
  # No inner loop runs in these.
  set(setup_layers configuration controller_service deployment order_client)
  set(analysis_layers page dashboard scada harm comparison report export)
  foreach(layer ${setup_layers} drivers link historian city radio plant commissioning baselines siting audit harness
                equal_filling simulator cluster ${analysis_layers})
    target_precompile_headers(stormmesh_${layer} REUSE_FROM stormmesh_support)
  endforeach()
  list(TRANSFORM setup_layers PREPEND stormmesh_)
  foreach(target ${setup_layers} stormmesh stormmesh-controller stormmesh-historian)
    target_compile_options(${target} PRIVATE -O1)
  endforeach()
  foreach(layer support drivers link historian city cluster ${analysis_layers})
    target_compile_options(stormmesh_${layer} PRIVATE -O2)
  endforeach()
  # Each command would compile CLI11 again.
  set_target_properties(stormmesh PROPERTIES UNITY_BUILD ON UNITY_BUILD_BATCH_SIZE 0)
endfunction()

# `target` is a GoogleTest program. The first call adds the program whose precompiled header they all share.
function(reduce_test_compile_time target)
  if(NOT STORMMESH_FAST_COMPILE)
    return()
  endif()
  if(NOT TARGET test_headers)
    file(CONFIGURE OUTPUT test_headers.cpp CONTENT "")
    add_executable(test_headers ${CMAKE_CURRENT_BINARY_DIR}/test_headers.cpp)
    set_target_properties(test_headers PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
    target_link_libraries(test_headers PRIVATE stormmesh_test_support)
    target_compile_options(test_headers PRIVATE -O1)
    target_precompile_headers(test_headers PRIVATE ${precompiled_headers} <gmock/gmock.h> <gtest/gtest.h>)
  endif()
  target_compile_options(${target} PRIVATE -O1)
  target_precompile_headers(${target} REUSE_FROM test_headers)
endfunction()

# The layers of the simulator's inner loop are optimised across files and from a profile, which `make build`
# records on a generated city. Results are the same without. journal/simulator-compiler.md has the gain.
set(STORMMESH_PROFILE "" CACHE STRING "`generate` for programs that record a profile, `use` to apply it")

function(optimise_from_profile)
  foreach(layer ${ARGN})
    if(STORMMESH_PROFILE STREQUAL generate)
      target_compile_options(stormmesh_${layer} PRIVATE -fprofile-generate)
      target_link_options(stormmesh_${layer} INTERFACE -fprofile-generate)
    elseif(STORMMESH_PROFILE STREQUAL use)
      # Code that the training run does not reach, such as that for faults, is still optimised for speed.
      # The loops here are a few iterations long, so the options that duplicate them only cost code size.
      target_compile_options(stormmesh_${layer} PRIVATE -flto -fprofile-use -fprofile-partial-training
                             -Wno-missing-profile -fno-tree-vectorize -fno-unroll-loops -fno-peel-loops -fno-tracer)
      target_link_options(stormmesh_${layer} INTERFACE -flto=auto)
    endif()
  endforeach()
endfunction()

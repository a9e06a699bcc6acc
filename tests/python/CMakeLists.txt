if(TARGET stormmesh_python)
  add_program_tests(python)
endif()

add_program_tests(results)

add_program_tests(cases)

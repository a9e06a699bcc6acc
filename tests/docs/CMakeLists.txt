add_program_tests(docs)

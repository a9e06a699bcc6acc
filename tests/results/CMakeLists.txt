# The two longest tests start first, and run beside the others.
add_program_tests(results KEYWORDS "not test_memory_does_not_grow and not test_the_logged_spills")
add_program_tests(results KEYWORDS test_memory_does_not_grow SUFFIX .memory FILES test_long_runs.py)
add_program_tests(results KEYWORDS test_the_logged_spills SUFFIX .spills FILES test_long_runs.py)
set_tests_properties(results.test_long_runs.memory results.test_long_runs.spills PROPERTIES COST 500)

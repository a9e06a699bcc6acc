# One report had two coverages for an outfall

**Found by** a tester: up to the present, `return.csv` had 97.2% and `spills.csv` 79.7%.

**Cause.** A complete row ends at its last reading, and only `return.csv` scaled the coverage to that time. It also scaled a renamed outfall's by the whole period, although that is of the name's own part.

**Fix.** `SpillReturn::list_rows` scales it once, for both files and the page. It costs a copy of the rows.

**Test.** `test_the_return_and_the_spills_have_one_coverage_up_to_the_present`, which failed without the fix with 66.6 against 65.2.

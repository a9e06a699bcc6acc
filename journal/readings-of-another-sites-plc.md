# A site booked the meters of another site's PLC

**Found by** a tester, from the code.

**How it showed.** After swapped addresses a site raised `plc_defect` and [wrote nothing](lockout-at-another-plc.md), but its samples had the other site's level, spill counts and rain.

**Cause.** The stamp was checked only before writes.

**Fix.** Every reading of such a PLC is invalid, so its outfalls are unknown. Dropping the sample would have hidden the cause behind `plc_failure`.

**Cost.** A renamed site in control looks the same, and has no readings until its test. A site whose file has the mode `shadow`, or that has no actuators, checks no stamp.

**Test.** `P3AnotherSitesPlcGivesNoReading` fails without the fix.
`test_a_plc_address_edited_at_the_site_books_no_water` waited for such a reading. Its second PLC now has the site's own stamp, and its checks are unchanged.

# A gauge site that was revoked and then removed lowers the rain of every later return (TT7)

**Status.** Fixed.

**Found by** a tester, at c8044460. Severity: low to medium. Source paths are under `src/`.

**Promises.** RET1, DEP5.

**How it shows.** A day after the removal, 6 mm fall at the only gauge. `return.csv` has `rain_mm` 3.00 and 50% coverage, and `daily_rain.csv` lists the removed
gauge. Without `revoke` it has the whole rain and 100%.

**Cause.** As in TT6; here `analysis/report/deployment_report.cpp:60` reads the state.

**Fix.** The report and the dashboard leave out a gauge that the catalogue has retired. A second cause was behind the script's wait of a day: any gauge with a record within a day of the period entered its mean with 0 mm,
also one that was removed before the period or first mapped after it (XT7). A gauge now needs a record in the period or on both sides of it, or must be mapped and have an earlier one.

**Cost.** A site that is revoked and not yet replaced no longer lowers the coverage of later periods.

**Tests.** `test_a_revoked_and_removed_gauge_is_no_part_of_a_later_return`, which fails on the programs of 210266ca, and `PeriodReport.AGaugeIsNoPartOfAPeriodBeforeItsFirstRecordOrAfterItsRemoval`. The tester's script exited 1 before and 0 after.

## Revoking a dead gauge changed a past return

**Found by** a tester, who read this fix; reproduced on the real programs. A period in which a gauge's site was dead had that gauge at a coverage of 0. After a later `revoke` it left that period, whose rain then read as fully covered.

**Cause.** Only the present configuration said whether a gauge without records was in service.

**Fix.** A retired site's gauge stays in each period that ended before the site's last status, or the last report of its outage. The historian no longer advances that time for a retired site.
The time of the revocation would be exact, but needs a new format of `deployment.toml`.

**What remains.** The gauge still leaves a period that ended within a report's interval before the `revoke`, or while its site was only cut off, and every silent period if the store is lost. The expected failure is `test_revoking_a_cut_off_gauge_changes_no_past_return`.

**Test.** `test_revoking_a_dead_gauge_changes_no_past_return`, seen to fail without the fix.

# A renamed outfall stayed in every later return (MT6)

**Found by** a tester.

**How it showed.** After CSO_R2 became CSO_MILL, each later return had CSO_R2 as incomplete, and each earlier one had CSO_MILL so. Two spills 15 minutes apart had a 12/24 count of 2.

**Cause.** The report built spills by name. Only the historian's configuration says which names share a meter.

**Fix.** The report reads those names from it. Each name gets its part of the period, and its figures come from the readings of the whole meter. So the rule that consecutive periods add up also joins the 12/24 blocks.
A name without a part has no row. A name that returns has one row for both its parts.

**Rejected, by reasoning.** One row under the newest name would move reported spills to another outfall.

**Cost.** `coverage_percent` is that of the name's own part. A report reads the historian's configuration.

**What remains.** Names are not joined if an old one is still in the model or has had another meter, as after a swap: it is then another outfall's name too. An outfall without a meter has nothing that links its two names, so its new name is unknown in earlier periods.

**Test.** `test_each_name_of_a_renamed_outfall_has_its_own_time_and_one_12_24_sequence`, which fails on the programs of 210266ca. The tester's script exited 1 before and 0 after.

## A later rename made a past row complete (YR1)

**Found by** a tester, as a regression of this fix. An outfall was renamed while its PLC was down. A past period's row changed from 23% and incomplete to 100% and complete, and its gap went to the new name.

**Cause.** A name ended at its last reading, however long before the rename that was.

**Fix.** A name ends at the boot that has the first reading of a later name, or until that reading at the site's latest boot. Ending it at the reading itself was rejected, by reasoning: the new name would never own the time in which it was unread.
A first version also took a latest boot that began at the last reading, which is the old name's own boot; the test caught it.

**Cost.** If the site reboots again before its first reading, the old name also gets the time up to that reboot, as unknown.

**Test.** `test_a_rename_in_an_outage_leaves_an_earlier_period_incomplete`, seen to fail without the fix. The tester's script exits 0.

## The repair moved the false row to the new name (ZR3)

The next tester began the period after the `apply`, while the PLC was still down. The new name then had a complete row with no spill, and the gap was in a row of the old name.
The store does not show when in the outage the rename happened, so either boundary gives one false row. An outage that ends at the rename is now unknown under both names. The same test requires that.

## The old name stayed on the dashboard, and in returns without a meter

**Found by** a tester. The old name was an unknown outfall for ever, on the page and in SCADA, so the city's total always read "at least". Without a meter, it also had an incomplete row in every later return.

**Cause.** Only the report knew of renames, and only from a meter's identity.

**Fix.** A name has ended once it has left the model and a later boot of its site has read another outfall. The dashboard then keeps only its total, and an unmetered name's part of a return ends at that boot.
Joining two unmetered names was rejected, by reasoning: a reverted rename reuses the totaliser, so past spills could move to the other name.

**Cost.** SCADA no longer has the old name's metrics. An outfall that is deleted from a site with a second one ends on the dashboard too. A name that moves to another site as it is renamed still stays there.

**Tests.** `test_the_dashboard_does_not_list_the_old_name_of_an_outfall_as_unknown` and `test_a_later_return_omits_the_old_name_of_an_outfall_without_a_meter`, both seen to fail without the fix. `test_the_old_name_of_an_outfall_is_not_unknown` checks the tile in a browser.

## A complete row with no coverage

**Found by** two testers. In a period that began between the old name's last dry reading and the `apply`, that name had a row with the whole period's dates, a coverage of 0 and `complete` true.

**Cause.** Its part was only the restart, which no reading covers. The equal counts on both sides prove that it was dry, so its zeros were true, but the row read as a month without a reading.

**Fix.** Such a part has no row. A period that lies wholly inside a dry restart still is complete with a coverage of 0, with or without a rename.

**Test.** `test_a_name_without_a_reading_or_an_unknown_interval_has_no_row`, seen to fail without the fix.

**A regression (BR2).** A tester found that every report now read `network.bin`, so its damage blocked them all. It is read only for a rename again. The test is `test_a_return_without_a_rename_needs_no_network_file`.

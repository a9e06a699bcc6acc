# A renamed outfall stayed in every later return (MT6)

**Found by** a tester.

**How it showed.** After CSO_R2 became CSO_MILL, each later return had CSO_R2 as incomplete, and each earlier one had CSO_MILL so. Two spills 15 minutes apart had a 12/24 count of 2.

**Cause.** The report built spills by name. Only the historian's configuration says which names share a meter.

**Fix.** The report reads those names from it. Each name gets its part of the period, and its figures come from the readings of the whole meter. So the rule that consecutive periods add up also joins the 12/24 blocks.
A name without a part has no row. A name that returns has one row for both its parts.

**Rejected, by reasoning.** One row under the newest name would move reported spills to another outfall.

**Cost.** `coverage_percent` is that of the name's own part. A report reads the historian's configuration.

**What remains.** Names are not joined if an old one is still in the model or has had another meter, as after a swap: it is then another outfall's name too. An outfall without a meter has nothing that links its two names.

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

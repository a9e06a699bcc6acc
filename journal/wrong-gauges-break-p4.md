# A wrong gauge breaks P4, and the audit hides most of it

**Found by** running the audit without its excuse for falsified sensors, on generated cities with repeated faults at 60% of the sites.

| fault | runs that broke P4 |
| --- | --: |
| stuck | 0 of 200 |
| zero | 1 of 200 |
| spikes of up to 3 m | 10 of 200 |
| drift of up to 1 m an hour | 46 of 200 |
| offsets of up to 5 cm, at every gauge | 4 of 30 |

**Cause.** A site cannot tell a plausible wrong level from a true one, and P1 makes it open at a false flood level.

**Open.** `test_p4_holds_under_a_drifting_gauge` and `ReleaseAuditKnownBugs`. Two stricter rules of the audit were tried, and are not in force:

| rule | result |
| --- | --- |
| a draw needs half of the controller's forecast, by the true runoff | It broke P4 in 4 of 1,000 storms. In the two that were traced, a site that had just shut its gate overestimated its inflow by about a third. Deducting that error would also delay a true reserve. |
| a handover needs a missing input in the last 10 minutes, or a worn gate | It rejected 1 of 100 runs with stuck gates and reboots, and `--orders` seed 11. There, the site probably counts wear when an order changes which of its two gates it tracks. |

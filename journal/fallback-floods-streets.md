# The fallback flooded streets

**Status.** Partly replaced. The handover remains, but a site with a live neighbour now forms an island ([islands](islands.md)), and [rain-permits](rain-permits.md) replaced the forecast of cloudbursts.

**Found by** the independent test of the study tools, and by the sweep. Under the default policy, a radio failure before a cloudburst
added 505 m3 of flooding against a limit of 6. The policy `local` also added river spill and dry-weather overflow, broke P4 and wore gates.

**Cause.** The local rule throttled to a share for as long as news was missing. Reaches filled on the rising limb, and a site that sees
only its own water cannot free them in time. A longer forecast under the local rule, fitted to that case, still flooded in 4 of 46 new storms.

**Fix.** `HandoverPolicy`. Once its waiver has ended, a site without news returns each actuator to the hardware in place of holding water.

- The timeout follows the waiver, because until then another branch may hold the site's share. The lease rules and their model are unchanged.
- A grantor withholds a silent branch's uncontrolled flow from its loans. It used to count the branch at its share while its estimator counted the last release, so it lent the difference twice.
- A site no longer takes actuators from the hardware before its first grant, or before it can forecast a cloudburst. After a power loss it used to shut its gates at the peak.
- A gate that has two reversals left goes to the hardware too.

| 46 `extreme` storms, seeds 60000 to 60045 | before | after |
| --- | ---: | ---: |
| all radios fail 40 minutes before the peak: storms that add flooding; m3 | 4; 71 | 0; 2 |
| 15 minutes before | 2; 24 | 1; 18 |
| every site loses power for 5 minutes at the peak | 9; 138 | 2; 22 |

These are of the first version. The two that remain after a power loss flood as much with no fault.

**`local` now equals `passive`.** The attempt to keep it let only sites without a flood flow store, as the trial up to 120 mm/h classes them. It saved 7% of the spill,
added river spill in 5 of 115 mixed storms and flooding in 3 of 115 `extreme` ones. The cost on Lindmere's six storms is 603,000 m3 under `local`.

**Failed attempts.** The first version took nothing over without news, so a lone controller on a bench never drove its gate.
The second handed over whenever it held water. A failure 9 h after the peak then dumped the stored water, as dry-weather overflow:

| a site drains by its share instead of handing over | of 46 storms; m3 | side effect |
| --- | ---: | --- |
| never | 16; 7,995 | |
| whenever its inflow is under 1.25 times its flow | 3; 91 | added river spill in 2 of 46 light storms, after a failure before the rain |
| under twice its flow, if the last news declared no storm | 5; 1,910 | |
| or if it had held water for 4 h; chosen | 1; 16 | |

**The independent test of this fix** found two ways around it. One frame restarted the timeout, so at 90% loss sites went on storing and added 197 m3 of flooding.
And a crash of 5 s left gates driven with no forecast for 4 minutes: 77 m3, or 281 in a crash loop. Gaps now add up, which alone left 91 m3, and a high inflow without
state or a forecast hands over at once. Those cases now add none. A crash 5 minutes earlier still adds 7 m3, against 79.

Two margins of half the metering tolerance followed, each against a few m3 of dry-weather overflow at the inlet: in the flow of a site that drains without news, and in the
offer of an overflow with a suspect sensor. The whole tolerance drained `drifting-inlet-sensor` too slowly.

**Cost.** With the other changes of the law, Lindmere's six storms spill 664,640 m3 under `mesh`, against 595,751. The changes were not measured apart.

**Tests.** `handover_policy_test.cpp`, `LoanP4.TheUncontrolledFlowOfASilentBranchIsNotLent`, the radio failures and power losses of
`test_regression_storms.py`, and the cases `six-gates-9-hops` and `sixteen-gates-42-hops`.

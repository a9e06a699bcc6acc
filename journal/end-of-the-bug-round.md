# The end of the bug round: targets, costs and what remains

The system is not fit to drive real gates. Every round of testers found new bugs, the last one 22, and no issue met all of its targets. The [README](../README.md#known-issues) lists each open bug, and [bug-status](bug-status.md) settles each id.

## Targets

| subject | target | measured | met |
| --- | --- | --- | --- |
| P1 and P4 | 10,000 new seeds break neither | Of [10,900](leads-from-outside-tests.md#10900-new-seeds-of-the-search) at aaf836dc, none broke P1 or the leases. Five broke P4's causes, and one its true flows at a gauge over 5 cm wrong. Their loans were not counted. | no |
| | planted bugs fail the search | `make planted-bugs` passes. | yes |
| | an independent check of shared pipes | [No pipe over its capacity](shared-pipes.md#a-check-without-the-audits-code) in 200 cities with 13,588 loans. The public models made four loans. | yes |
| Streets | under 1% of added flooding, in any pairing | 0.38%; 0.29 to 0.88% in the 11 pairings | yes |
| | 27% of ordinary spill saved | 22.5% | **no** |
| | Lindmere in 2014: 45% saved, under 1% added | 48.7%; 0.70% | yes |
| | no harm in 11 steps of rain | [Four add 8 to 346 m3.](safe-depths.md#steps-of-rain-ct2-open) | no |
| Orders | 10,000 new seeds | 3,900 broke no rule on orders; four of them broke P4's causes. | in part |
| | clean records on ten new seeds | 15 seeds had 46 violations, none of them a lockout freed early. Four seeds after the fixes had none. | no |
| Stores | 153 million records migrate, back up and restore | Only [3 million](slow-postgres-statement.md), on a slowed disk. | no |
| | released samples open; an upgrade keeps a lockout | A tester ran both. | yes |
| | maintenance with one fault loses nothing | No record was lost, but once two levels. | no |
| Returns | one property test of the four outputs, on 2,000 seeds | [Not built.](seeded-tests-of-returns.md) The narrower tests failed 3 of about 54,000 seeds. | no |
| Studies | 300 models agree under `passive` | [300 by default](study-state-at-cuts.md), and 286 at the tolerance that a large record has. Under `mesh`, 20 ran with two seeds, for eight. | in part |
| Speed | recovery | [Met](speed-targets.md), some only in the simulator. | yes |
| | `cells` in 17 s on one thread, 4.5 s on 16, and no slower on 32 | 20.8, 4.1 and 4.1 s. Another machine gave 25.6, 5.6 and 5.2 s for earlier code, so the difference is no measured gain. | not on one thread |
| The last check | a clean record of 2,400 sites after the last fix | [Three runs failed](final-check-at-full-size.md), each at the page of a historian that had just resumed. The last, on the final programs, omitted lockouts 21 times (BF1). Its other 42 rules held, with P1 to P4. | **no** |
| | `run_all.py` exits 0 | [225 of 226 pass](ported-reproducers.md#at-the-end-of-the-round), with five ported again. | no |
| | the README's two commands | `make demo` ran in a fresh clone, and `make test` in the clone of CI. | yes |
| | the manual does not grow | Without the known issues it has 41,000 words, for 37,800 at c8044460. | no |

## What the fixes cost

- The default saves 22.5% in place of 57.7%. That is the price of adding 0.4% of flooding in place of 16.6%.
- The source grew by 13,900 lines, and the firmware's RAM is at its limit.
- The historian's schema and the evidence have new versions, and the [changelog](../CHANGELOG.md#breaking-changes) lists the changes that users must act on.
- These regressions stay, because the bugs that their fixes ended were worse:

| fix | regression |
| --- | --- |
| [wide weirs drain](wide-weirs-kept-tanks-full.md) | A cut-off weir whose gauge reads 1 cm high can stop draining, and at 3 cm overflow in dry weather. |
| [an island's root drains first](islands.md) | With unrestricted storage one town overflows 13 to 34 m3 behind a dead relay. Islands save 1.7% less. |
| [a daily boost is no capacity](scheduled-boost-passes-for-capacity.md) | A daily outage of 12 to 16 hours now is. |
| [a command fails over sooner](failover-repeated-an-override.md) | A release can be refused in an outage of the backhaul. |
| [an interrupted override is dropped](watch-repeated-an-interrupted-order.md) | A client that half-closes its connection can give none. |
| [a spill in an outage pages](spill-in-a-controllers-outage-had-no-alarm.md) | A spill during a `log_failure` pages twice. |
| [a takeover finds a hidden start](pump-limits-and-feedback.md) | Just under its start depth, a pump can start despite an override to stop. |

## What found the bugs

A tester who read the code behind a promise, and combined two ordinary actions, found about seven bugs in half an hour. The 10,900 seeds found one new cause: a false runoff just after a boot.
Testers of the fixes found a regression in each of the five main areas of the last fixes, so no fix should land without one. The last two repairs of the historian and `watch` had the full-size check as theirs; CR22's had none.
Only that check showed BF2, because only there does a read of the store take so long that one is always under way.

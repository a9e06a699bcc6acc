# Branches were each granted the whole of a pipe (CL9, CL10)

**Found by** a tester of the control law. Two tanks that join at a manhole without a site released 550 L/s into a pipe of 310 and flooded 500 m3 in 6 mm/h, while the audit said `held`.
A relay whose own catchment took 133 L/s of its pipe lent all 286, and flooded 13 to 43 m3; without a site at that manhole, 406.

**Cause.** Shares were divided at every node, but loans were limited only by the next site's offer and by each branch's own route. A relay's offer was a constant. The audit looked only at sites.

## The fix

Commissioning (`bottleneck_plan.cpp`) gives each site the sets of branches that drain through one pipe, a relay's own outlet included. These sets nest, so 30 branches have at most 59.
Each has a capacity, and the part of it that is left in 30 mm/h. The grantor (`mesh/bottlenecks.cpp`) divides each pipe with the same allocator as an offer, innermost first, and applies the rule of leases to each set:
a raise must fit the counts of the other members. The demand that the site reports and prices is clamped to those parts, or the pressure would be set for water that cannot come.

The hard part is the runoff at a manhole that no controller measures. These were weighed on paper, and only the last was built:

| option | verdict |
| --- | --- |
| a static reserve for design rain | the tank of CL10 would drain at its share of 70 L/s in dry weather too |
| scale the branches' own runoff by area | fails the reproducer, whose rain falls only on the manhole |
| the owner's runoff, by the pipe's part of the area | the same: the manhole has 8 of 63 ha |
| make every tight relay an owner | moves the pools of all reaches, and wakes 1,600 relays of Lindmere for every sample |
| broadcast the owner's runoff to its relays | a new field in every frame, and a flooding relay's water never reaches the owner |
| **all ungranted water that the site measures, capped by what the pipe's catchment can yield** | safe for any pattern of rain; in uniform rain it lends less than it could |

A relay measures by its depth and the trial's table of flows. Backwater reads as runoff, which errs toward smaller loans exactly when the sewer below is full.
A branch's new release passes for a fall of the runoff until its water arrives, so the mean has a memory of 300 s. The loop is stable while the travel time is under about 470 s; beyond that the limit can swing between its two bounds. A tester then showed [a pipe of 2 km](loans-flood-a-long-shared-pipe.md) that still floods 39 m3, for 408 before. That is open.

Measured capacities are those at the rim, and gates exceed a grant by up to 15%. So a capacity loses up to that margin, but only as far as the head up to the level limit does not cover it. A margin on every pipe would idle interceptors.

## Results

| | c8044460 | fixed |
| --- | --: | --: |
| two tanks: peak release, L/s; flooding, m3 | 550; 500 | 237; 0 |
| four tanks, peak of five minutes, L/s; with a side junction | 748; 605 | under 310 in both |
| runoff at a relay; at a manhole without a site: flooding, m3 | 19; 412 | 0; 0 |
| Lindmere `cells`; `heavy`, river spill in m3, before safe depths | 177,419; 292,941 | 176,885; 291,314 |

The last row includes the first version of [no-permit-no-storage](no-permit-no-storage.md). The fix costs no saving there.

With safe depths, the reproducers' tanks have no depth from which a handover is safe, so both scripts stop at their set-up under the defaults. The tests therefore set `design_storm_mm_per_h = 0`, and require that the tanks fill and empty.

## The audit

Part 7 sums the allocations through each shared pipe. Its capacity comes from the audit's own routes: the cut around everything that drains through the pipe, with each link at its rim. That is an upper bound in looped networks too.
Part 4 ties true releases to those allocations. The runoff is not in this check; flooding shows it.

No generated town showed the planted bug `ignore_bottlenecks` in 40 seeds, since their pipes are all larger than their plant. So the search has a family `shared-pipes`, of 2 to 5 tanks on a random tree of tight pipes.
There the planted bug fails 14 of 20 seeds, and the fixed code none of 250, with unrestricted storage.

**A regression, found by a tester of this fix.** The audit's routes can form a cycle through a pump whose discharge drains back to its well, and `run` then allocated without bound, as on a public model.
Such a route now ends, and its pipes are not checked; `test_a_pump_whose_discharge_can_return_to_its_well_is_audited` shows it.

**Tests.** `tests/evaluation/test_shared_pipes.py` (all five fail at c8044460), `RandomFaults.P4HoldsAtSharedPipes`, and `GrantCheckerTest.BranchesHoldNoMoreThanAPipeThatTheyShare`.

## A check without the audit's code

`tests/independent/shared_pipe_checks.py` takes each conduit that is a bridge of the network and lies between two or more branches and their parent. It sums their allocations after each change,
against Manning's flow from the rim plus P4's tolerance. It checks no pipe inside a loop, and no runoff. These are runs of aaf836dc.

| runs | with such a pipe | sums checked | over the capacity | loans |
| --- | --: | --: | --: | --: |
| 100 seeds of the family `shared-pipes`, under faults | 78 | 42,580 | 0 | 2,840 |
| 100 `mixed` towns of 60 sites; half with unrestricted storage, and half with default sites | 46 | 17,049 | 0 | 10,748 |
| the 30 public models, with default sites and unrestricted storage | 7 | 113 | 0 | 4 |
| the first 20 of those seeds on c8044460 | | | 301, in 12 seeds | |

The public models show little: they made almost no loans, and 27 of their pipes have a shape or a node that the checker cannot read, and were skipped.

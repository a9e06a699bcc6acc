# Two stations that start together flooded their manhole (CT24, CT17)

**Found by** a review of the pinned seeds: `old-town/60/10101/heavy` flooded up to 3.3 m3 with no fault, and its test passed only by its radio seed. A change of the mesh's timing then made that test fail, with 4.0 m3.

**Cause.** The stations N18 and N25 discharge into N17, above an inverted siphon of three pipes. With full wells both start every 770 s, within 10 s of each other, and N17 rises from 1.2 m to its rim at 4.1 m.
The limit on backwater expected a surge of 0.9 m, because it counted only the largest pump and only the first pipe.

**Fix.** It now counts the largest pump of each station, and the pipes that are always full below the manhole.

| unrestricted storage, 20 seeds | runs that flood | worst, m3 | mean river spill, m3 |
| --- | --: | --: | --: |
| c8044460 | 15 | 2.7 | about 8,400 |
| fixed | 0 | 0 | about 8,360 |

Counting every pipe down to the gate was not built: it would keep nearly every pipe below a pump part full, and give up that storage.
So a start into a long surcharged sewer without a siphon can still flood a few m3, and CT17 stays open.

**Test.** `test_two_stations_that_start_into_a_siphon_flood_no_street`.

# The central yardstick

The mesh is judged against a central rule, so a weak one would flatter it. A prototype with no limit on wear had spilled
592,500 m3 over Lindmere's six storms on EPA SWMM. This one had to stay under 604,000 while keeping the mesh's limit of 12
reversals a gate in an hour. Figures are river spill and flooding in m3.

## The wear limit was the whole problem

Lindmere's gates are as wide as their pipes, and hold their level at openings of 2 to 15%. Near the safety limit the pipes
are full, and only the chamber's few square metres absorb a mistake.

These ran on the first native solver, which stored less than today's (`plant-storage.md`), so compare them only with each other.

| law | six storms | most reversals in an hour |
| --- | ---: | ---: |
| The prototype's: open fully over the last 0.35 m; at most 5 closings an hour | `cells` alone: 158,900 | 11 |
| Pass the estimated inflow, and approach a safe level with a time constant; at most 5 closings an hour | 895,700 (`cells` 144,200) | 11 |
| The same with no limit on reversals | 746,900 | 360 |
| Proportional on level alone, no limit | 755,100, with 88 hardware trips | 360 |
| Inflow law, closings at least 700 s apart instead of counted | 831,300 | 11 |
| Plus slower time constants and a 10% reserve | 814,500 | 11 |
| Plus separate levels for opening and closing, and tuned | 754,100 | 9 |
| The last with no limit on reversals | 703,800 | 96 |

Opening over the last 0.35 m is a loop gain far too high for a 10 s cycle and a 120 s stroke. The gate cycles, spends its
five closings in minutes, and then stands open for the rest of the hour while its pool drains into a spilling overflow.
Spacing the closings beats counting them, because no gate is ever stuck for long. The wear limit still costs 7%.

## Tuning

An evolution strategy (18 candidates a generation, about 90 generations in three rounds) tuned the parameters on generated
cities of 400 to 2,000 sites. Lindmere was used to diagnose the structure above, and for no parameter. On 18 generated storms:

| idea, each by itself | spill | kept |
| --- | ---: | --- |
| none | 364,271 | |
| Upstream sites start holding later (target less 0.15) | 366,276 | no |
| A regulator weighs its whole district's filling, at 0.3 or 0.7 | 365,361; 365,496 | no |
| A regulator weighs its district's filling trend, at 0.5 or 2 | 363,050; 365,179 | no |
| Wet wells fill before gates' reaches | 364,827 | no |
| On today's solver: none | 299,224 | |
| A spare reversal for a gate that passes 1.6 or 1.2 times what it needs | 302,382; 305,144 | no |

The last was a wrong guess. One run showed a trunk gate dumping 3,000 m3 after the flood level had opened it, but closing
such gates early cost more than it saved.

Differences under about 1.5% are noise: pump cycles and gate reversals make the result chaotic in the parameters. The third
round gained 1.3% on the generated storms (300,457 to 296,589) and lost 2% on Lindmere's native plant (572,562 to 584,855).
The set that won on generated cities was kept.

## Result

On SWMM the first round's set spilled 613,008. The final set spills 594,607 with the water left at the end, at 11 reversals
and 6 starts an hour, with 1 hardware trip and 2 m3 of flooding. Gate duty reaches 25% there and 41% on generated cities,
which the mesh is not allowed.

## A fault that only the tests saw

The rule read the room upstream of each site from the commissioning record. That field later came to mean the room behind
the next actuators only. The mean filling degree then exceeded 1, every gate shut, and cities overflowed in dry weather.
The rule now sums the room with the same function that sums the water, and six generated cities must drain in a test.

## On the families of cities

The rule moved each gate 741 times a day on eight families. Its gain, a share for each 4.3% of filling, has no upper limit where a pool is
small, and it shut the gate of an empty tank that fills backwards. Spill plus final storage over 72 storms:

| change, each by itself | m3 | moves a gate | kept |
| --- | ---: | ---: | --- |
| none | 537,530 | 741 | |
| Gain limited to a time constant of 200 s; of 600 s | 536,247; 532,808 | 724; 524 | 600 s, where there is no overflow |
| Open when the level downstream is higher and nothing flows in | 530,368 | 757 | yes |
| Regulators' pressure filtered over 120 s; over 400 s | 536,460; 533,467 | 790; 698 | 400 s, for every pressure |
| Deadbands of 8% and 12% | 536,769 | 268 | 3% and 6% |
| The inlet's set point at 0.8 | 533,660 | 741 | 0.87 |
| The inlet's band at 1.2 | 539,213 | 732 | 1.8, which gains once filtered |
| Every reach passes its filling upstream | 543,456 | 736 | no |
| Those kept, together | 523,974 | 300 | |

On 204 storms of unseen seeds, spill falls from 1,613,347 to 1,556,495 and moves from 661 to 239. Off-line tanks gain 30%, mixed cities 11% and steep ones 1%.
It is not better everywhere: `deep` loses 0.9%, three other families up to 0.2%, and Lindmere 0.8% (623,418 to 628,213). Five further settings moved three Lindmere storms
by -1.5% to +4.7%, and none was better on the families as a whole. The sweep therefore compares `mesh` with both versions.

## A second change of meaning in the commissioning record

Two of the six generated cities failed their test after the control law was replaced: one overflowed at the inlet hours after the
rain, and one still stored water at midnight. `share_mlps` had come to include an allowance for pump runs and surges, and the
rule used it as both its base flow and its gain. Spill over 36 generated cities of 90 sites, one storm each:

| change | spill, m3 | cities that overflow in dry weather |
| --- | ---: | ---: |
| none | 200,301 | 5 |
| A regulator at its dry-weather depth has no pressure (kept, and in every row below) | 199,264 | 5 |
| A higher gain above 95% of the inlet's crest, by 1; by 3 | 184,220; 178,180 | 8; 6 |
| The local rule's flow instead of `share_mlps` (kept) | 149,084 | 0 |
| That, and a gain higher by 0.5 above the set point | 148,683 | 0 |

The inlet's gain was a wrong guess, which only compensated for the wrong base flow. The first change ends a limit cycle:
dry-weather flow filled a regulator to 4%, above the 2% under which pumps upstream drain their wells.

# Control added to an overflow that pump runs cause every day

**Found by** the sweep: `standard/30/8301/small` added up to 30 m3 of dry-weather overflow, with 5 of 6 radio seeds.

**Cause.** The runs of pumps overflow there without control too. Controlled sites upstream change when those runs start.

**Failed attempts.** Leaving only the nearest stations to the model changed nothing. Leaving every site upstream of such an overflow to the model ended the harm,
but its formula also matched overflows that never run in dry weather. The independent test of the law showed two cities in which `check` gave that false reason, and
river spill rose from 0 to 539 and 1,119 m3. It was undone.

**Open then.** That storm now passes at its own radio seed, which shows no fix. `test_going_live_adds_no_wear` has a city whose gates make 164 more moves on a dry day.
It now also fails the check of dry-weather overflow, which it passed at `b596f85`.

**Since the mesh [rests in dry weather](rest-in-dry-weather.md)** that city adds no move and no overflow in four of its five variants. With every gauge 0.2 m high it adds 9 moves: its inlet
then reads over its crest for 20 minutes of a pump's run, which wakes the mesh. The overflow of `standard/30/8301/small` stays open, since a storm under control shifts the later runs.

**Fixed in the bug round (CT13).** [Safe depths](safe-depths.md) raised that storm's harm to 385 m3: one whole run of the uncontrolled pump at N3 moved into the dry hours. A site is now left to the model if its water
passes an *uncontrolled* pump whose own run overfills the next overflow. The failed attempt had also matched controlled pumps, and summed the runs of several. Both towns do no harm in 8 radio seeds, where 14 of 16 did, and
the rule matches no site of Lindmere or of twelve other towns. `test_a_regulator_that_pump_runs_fill_adds_no_river_spill` runs the defaults again.
The rule is no proof for 8334, which overflowed 35 m3 in one of four seeds with other safe depths.

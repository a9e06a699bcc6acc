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

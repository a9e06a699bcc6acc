# Live sites above shadow stations overflowed in dry weather (CL11)

**Found by** a tester, in a staged go-live of `mixed/20/770963`. With the stations I1 and R2 in mode `shadow`, the inlet overflowed 300 to 490 m3 long after the rain, and 81 m3 with I1 alone.

**Cause.** A share may exceed the bottleneck below the next site that takes grants, since that site buffers it. A shadow site neither buffers nor grants. So N3 kept 668 L/s above a plant of 327.
The trace shows a cycle of 55 minutes: at pressure 0 it released 560 L/s, both stations started all their pumps, and the inlet's pressure came a quarter of an hour too late.

**Fix.** Above a shadow site that has a live site upstream, the shares fit what the sewer below it takes. N3 gets 209 L/s. A city that is wholly in shadow mode, or wholly live, keeps its shares.

**Wrong guess.** That a shadow station should act like one that is left to the model, which passes loans on. With the actuators of both stations removed from the sites file, the inlet still overflows 258 m3. That case is open, and belongs to [CT12](dry-weather-surges.md).

**Cost.** A change of one site's mode can now change the shares of the sites upstream, so `apply` restarts those too. River spill fell from 9,444 to 8,810 m3.

**Test.** `test_live_sites_above_shadow_stations_cause_no_dry_weather_overflow` was seen to fail without the fix for I1, and for both stations.

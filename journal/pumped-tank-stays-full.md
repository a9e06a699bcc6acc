# A pumped off-line tank is still full at the next storm

**Found by** the sweep of every family, once the storage trial had left the other sites to the model: `hill-town/30/7/back-to-back` spilled 18,708 m3 against 18,513 without control.

**Cause.** The regulator held its level above the weir into the tank, which kept the tank full. The tank's pump, which needs over 5 h to empty it, then waited for the regulator to drain,
and ran only when treatment was already idle.

**Fix.** A site is full at the crest of such a weir (`compute_recirculation_limit_m`), and a station that needs over 4 h is left to the model.
The first alone gave 18,776 m3, a pump without control alone 18,684, and both 18,429.

**Cost.** None on 8 `offline-tanks` cities (seeds 90200 to 90207): `back-to-back` spills 72,985 m3 against 75,836, and `cells` 39,373 against 39,449.

**Test.** `test_control_passes_every_check_in_every_family`.

**A regression.** The independent test of this fix found that the 4 h rule also took main stations, in 4 of 1,931 cities. One then added 134 m3 of dry-weather overflow.
It now applies only to a well without dry-weather flow (`test_a_slow_main_station_causes_no_dry_weather_overflow`).

# A Modbus exception for the rain counter alone disables the site's control and lockouts (TC12)

**Status.** Fixed; see [invalid-actuator-readings](invalid-actuator-readings.md).

**Found by** a tester, at c8044460. Severity: medium to low. Source paths are under `src/`.

**Promises.** ORD4, PLC7, BR3. The effect is that of CN4, with another trigger and cause.

**How it shows.** The PLC answers the counter's request with exception 4, and the level and the control block correctly. The site raises `plc_failure` and loses its gate, and **a lockout stays `pending`** for the 600 s observed.
With a counter of all ones it raises `rain_gauge_fault` and goes on. By the code a meter's register does the same, and no overflow is logged meanwhile.

**Cause.** One failed range discards the whole sample (`core/plc/plc_io.cpp:142,317`).

**Script.** `tests/known_bugs/scripts/rain_register_exception_disables_site.py`.

# A lockout is `acknowledged` by another site's PLC, although the test stamp shows the mismatch (TC3)

**Status.** Fixed; see [lockout-at-another-plc](lockout-at-another-plc.md).

**Found by** a tester, at c8044460. Severity: high to medium. Source paths are under `src/`.

**Promises.** ORD3, PLC1, PLC9, BR1.

**How it shows.** T1's Modbus address leads to the PLC of another site with as many actuators, as after swapped addresses or unit ids. The site raises
`plc_defect`. `stormmesh lockout G1` then prints **`acknowledged` and exits 0, while G1 is free and the other site's G9 is latched**.

**Cause.** `core/plc/plc_io.cpp:440` blocks only *set* and *override* under a defect, and `find_defect` does not tell the stamp 0 of an untested PLC from another site's stamp.
By the code, releases, the boot count and the synced key go to that PLC too, and `commission` accepts one PLC for two sites (`operations/deployment/planner.cpp:338`).

**Script.** `tests/known_bugs/scripts/lockout_reaches_other_plc.py`.

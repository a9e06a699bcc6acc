# A frozen downstream level is trusted, and opens the gate against a full sewer with no alarm (TC5)

**Status.** Fixed; see [invalid-actuator-readings](invalid-actuator-readings.md).

**Found by** a tester, at c8044460. Severity: medium. Source paths are under `src/`.

**Promises.** SAF3, PLC4, BR6. CN11 is the same gauge out of range; a range check does not fix this.

**How it shows.** The gauge below a gate freezes at 3.2 m in a surcharge. With the inlet over its limit, the gate opens fully with the reason `mesh`, and releases **207 L/s against 0** in the control. No alarm is raised in 30 minutes.

**Cause.** The outlet gauges have only a spike filter (`core/controller/control/outlet_gauges.h`), and no `SensorMonitor`. `core/plc/plc_io.cpp:392` also turns a broken loop's negative value into 0 (not run).

**Script.** `tests/known_bugs/scripts/frozen_downstream_level_opens_gate.py`.

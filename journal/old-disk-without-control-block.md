# An old disk image restores a withdrawn file at a site without a control block (VC3)

**Status.** Open.

**Found by** a tester of the fix in [version-in-the-plc](version-in-the-plc.md). It is no regression: the fix of CT1 is incomplete.

**Promises.** AUD2, BR6.

**How it shows.** A site without actuators needs no `control_block`. `apply` lowers INLET's `max_depth_m` from 3 to 1.5 m, and the old file returns. INLET runs in `mesh` with version 1, and raises no alarm at 2 m.
Such sites make the offers and hold the branches' shares. With a control block the alarm is raised.

**Cause.** The file's version is kept only in the control block (`store_config_mark` in `core/plc/plc_io.cpp`), which `platform/configuration/plc_settings.cpp` requires only where actuators are commanded.

**Script.** `tests/known_bugs/scripts/old_disk_at_site_without_control_block.py`

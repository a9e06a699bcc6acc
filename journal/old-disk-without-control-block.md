# An old disk image restores a withdrawn file at a site without a control block (VC3)

**Found by** a tester of the fix in [version-in-the-plc](version-in-the-plc.md). It is no regression: the fix of CT1 is incomplete.

**Promises.** AUD2, BR6.

**How it shows.** A site without actuators needs no `control_block`. `apply` lowers INLET's `max_depth_m` from 3 to 1.5 m, and the old file returns. INLET runs in `mesh` with version 1, and raises no alarm at 2 m.
Such sites make the offers and hold the branches' shares. With a control block the alarm is raised.

**Cause.** The file's version is kept only in the control block (`store_config_mark` in `core/plc/plc_io.cpp`), which `platform/configuration/plc_settings.cpp` requires only where actuators are commanded.

**Fix.** A site already announces its epoch to each historian, before a boot and every 25 s. The request now has its file's version, and the answer the latest one that the historian has stored (`config_versions`).
A site with an earlier file acts as with a later mark in its PLC. A file that a rollout installs replaces even a later version, so a stolen controller cannot keep its successor out of control.
This also covers an old file from the shadow phase, which reads no mark (XK2, found by a tester), and an old disk beside a new PLC.

| option | why not |
| --- | --- |
| Require a control block everywhere | Released deployments without one would stop, and a shadow site writes nothing. |
| List each site's version in the historian's file | Every `apply` would change that file, and so fail while a historian is down. |
| Tell the neighbours | A new frame field, and disk state at each of them. |

**What remains.** A site without a control block that has no direct path to a historian, or boots while all are down, controls by the old file until one answers. The table is not in a backup; running sites fill it again within 25 s.

**Cost.** Five bytes in a request, four in an answer, and a table in store format 8.

**Test.** `test_a_site_without_a_control_block_learns_from_the_historian_that_its_file_is_withdrawn`, which also restarts the historian.
The test was not run without the fix. The tester's script exits 0 with it.

## An old file from the shadow phase took no lockout (XK2)

A shadow site only observes its control block, so a lockout stayed `pending` until `apply`. It now compares the mark in that block too.
If the mark is later than its file, it boots again with the control block, and without the right to drive, as with any other withdrawn file.

The historian's answer alone does not suffice: the later file may be in shadow mode too, at a PLC that must get no write. A mark shows that a controller or a test has written there.
So lockouts still wait for `apply` if the PLC has lost its mark too.
The cost is that an old shadow image writes its boot count to such a PLC, even if the site has gone back to shadow mode.

`test_a_site_with_an_old_image_from_shadow_mode_takes_lockouts_and_does_not_drive` fails without the fix, and the tester's script exits 0 with it.

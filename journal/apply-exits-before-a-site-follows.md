# `apply` exited 0 before a site followed its file

**Found by** testers, from the code.

| how it showed | cause | fix | test in `test_apply_result.py` |
| --- | --- | --- | --- |
| `apply` of the mode `shadow` exited while an actuator was still driven. A `restart` then left a pump to the watchdog, which knows no minimum run. | It waited only for a site on which another's change depends. | It waits until no site in shadow mode is still returning an actuator, also when it is repeated. | `test_apply_of_shadow_mode_waits...` |
| It exited 0 while a site without actuators had a withdrawn file, and so granted nothing. | Its last check asked only sites with actuators. | It asks every site in service. | `test_apply_fails_while_the_file...` |

Both tests fail without the fix. Deferring the restart in the controller would not have covered a stop by its service manager.

**Cost.** `apply` can take a minimum run longer, and up to 2 s more while a site is silent.

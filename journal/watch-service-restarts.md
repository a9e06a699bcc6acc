# The `watch` service stopped for good, and missed a renewed certificate (S7, R5)

**Found by** a tester who read the unit against systemd's manual.

**S7.** `watch` exited 2 for every error of `bind`, and the unit does not restart after status 2. A port in use, or an address that a boot has not configured yet, can pass, so these two now exit 1.
`test_a_port_in_use_exits_with_status_1_so_that_systemd_tries_again` fails without the fix.

**R5.** A certificate that root installs is unreadable to the service's user, and only a start changed its owner. The unit now has an `ExecReload` that does. systemd itself was not run.

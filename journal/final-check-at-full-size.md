# The last check of 2,400 sites, after the last fix

## The question

[The last run on real disks](deployment-on-real-disks.md) passed on d9d2fd3c. Many fixes have landed since, and two rules became stricter: `P1.data_age` no longer subtracts
the plant's lead of 1.5 s, and `viewer.lockout_in_force` allows 95 s in place of 260. On the final commit, do P1 to P4 and the rules on orders, pages and logins hold at full size,
on real disks, while machines lose their unsynced writes at the storm's peaks?

One machine cannot answer that: a power loss would end the plant and the clients too, and its one disk does not keep up with 2,400 sites.

## The plan, fixed before the run

A tester who wrote none of the code runs `benchmarks/check_deployment.py` once, with seed 4 at speed 10, on the last run's seven machines with 32 cores in all, and with its two power losses.
No limit, timing or seed changes afterwards. Only a run that the set-up spoils is repeated, and then both are reported.

# Limits of statuses and keys that remain

**Status.** Only the hole in `levels` and the keys that `rotate-keys` keeps are still bugs; see [the known issues](../README.md#known-issues).

**Found by.** The README had them as known issues. The two that no program can fix are now in the fault model, and [commissioning limits the senders](unknown-on-the-dashboard.md).

**A hole in `levels`** (`TheLevelsOfASiteBehind`). A sender keeps 32 reports, but a relay that has booted asks for only the newest two.
Raising `kInitialReportCount` to 32 filled the test's hole of 800 s. It was not kept. Every new link then asks for 32 frames, most of them
empty after a boot of the whole city, and the cost in radio time is unmeasured. One other of the 183 log tests changed: `ADestroyedDisk`
had two gaps, not one. In a second attempt, a sender that saw its next hop's new epoch queued up to 15 reports again. After an outage of 800 s the historian
then had 7 of 10 statuses in a chain of 3 sites, and 4 of 10 in one of 12; after an hour, 9 and 4 of 45. It was not kept either. A fix needs statuses on disk.

**A crash behind another** (`ACrashBehindAnother`). No fix is possible. If every route of a site passes a dead one, the historian receives the
same frames whether that site runs or not. `cut_off` says just that.

**A loss burst as a crash** (`ALossBurst`). Until the burst ends, the frames are those of a crash. A detector that reports every crash within
a time must also report every burst that lasts that long. Withdrawing the cleared alarm when the site returns in the same epoch was not tried.

**More than 64 senders at a relay** (`ARelayReportsEveryCrash`). Fixed since.

**A clock that is behind** (`AStatusFromAClock`). A single status cannot tell it from a delay. A fix needs a round trip or an age that each relay adds to.
[Fixed since](status-stamps.md), with both.

**`rotate-keys` keeps `root.key` and the copy key** (`test_a_rotation_replaces`). Not attempted. The copy key authenticates the order copies in
the gateways' logs and their replicas, from which a lost store is rebuilt, so those must be signed again before it is dropped. A new root cannot
be rolled out in secret after a leak, because each file travels under link keys that derive from the old root. That needs a key exchange.

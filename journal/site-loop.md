# One site loop, with the test rig outside it

**Status.** Partly replaced. A cluster now runs the field programs themselves; see [one-program](one-program.md).

## Problem

At 723307f the controller's process was the test rig: it linked the city, the radio model and the audit, killed itself on
schedule, and died when its evidence file could not be written. The core knew that "the run has ended", had hot and cold
arenas and hand-counted prefetches, and had two shortcuts around the guard.

## What changed in the core

- One arena, no prefetches, and `ActuatorBank` deleted, so every decision passes the guard. Two hours of `faults.toml` gave the
  same treated volume to the millilitre, and the same 2,375,923 frames and 558,780 decisions. I did not time these changes.
- `Sample::is_final` became `Controller::decommission()`. I first wanted the harness to log the final readings itself, which
  would have needed access to the log from outside. A site that is removed from a deployment needs exactly the same behaviour,
  so it became a feature.
- `check_invariant` records into a thread-local slot, which the controller collects before anything leaves. A reference to a
  monitor would have been cleaner, but would have had to pass through every constructor. Trapping was ruled out: a process that
  restarts in a second feeds the watchdog again, so the hardware would never take over.

## Idle skipping was not equivalent

The comment said that the filter absorbs only samples "on which no part would act". The first test with skipping turned off gave
other commands and another ledger. A gate without branches published to the mesh between decisions if the sample was not
absorbed, and did not if it was. So its leases depended on the shortcut. It now publishes only at decisions on both paths, and 12
hours on 100 sites are identical with and without skipping, under `mesh` and `local`, with and without faults.

## The loop

`SiteLoop` is a template over a type with seven getters. A board passes `Board`, which has references to virtual interfaces. The
simulator passes `SiteHost`, which is all the devices itself, so it pays no indirect call for a frame and stores one pointer.

## Which program does a cluster run?

| option | verdict |
| --- | --- |
| the field binary, with radio and faults played from outside | Torn writes and a crash between sync and send need to be inside the process. A radio process would add a wake-up to every frame |
| the field binary with a plug-in | a fifth file to copy, and the plug-in would hold its own copy of the loop |
| separate rig binaries | breaks "copy these four programs" |
| `stormmesh-plant` plays every part, by its `argv[0]` | chosen |

So `cluster` runs the same loop and Modbus driver as a deployment, but not the same executable. `stormmesh rehearse` closes that
gap: it runs only the plant, against the installed binaries.

The cost is that the rig's controller is no longer linked statically, since the same file loads SWMM and libmodbus. Static
linking had saved a sixth of its CPU time (`cluster-wakeups.md`). I linked it without PIE and did not measure it again.

## The full disk

The evidence writer threw before the heartbeat. Its rows now wait in memory, and the page says "no tracer" meanwhile, so a kill in
that state gives a missing span and never wrong rows.

# Restarts, upgrades and slow commits changed an override

**Status.** Replaced. [control-block-version-2](control-block-version-2.md) and [order-outcomes](order-outcomes.md) removed this inference from the PLC's registers, and the expected failures that it left.

## How it showed

The manual admitted that a restart of a PLC's clock ends an override, as in `fault_search --plc-programs`, seeds 95, 101 and 170.
It also admitted that an acknowledged one could be listed as `expired` after disk losses. The independent test of the operator's
tools saw the upgrade from 12c0ac0 suspend one. A later test under slow disks saw one start after its expiry.

## Cause

The registers hold the counter's value at the order. The reports of an override that was not stored yet were kept only in memory.
The registers of 12c0ac0 read as empty. The historian computed the remaining time before a commit, and sent it afterwards.

## Fix

A running controller stores the override again when the counter jumps. One that has restarted too clears it with a version that
makes the historian send it again. A restored copy is compared with the stored reports. A site converts the old registers. The
historian reads its clock again before it sends.

A first attempt sent an override again whenever both the site's date and the historian's showed an early end. It revived expired
overrides in a fifth of the `--orders` seeds, whose clocks jump, and was dropped.

## Tests

`OverrideEnds.*`, `SiteLatch.AnOverrideOfAnEarlierReleaseStaysInForceWithoutTheHistorian`, and the three seeds. `KnownOrderIssues`
has the restart that nobody can see.

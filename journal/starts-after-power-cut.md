# A PLC's power cycle reset a pump's start limit and rest

**Superseded** by [control-block-version-2.md](control-block-version-2.md), which fixes what this entry leaves open for version 1. Its inference and its expected failures are gone.

## How it showed

The independent test of the PLC connector power-cycled a PLC after six starts. The controller commanded a seventh, after 45 s of
rest.

## Cause

The manual did not mark the two counters as retained, and the guard had no other source.

## Fix

The manual marks them. For existing programs, `PumpHistory` keeps a copy while the controller runs. If the controller restarts
too, `StartStore` has them in unused bytes of the disk's header, under a checksum and a version of their own. It follows the PLC's count.

At first the controller counted the applied starts in its log. That missed those by the PLC's own logic and, as the independent test of the connectors showed, its own
after a *return* of a running pump. Starts that no controller saw have no witness. To assume the worst would forbid every start for an hour.

## Tests

`PowerCutTest.*`, `OwnLogicTest.ItsStartsOutlast*`, and `KnownBugTest.APowerCutLosesTheStarts*` for what remains.

## Cost

One more sync for each start. A PLC's restart begins a new minimum rest. At first it began a new minimum run too, which broke P4 in seed 237 of `--plc-programs`.

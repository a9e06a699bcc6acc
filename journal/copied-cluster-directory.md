# The audit trusted a rolled-back trace

**Found by** the independent test of the operator's tools.

An earlier copy of a machine's directory was put back without a reboot. The audit then judged P4 by the holdings of the copy, and reported 27 false violations.

**Cause.** The kernel's boot id proves that no power was lost, but not that the files are the newest.

**Fix.** The launcher recognises a copy by the times of its files, and then marks the span as not checked. A snapshot of the whole file system keeps those times, and is not recognised. Comparing epochs was rejected, since it misses a copy from the same boot.

**Test.** `ACopyThatIsPutBackIsNotWhatTheKernelHasKept`.

The first version missed a copy of `state/sites` alone, so the boot id is now in that directory.

# In shadow mode, a serial PLC without the control block gave no sample (XK4)

**Found by** a tester. It is a regression since c804446, which did not read the block in shadow mode.

**Cause.** The [delimiter](late-rtu-response.md) was the start of the first range, which is the block. A PLC that ignores reads of unmapped registers never answered it.

**Fix.** A block that is only observed is no delimiter.

**Test.** `RegisterImage.ABlockThatIsOnlyObservedIsNoDelimiter`.

## A refused range as the delimiter (XK8)

The same tester found that an exception for a whole range that is the delimiter discarded every sample: its opening read accepted the exception, and its closing read did not.
Now the next sample takes another delimiter: a range of unique size, or an unused table.

Two attempts accepted the exception as the closing delimiter if no other range had one. Both passed a shifted sample, in the stall patterns 1491 and 761.

**What remains.** A PLC that refuses the only range of unique size, and does so with code 4 or ignores unused tables too, still gives no sample.

**Test.** `ModbusClientTest.ARefusedRangeThatIsTheDelimiter*`, also under all patterns of 12 stalls.
The new tests of this bug were seen to fail without the fix.

# A takeover restarted a pump after 1 s of rest

**Found by** the independent test of the record of orders, under a PLC whose clock ticks once a second.

**Cause.** The PLC's own logic stopped the pump just after the control block was read, in the same tick. The stop then had the same clock
value as the command's sample, so the PLC did not take it for a change since the sample, and applied the command.

**Fix.** A command dates its sample 1 ms earlier. No PLC program needs a change.

**Test.** `NoTakeoverRestartsAPumpThatStoppedInTheTickOfItsSample`.

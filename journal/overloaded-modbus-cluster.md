# A cluster that cannot keep its speed reports P2 as broken (LM8)

**Status.** Open, and traced.

**Found by** a tester of the limits, who blamed `--wait-s`: the launcher stops waiting for the logs after 60 real seconds.

**Cause.** That is not it. In a run of 100 sites with `--io modbus` at speed 5,000 on one core, 43 sites had no boot record after 86 simulated hours, and others only `plc_failure`.
The Modbus timeouts run on the simulated clock, where they last about a millisecond of real time. A site that never reads its PLC cannot boot or see the storm's end, so a longer wait would not end.

| option | why not |
| --- | --- |
| wait while the historian makes progress | See above. It could also wait for ever. |
| call an incomplete log `partial` after a missed deadline | Most long runs miss a deadline, so a hung controller would pass. |
| slow the shared clock after the storm | It should work, but the clock's speed is fixed in every process and in the datagrams' replay protection. Not built. |

The verdict is true of that run: its logs did not arrive. The run also says that it cannot keep up.

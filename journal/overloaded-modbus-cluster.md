# A cluster that cannot keep its speed reports P2 as broken (LM8)

**Status.** Fixed.

**Found by** a tester of the limits, who blamed `--wait-s`: the launcher stops waiting for the logs after 60 real seconds.

**Cause.** That is not it. In a run of 100 sites with `--io modbus` at speed 5,000 on one core, 43 sites had no boot record after 86 simulated hours, and others only `plc_failure`.
A write expires, and the plant's period ends, by the simulated clock, and so within about a millisecond of real time. The socket's own timeout is in real time. A site that never reads its PLC cannot boot or see the storm's end, so a longer wait would not end.

| option | why not |
| --- | --- |
| wait while the historian makes progress | See above. It could also wait for ever. |
| call an incomplete log `partial` after a missed deadline | Most long runs miss a deadline, so a hung controller would pass. |
| change the shared clock's speed when the launcher sees an overload | Every machine would have to learn of the change. |

**Fix.** With `--io modbus`, the last 30 of the 120 simulated minutes that the launcher waits for the logs run at the default speed, 20, if the run's is higher.
That time follows from the scenario, so every machine computes the same clock without a message. A run whose logs have arrived by then is unchanged, and the audit excuses nothing.
An earlier note held that the datagrams' replay protection fixes the speed. It does not: the links use real time and random boot ids.

**Result.** The tester's script passed 3 of 3 runs, in 11 to 14 s each. The logs were complete 162 to 214 simulated seconds after the slowdown.

**Cost.** A Modbus run whose log never arrives ends up to 90 s later. A machine that cannot keep even speed 20 gains nothing.

**Tests.** `test_machine_that_cannot_keep_up_with_modbus_does_not_call_p2_broken` is unchanged but for its mark as an expected failure, and was seen to fail with the old programs. `RunClockTest.RunsAtTheDrainSpeedAfterItsSlowdown` checks the clock.

## A fault long after the run's end skipped the slowdown (BS3)

**Found by** a tester of that fix, with a crash at 25,000 s in a run of one hour: P2 was `BROKEN` in 4 of 7 overloaded runs.

**Cause.** The slowdown was computed from every fault of the scenario. The launcher's timeout counts only those that have started, so it expired first.

**Fix.** `find_drain_deadline_ms` iterates to the first time at which the launcher's condition holds, and the slowdown precedes that time. A scenario without so late a fault keeps its clock.

**Result.** The tester's script had P2 broken in 4 of 4 runs with the old computation, and in 0 of 8 with the new one.

**Cost.** If a log never arrives and `--wait-s` lasts into such a fault, the launcher waits for that fault at speed 20, for at most 20 real minutes in all.

**Test.** `FaultSchedule.OnlyFaultsThatStartBeforeTheDrainDeadlineExtendIt` was seen to fail with the old computation.

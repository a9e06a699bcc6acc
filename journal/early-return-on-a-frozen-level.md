# Failed attempt: returning pumps early on a frozen level

**Status.** A PLC without the cut-out or *return* is no longer driven; see [control-block-version-2](control-block-version-2.md) and [plc-acceptance-test](plc-acceptance-test.md).

Under a PLC without the cut-out, a pump runs dry for 80 s on a frozen level. Commit 3ffeb36 returned it to the PLC at the seventh repeat, which
ended the run within 45 s. The independent test in the field found three faults of that, and it was undone:

- A healthy transmitter that refreshes once a minute made a pump cycle until it had no starts left: `ALevelThatIsRefreshedOnceAMinuteKeepsAPumpRunning`.
  For that minute, it gives the same readings as a frozen one.
- One pump's return restarted the watchdog of another that the flood level kept running, which then ran for 137 s.
- No trip was raised, so an override showed as in force while the PLC had the pump.

A stop that expires during a sync of over 10 s is not repeated as [a lockout is](lockout-on-a-slow-disk.md): its record would name a sample that is older than P1
allows, and the log could no longer prove that rule. [The other cases](commands-on-a-frozen-level.md) need the cut-out too.

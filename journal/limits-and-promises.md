# Ten limits of the manual, against the promises

**Status.** Out of date. `watch` now has TLS and accounts ([logins](logins.md)), and [meter-interval-classes](meter-interval-classes.md) settled the meters' open bugs.

An independent review asked of each whether it breaks a promise, and whether a fix exists. It read the code and the manual, and attacked nothing.
The verdicts are model-labelled.

| limit | verdict | reason |
| --- | --- | --- |
| An actuator holds four lockouts | breaks no promise | The fifth crew is told not to start work: exit status 2, or `pending` while the historian catches up. No acknowledged lockout ends (`Crews.ALockoutBeyondTheModulesCapacityIsRefusedUntilOneIsReleased`). More would need a longer control block in every PLC. |
| A lockout or a pump's start limit outranks the flood level, and the fail-safe knows no start limit | no fix is possible | A pump cannot both stay off and run, so one rule must yield. The other order starts a pump under a crew's hands, or past its motor's limit (`GuardTest.LockoutOutranksTheFloodLevel`, `EquipmentProtectionOutranksTheFloodLevel`). The flooding is real: 1,964 and 922 m3 in [two runs](independent-recheck.md). Under the fail-safe no command is applied, so P1 says nothing, and only the PLC's own program can limit starts. |
| Whoever controls a controller can command its PLC, clear its latch and misreport it | outside the fault model; no fix is possible in these programs | The controller is the PLC's only client and its only witness, and any check in it belongs to the intruder. The PLC would have to verify orders and sign its status itself. The promise about a stolen controller covers other sites. A crew must still isolate the asset by hand. |
| Modbus has no authentication | outside the fault model; no fix is possible in these programs | The PLC decides whose writes it takes, and its client cannot change that. `cluster --io modbus` exposes a simulated PLC in the same way. That a cluster on several machines binds every interface could be narrowed, and was not. |
| `watch` speaks plain HTTP, with one key for all operators | breaks no promise | It binds loopback unless `--bind` says otherwise, and refuses a POST without the key. Neither secrecy on a network nor an authenticated author is promised. Whoever reads the key there can release any lockout, so the manual's TLS proxy is needed. TLS and accounts were not attempted. |
| A stolen relay can drop or delay what it relays | [fixed since](relay-corrupts-items.md) where another route exists; otherwise no fix is possible | Orders are flooded along every route, and stay `pending` until they arrive. Logs stay on their sites' disks, but did not route around a relay that confirms and discards them. |
| The audit's evidence is not signed | breaks no promise; no fix is possible | Whoever runs the simulation would hold the signing key too. To check another's simulator run, repeat its seed. |
| Dask runs whatever a client sends | breaks no promise | Running a client's code is what Dask is for. stormmesh starts no scheduler or worker, and connects only to the one that `--scheduler` names. |
| Water is not conserved exactly on `--plant swmm`, or with coarse or faulty meters | P3 does not hold there; no fix is possible for SWMM or for water that no meter saw | SWMM's solver has its own continuity error, and booking it as a flow would make a check that cannot fail. The audit never says `held` there. **Open:** the native plant refuses hot starts, climate files and routing events, so such models have no exact run. The meters' open bugs are the tests `MeteringKnownBugs`. |
| P1 and P4 assume clocks within 1,000 ppm, and a site with no radio path delivers no log | no fix is possible | A site that hears nothing has only its clock to end a lease or to age its news, so every such protocol needs some bound. `tests/mesh/random_faults_test.cpp` runs at that bound. No protocol delivers without a path: `check` warns, and the audit counts a violation. |

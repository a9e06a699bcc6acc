# Journal

The journal records why stormmesh is built as it is. A **decision** gives a problem, the options that were tried with their
numbers, and the wrong guesses. A **bug** gives a symptom, its cause, the fix and the test.

Each entry describes the code at the time that it was written, and so do its figures and test names. The [manual](../README.md#documentation)
describes today's product, and the [known issues](../README.md#known-issues) are the list of open bugs. An entry that a later one has
overtaken starts with a status line that names its successor.

## Read these first

1. [demand-curves](demand-curves.md): how sites share capacity without a central computer.
2. [leases](leases.md): why that capacity is never granted twice.
3. [sudden-cloudburst](sudden-cloudburst.md): why stored water floods streets, and why no level sensor can prevent it.
4. [rain-permits](rain-permits.md): how rain gauges won the saving back.
5. [plant-storage](plant-storage.md): a solver that matched SWMM within 1% and was still wrong.
6. [audit-true-state](audit-true-state.md): what an audit finds once it stops trusting the controller's labels.
7. [fault-search](fault-search.md): testing the promises with random cities and faults.
8. [control-block-version-2](control-block-version-2.md): recording a fact, in place of inferring it.
9. [meter-interval-classes](meter-interval-classes.md): reporting doubt, in place of guessing.
10. [several-historians](several-historians.md): replication without a leader.
11. [one-program](one-program.md): testing the program that runs in the field.
12. [study-segments](study-segments.md): ten years of rain on all cores.

## Contents

| subsystem | | |
| --- | --- | --- |
| Control law | [decisions](#decisions-control-law) | [bugs](#bugs-control-law) |
| Rain permits and cloudbursts | [decisions](#decisions-rain-permits-and-cloudbursts) | [bugs](#bugs-rain-permits-and-cloudbursts) |
| Commissioning | [decisions](#decisions-commissioning) | [bugs](#bugs-commissioning) |
| Leases, radio and links | [decisions](#decisions-leases-radio-and-links) | [bugs](#bugs-leases-radio-and-links) |
| Safety guard, sensors and PLCs | [decisions](#decisions-safety-guard-sensors-and-plcs) | [bugs](#bugs-safety-guard-sensors-and-plcs) |
| Orders | [decisions](#decisions-orders) | [bugs](#bugs-orders) |
| Site log and its delivery | [decisions](#decisions-site-log-and-its-delivery) | [bugs](#bugs-site-log-and-its-delivery) |
| Historian, backup and restore | [decisions](#decisions-historian-backup-and-restore) | [bugs](#bugs-historian-backup-and-restore) |
| Meters and spill records | [decisions](#decisions-meters-and-spill-records) | [bugs](#bugs-meters-and-spill-records) |
| Deployment | [decisions](#decisions-deployment) | [bugs](#bugs-deployment) |
| Control room, statuses and alarms | [decisions](#decisions-control-room-statuses-and-alarms) | [bugs](#bugs-control-room-statuses-and-alarms) |
| Native plant and EPA SWMM | [decisions](#decisions-native-plant-and-epa-swmm) | [bugs](#bugs-native-plant-and-epa-swmm) |
| Input and generated cities | [decisions](#decisions-input-and-generated-cities) | [bugs](#bugs-input-and-generated-cities) |
| Studies, harm and yardsticks | [decisions](#decisions-studies-harm-and-yardsticks) | [bugs](#bugs-studies-harm-and-yardsticks) |
| Reports | [decisions](#decisions-reports) | [bugs](#bugs-reports) |
| Simulator and speed | [decisions](#decisions-simulator-and-speed) | [bugs](#bugs-simulator-and-speed) |
| Cluster | [decisions](#decisions-cluster) | [bugs](#bugs-cluster) |
| Audit | [decisions](#decisions-audit) | [bugs](#bugs-audit) |
| Tests, reviews, build and manual | [decisions](#decisions-tests-reviews-build-and-manual) | [bugs](#bugs-tests-reviews-build-and-manual) |

## Decisions: Control law

- [demand-curves](demand-curves.md): Today's law: each branch reports the flow that it asks for at eight pressures.
- [steady-market](steady-market.md): Ending the oscillation of pressure, with a regression that measured 22 switches at once.
- [release-governor](release-governor.md): One account of P4 for gates and pumps, and the two gate drivers that competed; [gate-rules.patch](gate-rules.patch) is the loser.
- [governor-minutes](governor-minutes.md) (partly replaced): The governor meters every alignment of the audit's minutes, since tuning did not help.
- [slack-for-gauge-errors](slack-for-gauge-errors.md): Keeping P4 when level gauges are off by 5 cm.
- [hidden-flow](hidden-flow.md): Setting aside the flow that two wrong gauges can hide at a drowned gate.
- [pump-stations](pump-stations.md) (partly replaced): Pump stations after faults, and what their runs do to the gates below.
- [level-hold](level-hold.md) (partly replaced): Holding a level within both P4 and the limits on wear.
- [going-live](going-live.md) (partly replaced): Why gates closed when a site went live in dry weather, and how gauge offsets are handled.
- [rest-in-dry-weather](rest-in-dry-weather.md): The mesh stops on dry days: what wakes it, and what that saves.
- [islands](islands.md): What dead controllers cost, and how a cut-off branch keeps coordinating.
- [power-dip](power-dip.md): A rebooted controller sends heartbeats at once, so a 45 s outage releases no water.
- [fail-safe-ramp](fail-safe-ramp.md): A slow fail-safe opening, rejected because every variant added flooding.
- [astlingen-limit](astlingen-limit.md): Why no tuning, and no central law without a forecast, gains more on Astlingen.
- [outage-baselines](outage-baselines.md) (partly replaced): What restarts and power cuts at a storm's peak cost, and where the loss comes from.
- [control-law](control-law.md) (replaced): The first release's pressure law, its tuning, and where its spill went.
- [gates-and-pumps](gates-and-pumps.md) (replaced): The first drivers, which held a level with 12 reversals an hour.

## Decisions: Rain permits and cloudbursts

- [rain-permits](rain-permits.md) (partly replaced): Rain gauges decide when a site may store, which restored the saving that the storage trial had cost.
- [graded-revocations](graded-revocations.md): Today's revocation rule: a time that grows with the rain, and a threshold for each site.
- [runoff-filter](runoff-filter.md): A slower filter keeps a surge from passing for runoff, wherever a gauge gives the warning.
- [rain-gauges](rain-gauges.md): Gauges as sensors of sites: the bucket model, their placement and their log.
- [sudden-cloudburst](sudden-cloudburst.md) (partly replaced): Why no level sensor can foresee a cloudburst, and the storage trial that followed.
- [cloudburst-reserve](cloudburst-reserve.md) (replaced): Freeing storage from a forecast of the runoff, the design before permits.

## Decisions: Commissioning

- [commissioning-by-trial](commissioning-by-trial.md): Limits and exclusions from a trial run, tested on 42 public networks.
- [commissioning](commissioning.md) (partly replaced): The control tree and the shares of a network with loops and flow splits.
- [pool-table](pool-table.md): Choosing 17 points for a pool's table of volumes.

## Decisions: Leases, radio and links

- [leases](leases.md): One invariant that keeps capacity from being granted twice, and its model in spin.
- [reissued-grants](reissued-grants.md): Carrying a grant over 90 hops although data expires after 60 s.
- [send-schedule](send-schedule.md) (partly replaced): When a site sends, and what each frame buys in the age of its data.
- [radio-channel](radio-channel.md): Slots against CSMA, and a loss model that costs one hash a frame.
- [link-sessions](link-sessions.md) (partly replaced): Replay protection and a bound on a frame's age, without a shared clock.
- [handover](handover.md) (replaced): Passing lease state across a planned restart, built and then left out.

## Decisions: Safety guard, sensors and PLCs

- [safety-guard](safety-guard.md) (partly replaced): The guard keeps its memory in the PLC, because a disk can roll back.
- [control-block-version-2](control-block-version-2.md): The PLC records what the controller used to infer, which ended eight known issues.
- [plc-acceptance-test](plc-acceptance-test.md): A site drives only a PLC that has passed a test of every rule.
- [modbus](modbus.md) (partly replaced): The PLC's contract, and the client's rules checked against libmodbus.
- [structured-text-compiled](structured-text-compiled.md): What a real compiler found in the reference PLC program.
- [drifting-sensors](drifting-sensors.md): Finding a drifting level gauge by asking the neighbours.
- [early-return-on-a-frozen-level](early-return-on-a-frozen-level.md): Returning pumps early on a frozen level, and the three faults that undid it.

## Decisions: Orders

- [orders-by-name](orders-by-name.md) (partly replaced): A lockout ends only by name, so two crews cannot free each other's actuator.
- [final-states-from-the-site](final-states-from-the-site.md): Five order states and an epoch that rested on the store alone, or on a clock.
- [order-outcomes](order-outcomes.md): The historian stores each order's outcome, in place of deriving it from dates.
- [orders-in-parallel](orders-in-parallel.md): Delivering 960 lockouts in 4 minutes instead of 80.
- [overrides-and-a-dead-gateway](overrides-and-a-dead-gateway.md): A quorum of copies lets overrides pass one dead gateway.
- [lockouts-in-the-superblock](lockouts-in-the-superblock.md): A second copy of each lockout on the site's disk.
- [local-latches-of-two-plcs](local-latches-of-two-plcs.md): Giving the local latches of successive PLCs distinct ids.
- [orders-in-force](orders-in-force.md) (replaced): An order lives in the PLC, and only the PLC's state acknowledges it.
- [orders](orders.md) (replaced): The gateways log a copy of each order, so that it outlasts the historian's disk.
- [orders-with-different-views](orders-with-different-views.md): Historians that decide one order from different views.

## Decisions: Site log and its delivery

- [log-ring](log-ring.md): A ring that tells a torn write from damage, and how a loss becomes a gap.
- [log-upload](log-upload.md) (partly replaced): Hop-by-hop upload with back-pressure, in 106-byte frames.
- [log-delivery](log-delivery.md): Delivery through relays with many neighbours, and under long loss bursts.
- [log-replicas](log-replicas.md) (partly replaced): The gateways keep a second copy of every acknowledged record.
- [replica-window](replica-window.md): Bounding those replicas, and when a backup becomes necessary.
- [record-without-a-replica](record-without-a-replica.md): Marking a record as provisional until its replicas hold it.
- [receipts-by-age](receipts-by-age.md): How a quiet site notices a relay that discards its records.
- [epochs-and-clocks](epochs-and-clocks.md): A count or the historian gives a boot's epoch, and the clock only raises it.
- [one-bad-page](one-bad-page.md): No single bad page of a site's disk stops its log.
- [room-for-record-kinds](room-for-record-kinds.md): Finding two more bits for record kinds without changing a stored byte.
- [unverified-ends-and-rows](unverified-ends-and-rows.md): Showing what no program can verify, in place of calling it complete.
- [backhaul-window](backhaul-window.md): One adaptive window for the replicas and the copy between historians.
- [backlog-transfer](backlog-transfer.md): Sending a backlog at the speed of the links, and letting orders pass it.

## Decisions: Historian, backup and restore

- [historian-storage](historian-storage.md): The SQLite layout that stores 2 million records a second.
- [historian-postgresql](historian-postgresql.md): The same historian on PostgreSQL, with a synchronous standby.
- [historian-catch-up](historian-catch-up.md): When a historian with an old or empty disk may answer.
- [several-historians](several-historians.md): Two or three historians without a leader, and six designs that failed.
- [historian-checksums](historian-checksums.md): Finding and repairing a flipped bit in a stored record.
- [historian-backup](historian-backup.md): One backup format for both stores, a restore that merges, and failover.
- [five-years-of-history](five-years-of-history.md): Start time, size and query time with five years of 2,400 sites.
- [backup-and-restore-time](backup-and-restore-time.md): Where the time of `backup` and `restore` goes.

## Decisions: Meters and spill records

- [meter-interval-classes](meter-interval-classes.md): Measured, suspect and unknown intervals, which replaced 21 rules that guessed.
- [meter-quality](meter-quality.md): Recording a meter's id, fault bit and reset counter.
- [meter-checkpoints](meter-checkpoints.md): Weekly checkpoints, so that a replay need not read years.
- [meters](meters.md) (partly replaced): How a site confirms a meter's readings through blips, wraps and resets.
- [meter-ambiguous-readings](meter-ambiguous-readings.md): Ten meter faults whose readings equal those of a true spill.
- [spill-by-level](spill-by-level.md): The level as evidence of a spill where there is no meter.
- [spill-table](spill-table.md) (partly replaced): Turning cumulative readings into a table of spills that adds up.
- [spill-counting-rule](spill-counting-rule.md): The 12/24 count checked against its published definition.
- [period-reports](period-reports.md): A deployment's report of one month, whose parts add up to the whole.

## Decisions: Deployment

- [rollout](rollout.md): Changing shares site by site while water flows, in an order that never overbooks a pipe.
- [pilot-guide](pilot-guide.md): Choosing a storm and a speed for the tutorial's rehearsal.
- [proof-before-a-removal](proof-before-a-removal.md): A historian is removed only with a proof that the others have its history.
- [fallbacks-for-old-programs](fallbacks-for-old-programs.md): The commands no longer serve the programs of release 262807e.

## Decisions: Control room, statuses and alarms

- [dashboard](dashboard.md) (partly replaced): Serving 50 viewers by polling one shared snapshot.
- [dashboard-truth](dashboard-truth.md): A dashboard that says what it does not know, and groups alarms by cause.
- [status-traffic](status-traffic.md): Naming a crash within 3 minutes, and what the statuses cost.
- [status-on-change](status-on-change.md) (partly replaced): Why statuses are periodic by default.
- [status-stamps](status-stamps.md): Dating a status correctly although its site's clock is slow.
- [accounts-in-backups](accounts-in-backups.md): Logins that outlast a lost disk, and a backup that does not write to the store.
- [logins](logins.md): Accounts and roles, and a limit on password guessing that locks no crew out.
- [paging](paging.md): One alert for each cause, which outlasts an outage of the dashboard.
- [scada-bridge](scada-bridge.md): Why Sparkplug B, and how sites and outages map onto it.
- [status-frames](status-frames.md): The same statuses in fewer frames.

## Decisions: Native plant and EPA SWMM

- [plant-storage](plant-storage.md) (partly replaced): Where the solver stores water, and how agreement under `passive` hid an 11% error.
- [plant-stability](plant-stability.md): Keeping an explicit solver stable on 14 cm conduits.
- [conduit-momentum](conduit-momentum.md): The momentum equation, corrected on 400 models of one overloaded conduit.
- [steep-conduits](steep-conduits.md): Splitting the steep conduits whose storage both plants overstate.
- [conduit-gates](conduit-gates.md): Adding a gate to a conduit in the same way on both plants.
- [dry-weather-step](dry-weather-step.md): A longer hydraulic step in dry weather.
- [plant-devices](plant-devices.md): Sensor noise, the timing of commands, and resuming a killed plant.
- [public-models](public-models.md): Agreement with SWMM on 131 public models, and the hydrology that it needed.
- [swmm-plant](swmm-plant.md): Driving EPA SWMM step by step, and where it invents storage.

## Decisions: Input and generated cities

- [model-reader](model-reader.md): Reading SWMM models as SWMM's own source does.
- [reader-verdicts](reader-verdicts.md): Refusing what SWMM refuses, checked with 1,500 typing errors.
- [ambiguous-rain](ambiguous-rain.md): Today's rules for gaps, flags and outages in rain records.
- [measured-rain](measured-rain.md) (partly replaced): The first rules for defects in measured rain.
- [generator](generator.md): Synthetic cities whose spill comes from scarce treatment, and not from bad pipes.
- [city-families](city-families.md): Cities built from combinable traits, and the sweep that checks control on them.
- [output-directories](output-directories.md): What `--force` may remove.

## Decisions: Studies, harm and yardsticks

- [harm-verdict](harm-verdict.md): One verdict on harm for all commands, with a third status, `undecided`.
- [verdict-by-storm](verdict-by-storm.md): Judging each storm by itself, so that a long run cannot dilute harm.
- [study-segments](study-segments.md): Running a decade in parallel segments, with a bound on the error at each cut.
- [study-time](study-time.md): Where the time of a decade goes, against the limit of the hardware, and what did not shorten it.
- [simulation-checkpoints](simulation-checkpoints.md): Resuming a long run from what outlasts a power cut.
- [yearly-statistics](yearly-statistics.md): Statistics that stay right, and small, at any length of run.
- [replay](replay.md): Estimating what control saved from a deployment's recorded rain.
- [siting-search](siting-search.md): A greedy search for gate locations, and how it tells a gain from noise.
- [python-module](python-module.md): A user's rule passes the guard, without a radio or a historian.
- [equal-filling](equal-filling.md): The central rule that serves as a yardstick, under the same limit on reversals.
- [foresight-bound](foresight-bound.md) (partly replaced): A lower bound on the spill of any control.
- [linear-program](linear-program.md): An estimate of the optimum, and a bound for runs of any length.
- [left-to-gain](left-to-gain.md): Leaving spill that no actuator can reach out of the estimate.

## Decisions: Reports

- [web-pages](web-pages.md): One offline page that replays 2,400 sites in under 4 MB.
- [report-truth](report-truth.md): A headline and modes that a manager cannot misread.
- [report-causes-and-intervals](report-causes-and-intervals.md): Pages that state only what their data shows.
- [causes-that-agree-with-their-figures](causes-that-agree-with-their-figures.md): The controller logs each move's cause, so that the page need not guess.
- [explaining-permits](explaining-permits.md): Showing why a site holds no water, and what the permits cost.

## Decisions: Simulator and speed

- [site-loop](site-loop.md) (partly replaced): One site loop for every host, with the test rig outside it.
- [simulator-sweep](simulator-sweep.md): Sweeping sites through time windows, with no event queue and the same result on any thread count.
- [simulator-memory](simulator-memory.md) (partly replaced): Packing the sites' state so that it streams from memory.
- [simulator-repacking](simulator-repacking.md) (partly replaced): Packing it again after the redesign.
- [simulator-compiler](simulator-compiler.md): Building from a profile gained 5%, where 20 to 30% was expected.
- [storm-speed](storm-speed.md): A storm is bound by its instruction count, so both speed targets were missed.
- [control-cycle](control-cycle.md) (partly replaced): The cost of one decision.
- [plant-speed](plant-speed.md): The solver's vector kernels and their roofline.
- [log-speed](log-speed.md) (partly replaced): Halving the cost of the log, the upload and the historian.
- [historian-writer-thread](historian-writer-thread.md): Keeping the main thread from waiting for commits.
- [baseline](baseline.md): The first version that ran end to end, and its figures.
- [commissioning-speed](commissioning-speed.md): The trials run on subdomains that exchange halos.
- [storm-main-loop](storm-main-loop.md): Where one storm's time goes, and why its targets are missed.
- [speed-targets](speed-targets.md): Each target on recovery and on the simulator, beside what was measured.

## Decisions: Cluster

- [one-program](one-program.md) (partly replaced): A cluster runs the field programs themselves, with device modules.
- [cluster-clock-and-datagrams](cluster-clock-and-datagrams.md) (partly replaced): One clock for pacing, ages and replay protection.
- [cluster-wakeups](cluster-wakeups.md): Letting a controller process sleep through its hop delay.
- [cluster-sample-bundles](cluster-sample-bundles.md): Sending each machine's samples together.
- [cluster-plant-commits](cluster-plant-commits.md): The plant withholds only the samples that need its disk.
- [cluster-evidence](cluster-evidence.md): Audit evidence that survives SIGKILL and real power loss.
- [cluster-scale](cluster-scale.md): Runs on 1 to 1,000 machines, up to the first release.
- [cluster-thousand](cluster-thousand.md): A run on 1,000 machines, which met three of four targets.
- [cluster-time](cluster-time.md): Where the time of a storm on 500 machines goes.

## Decisions: Audit

- [audit-evidence](audit-evidence.md): The audit reads rows from the plant and the hosts, and trusts no controller.
- [audit-true-state](audit-true-state.md): Checking labels, readings and offers against the true water.
- [audit-missing-evidence](audit-missing-evidence.md): Missing files and unfinished runs give `incomplete`, and never `held`.
- [audit-of-permits](audit-of-permits.md): Checking a claimed lack of a permit against the true rain.
- [audit-streaming](audit-streaming.md): An audit whose memory does not grow with the run.
- [audit-speed](audit-speed.md) (partly replaced): Auditing ranges of sites in parallel.

## Decisions: Tests, reviews, build and manual

- [fault-injection](fault-injection.md): One implementation of each fault, for the simulator and real processes.
- [fault-search](fault-search.md): Random cities, storms and faults from one seed, and planted bugs that measure the search.
- [orders-search-and-chaos](orders-search-and-chaos.md): Adding operators' orders to the search, and faults from outside the run.
- [concurrent-faults](concurrent-faults.md): Concurrent faults and operators on 2,400 real processes.
- [deployment-under-faults](deployment-under-faults.md): The promises checked from the clients' record of 2,400 processes, with PostgreSQL, packet loss and empty disks.
- [independent-check](independent-check.md): A checker written from the manual alone, and what it found.
- [independent-recheck](independent-recheck.md): That check repeated after the speed work.
- [chance-failures](chance-failures.md): Finding flaky tests by pausing their processes at random.
- [external-assumptions](external-assumptions.md): The code checked against libmodbus, libpq, Dask and SWMM.
- [limits-and-promises](limits-and-promises.md): Whether each of ten documented limits breaks a promise.
- [review](review.md): The first reviews of the code against its sources and design.
- [review-of-checks](review-of-checks.md): Review of the checks that changed after `262807e`.
- [second-review-of-checks](second-review-of-checks.md): Review of those after `8a19843`.
- [third-review-of-checks](third-review-of-checks.md): Review of those after `b596f85`.
- [fourth-review-of-checks](fourth-review-of-checks.md): Which wrong results the checks accepted, and the bugs that this found.
- [fifth-review-of-checks](fifth-review-of-checks.md): Checks against planted defects, and three bugs of logins, returns and revocations.
- [stale-reproducers](stale-reproducers.md): Reproducers that stopped before their trigger, and so proved nothing.
- [ported-reproducers](ported-reproducers.md): The patch that runs all 126 on today's programs, and its results.
- [plans-for-open-bugs](plans-for-open-bugs.md): Designs for the open bugs.
- [build-time](build-time.md): Shortening the first build.
- [ci-time](ci-time.md): Bringing CI from about 45 minutes to about 20.
- [manual-field-pages](manual-field-pages.md): Rewriting the manual's pages on the field programs.
- [manual-simulation-pages](manual-simulation-pages.md): Rewriting the README and the pages on simulation, and indexing this journal.
- [bug-status](bug-status.md): The state of every known bug.
- [leads-from-outside-tests](leads-from-outside-tests.md): Leads from the tests from outside at c8044460.
- [resume-test-counted-on-the-radio](resume-test-counted-on-the-radio.md): The test of a resumed run depended on the radio's draws.
- [deployment-on-real-disks](deployment-on-real-disks.md): The check of 2,400 sites on seven machines, through power losses; where its time goes, and what fails under more load.
- [final-check-at-full-size](final-check-at-full-size.md): The last check of 2,400 sites, after the last fix.
- [seeded-tests-of-returns](seeded-tests-of-returns.md): The seeded tests of returns on new seeds.
- [end-of-the-bug-round](end-of-the-bug-round.md): The end of the bug round: targets, costs and what remains.

## Bugs: Control law

- [cut-off-weir-never-drains](cut-off-weir-never-drains.md): Behind a dead controller, a movable weir never drained.
- [fallback-floods-streets](fallback-floods-streets.md) (partly replaced): The fallback flooded streets.
- [dry-weather-surges](dry-weather-surges.md) (partly open): Draining gates overflow in dry weather.
- [draining-under-loss-bursts](draining-under-loss-bursts.md) (open): A city does not drain under long loss bursts.
- [harm-behind-pinned-seeds](harm-behind-pinned-seeds.md) (partly open): Regression storms passed only by their seed, and hid a hunting gate and open gates that ignored their shares.
- [harm-in-two-small-cities](harm-in-two-small-cities.md): Two small cities spilled more, or stayed full for days.
- [limits-of-the-law-rerun](limits-of-the-law-rerun.md): The law's known issues that had no test.
- [overflow-of-pump-runs](overflow-of-pump-runs.md) (partly open): Control added to an overflow that pump runs cause every day.
- [demand-for-dead-volume](demand-for-dead-volume.md): A well took the whole offer for water that it never pumps.
- [throttled-beside-free-volume](throttled-beside-free-volume.md): A tank was throttled while the inlet was empty.
- [outfall-weight-kept-tanks-full](outfall-weight-kept-tanks-full.md): A heavy outfall weight kept the tanks upstream from draining.
- [off-line-tanks](off-line-tanks.md): Control added spill, overflow and flooding at off-line tanks, in four ways.
- [tank-behind-its-gate](tank-behind-its-gate.md) (open): A tank that fills through its gate is shut too early.
- [pumped-tank-stays-full](pumped-tank-stays-full.md): A pumped off-line tank is still full at the next storm.
- [pumps-in-dry-weather](pumps-in-dry-weather.md): Two kinds of pump made control harmful in dry weather.
- [pumps-out-of-starts](pumps-out-of-starts.md): A station used up its starts, and its float then made more.
- [wet-well-cycle-as-harm](wet-well-cycle-as-harm.md): A well stays between its pump's stop and start depths.
- [gates-with-unequal-strokes](gates-with-unequal-strokes.md): The faster of a site's two gates reversed 25 times an hour.
- [slow-gate-duty](slow-gate-duty.md): A slow gate exceeded its duty.
- [wear-across-a-reboot](wear-across-a-reboot.md): A reboot forgot a gate's wear.
- [wear-beside-a-locked-gate](wear-beside-a-locked-gate.md): A reboot forgot the wear of a site's second gate.
- [wear-of-a-stuck-gate](wear-of-a-stuck-gate.md): A reboot counted wear for commands that a stuck gate had ignored.
- [stop-replayed-as-a-reversal](stop-replayed-as-a-reversal.md): After a reboot, a gate's stops counted as reversals.
- [p4-under-faults](p4-under-faults.md) (partly replaced): P4 broke under random faults.
- [p4-at-a-boot-and-beside-an-order](p4-at-a-boot-and-beside-an-order.md): Rare failures of P4, among them a pump's excess that a reboot forgot.
- [wrong-gauges-break-p4](wrong-gauges-break-p4.md): A wrong gauge breaks P4.
- [gates-metered-as-the-first](gates-metered-as-the-first.md): Gates were metered by the wrong outlet, or too low.
- [small-gate-without-a-grant](small-gate-without-a-grant.md): A small gate stays open after its grant has ended.
- [pump-reserve-under-the-band](pump-reserve-under-the-band.md): A well's reserve overrode the governor.
- [river-above-a-crest](river-above-a-crest.md): P4 broke under a river above an overflow's crest.
- [surge-erased-excess](surge-erased-excess.md): A brief surge erased the governor's excess.
- [unproven-exemptions](unproven-exemptions.md) (partly replaced): Three releases that nothing backed.
- [unproven-inflow](unproven-inflow.md): The governor backed releases with inflow that was not there.
- [first-boot-on-stored-water](first-boot-on-stored-water.md): A first boot took stored water for a gauge's offset.
- [opening-in-a-rest-as-wear](opening-in-a-rest-as-wear.md): A gate's opening in a rest counted as wear at the wake.
- [restarts-keep-gate-shut](restarts-keep-gate-shut.md): A cut-off site that restarts every 4 minutes keeps its gate shut without limit.
- [loans-flood-a-long-shared-pipe](loans-flood-a-long-shared-pipe.md): Loans still flood a long shared pipe.
- [open-gate-before-a-storm](open-gate-before-a-storm.md): An open gate exceeds its share until a storm is declared.
- [wide-weirs-kept-tanks-full](wide-weirs-kept-tanks-full.md): Wide movable weirs kept their tanks from draining.
- [release-above-a-grant-in-a-polder](release-above-a-grant-in-a-polder.md): A site that was not full released more than its grant (open).

## Bugs: Rain permits and cloudbursts

- [dead-gauge-kept-a-permit](dead-gauge-kept-a-permit.md): Far from a dead gauge, a permit lasted up to four times too long.
- [dry-gauge-first-at-a-wake](dry-gauge-first-at-a-wake.md): A waking site logged `dry` in rain (FD5), or `expired`.
- [rain-counter-in-steps](rain-counter-in-steps.md): A rain counter that moved in steps revoked no permit.
- [slow-renewal-in-a-deep-sewer](slow-renewal-in-a-deep-sewer.md): On a long chain, sites rested in steady rain.
- [stopped-plc-vouched-for-rain](stopped-plc-vouched-for-rain.md): A stopped PLC without a control block vouched for light rain.
- [storage-trial-missed-storms](storage-trial-missed-storms.md) (partly replaced): The storage trial passed storage that floods streets.
- [storage-trial-too-lenient](storage-trial-too-lenient.md) (partly open): The storage trial was kinder than the law.
- [revocations-used-up-starts](revocations-used-up-starts.md): Short revocations used up a pump's starts.
- [rain-of-an-outage](rain-of-an-outage.md): The rain of a gauge's outage had the wrong interval.
- [branches-drained-with-the-pool](branches-drained-with-the-pool.md) (replaced): Branches that drained with a pool passed for a cloudburst.
- [drowned-gate-runoff](drowned-gate-runoff.md) (partly replaced): Noise across a drowned gate passed for a cloudburst.
- [late-closing-after-a-reserve](late-closing-after-a-reserve.md) (replaced): A gate closes late after a cloudburst reserve.
- [relief-flow-hid-a-cloudburst](relief-flow-hid-a-cloudburst.md) (replaced): A relief pipe hid a cloudburst.
- [steps-passed-for-a-cloudburst](steps-passed-for-a-cloudburst.md) (replaced): Two kinds of step passed for a cloudburst.
- [overflow-share-of-an-inlet](overflow-share-of-an-inlet.md) (replaced): Commissioning lent an overflow that does not exist.
- [safe-depths](safe-depths.md): Control flooded streets at the defaults.
- [no-permit-no-storage](no-permit-no-storage.md): Sites went on filling without a permit.
- [river-gate-stores-water](river-gate-stores-water.md): A site that shuts only a river gate had no trial and no permit.
- [end-of-a-rain-gauge](end-of-a-rain-gauge.md): Far from a dead gauge, a permit outlasts its 4 minutes.
- [clock-step-ends-revocation](clock-step-ends-revocation.md): A forward step of the wall clock ends a revocation.
- [partial-apply-renumbers-rain-zones](partial-apply-renumbers-rain-zones.md): After an incomplete `apply` that adds a rain gauge, a site is not revoked in a cloudburst.
- [fifth-branch-of-rain](fifth-branch-of-rain.md): The fifth branch of a site ignored its own gauge.
- [handover-in-light-rain](handover-in-light-rain.md): A handover in light rain flooded the street below a tank.
- [zone-shared-by-two-networks](zone-shared-by-two-networks.md): A gauge of another network was listed as covering a site.
- [stale-permit-after-a-gauge-restart](stale-permit-after-a-gauge-restart.md): A restart of the gauges gave a resting site a permit.

## Bugs: Commissioning

- [commissioning-misread-models](commissioning-misread-models.md): Commissioning misread four kinds of model.
- [gates-into-different-nodes](gates-into-different-nodes.md) (partly open): Gates into different nodes added river spill.
- [live-sites-above-shadow-stations](live-sites-above-shadow-stations.md): Live sites above shadow stations overflowed in dry weather.
- [outage-at-the-models-start](outage-at-the-models-start.md): An outage at the model's start lowered the shares permanently.
- [reach-smaller-than-a-pump-run](reach-smaller-than-a-pump-run.md): A reach that one pump fills in seconds.
- [scheduled-boost-passes-for-capacity](scheduled-boost-passes-for-capacity.md): Commissioning took a short scheduled boost for the network's capacity.
- [surge-into-a-siphon](surge-into-a-siphon.md): Two stations that start together flooded their manhole.

## Bugs: Leases, radio and links

- [silent-branch-behind-a-relay](silent-branch-behind-a-relay.md): A silent branch's flow was granted again behind a relay.
- [shared-pipes](shared-pipes.md): Branches were each granted the whole of a pipe.
- [age-of-own-sample](age-of-own-sample.md): A site without a valid sample went on sending its last figures as fresh.
- [pause-and-frame-age](pause-and-frame-age.md): A pause between two clock readings was missing from a frame's age.

## Bugs: Safety guard, sensors and PLCs

- [age-of-a-plc-scan](age-of-a-plc-scan.md): The deployment's check subtracted 1.5 s from each data age.
- [backwater-taken-for-drift](backwater-taken-for-drift.md): Backwater passed for a drifting gauge.
- [drift-across-reboots](drift-across-reboots.md): A reboot made a drifted sensor trusted again.
- [missing-block-as-a-delimiter](missing-block-as-a-delimiter.md): In shadow mode, a serial PLC without the control block gave no sample.
- [open-limits-of-a-site](open-limits-of-a-site.md): Bugs of a site that stay open.
- [overrides-kept-a-pump-off](overrides-kept-a-pump-off.md): Above the flood level, repeating "start the pump" kept it off.
- [plc-test-passed-faulty-programs](plc-test-passed-faulty-programs.md): `--test-plc` passed four faulty programs.
- [repaired-gauge](repaired-gauge.md) (partly open): A repaired gauge stays suspect.
- [restart-with-a-dead-feedback](restart-with-a-dead-feedback.md): A restart voided a pump's limits while its feedback was dead.
- [second-plc-test-skips-an-epoch](second-plc-test-skips-an-epoch.md): A second pass of `--test-plc` skips an epoch.
- [shut-gate-taken-for-drift](shut-gate-taken-for-drift.md): An override that shut a gate undid itself.
- [storm-run-passed-for-dry](storm-run-passed-for-dry.md): A pump station vouched for dry weather in a storm.
- [surge-raised-sensor-alarm](surge-raised-sensor-alarm.md): A true surge raised a sensor alarm.
- [sensor-verdicts-across-reboots](sensor-verdicts-across-reboots.md) (partly replaced): A reboot made a faulty sensor trusted again.
- [stuck-alarm-across-reboots](stuck-alarm-across-reboots.md): A reboot cleared a stuck actuator's alarm, and trusted a gauge's spikes.
- [false-stuck-alarms-after-a-boot](false-stuck-alarms-after-a-boot.md): Two false `stuck_actuator` alarms after a boot.
- [jam-under-own-logic](jam-under-own-logic.md): A jam under the PLC's own logic raised no alarm.
- [stuck-pump-under-lockout](stuck-pump-under-lockout.md): A lockout cleared the alarm of a pump that was stuck running.
- [handover-and-the-guard](handover-and-the-guard.md) (partly replaced): A handover cleared `stuck_actuator`, and broke P4 under an older PLC program.
- [late-command-above-the-limit](late-command-above-the-limit.md): A command held back 0.15 mm above the limit.
- [frozen-level](frozen-level.md): The watchdog started only after a frozen level had become suspect.
- [frozen-level-on-a-slow-link](frozen-level-on-a-slow-link.md): A slow link lengthened a dry run on a frozen level.
- [commands-on-a-frozen-level](commands-on-a-frozen-level.md): Commands on a frozen level prolonged a dry run.
- [lockout-prolonged-a-dry-run](lockout-prolonged-a-dry-run.md): A lockout prolonged another pump's dry run on a frozen level.
- [dry-run-without-a-guard](dry-run-without-a-guard.md) (replaced): A pump ran dry when its controller, disk or level sensor failed.
- [heartbeat-without-commands](heartbeat-without-commands.md): The heartbeat went on while every command expired.
- [heartbeat-without-decisions](heartbeat-without-decisions.md): The heartbeat went on while the guard saw no valid level.
- [orders-restart-the-watchdog](orders-restart-the-watchdog.md): Repeated overrides kept a blind site's pump running.
- [pump-without-starts](pump-without-starts.md): A pump that had used its starts stayed off above the flood level.
- [pump-feedback-offset](pump-feedback-offset.md): An offset in its speed feedback started a resting pump.
- [pump-limits-at-a-return](pump-limits-at-a-return.md) (partly replaced): Two mistakes in the pump limits at a return.
- [takeover-during-a-ramp](takeover-during-a-ramp.md): A takeover restarted a pump that had just stopped.
- [stop-in-the-tick-of-a-sample](stop-in-the-tick-of-a-sample.md): A takeover restarted a pump after 1 s of rest.
- [delayed-pump-start](delayed-pump-start.md) (replaced): A delayed pump start counted twice.
- [feedback-noise-as-starts](feedback-noise-as-starts.md) (replaced): Feedback noise counted as starts after a PLC restart.
- [new-starts-hid-lost-ones](new-starts-hid-lost-ones.md) (replaced): A PLC's new starts hid those that it had lost.
- [retained-starts-counted-twice](retained-starts-counted-twice.md) (replaced): A PLC's retained starts counted twice after its restart.
- [stale-counter-offset](stale-counter-offset.md) (replaced): A clock step after a new PLC expired the stored pump starts.
- [start-just-before-a-power-cut](start-just-before-a-power-cut.md) (replaced): A start just before a power cut was not counted.
- [starts-after-power-cut](starts-after-power-cut.md) (replaced): A PLC's power cycle reset a pump's start limit and rest.
- [return-to-own-operation](return-to-own-operation.md) (replaced): An actuator never returned to its own operation, and a lockout raised a false trip.
- [expired-write](expired-write.md): A command of 300 s ago was applied by a restarted PLC.
- [write-to-another-program](write-to-another-program.md): The controller wrote into another PLC program.
- [late-rtu-response](late-rtu-response.md): A late RTU response shifted a sample's readings.
- [rtu-marker-after-an-outage](rtu-marker-after-an-outage.md) (replaced): An outage switched the RTU marker off.
- [learned-gap](learned-gap.md): A burst of lost responses made every later command expire.
- [learned-gap-on-a-lossy-line](learned-gap-on-a-lossy-line.md): On a lossy serial line, the learned pause blocked every write.
- [silent-plc-blocks-radio](silent-plc-blocks-radio.md): A silent PLC held up the alarms behind its site.
- [plc-failure-after-a-pause](plc-failure-after-a-pause.md): A pause of the controller raised `plc_failure`.
- [actuator-short-of-target](actuator-short-of-target.md): A working actuator that missed its target kept its last setting.
- [boot-count-overflow](boot-count-overflow.md): One boot counter of 0xFFFFFFFF from the PLC disables the site permanently.
- [damped-zero-level](damped-zero-level.md): A level gauge that fails to 0 through its damping, or during a restart, is trusted for 300 s.
- [end-of-control](end-of-control.md): A change to shadow mode left a driven pump to the watchdog.
- [feedback-offset-voids-pump-limits](feedback-offset-voids-pump-limits.md): With the reference PLC program, a feedback of 0.003 at a stopped pump voids all pump limits.
- [frozen-downstream-level](frozen-downstream-level.md): A frozen downstream level is trusted, and opens the gate against a full sewer with no alarm.
- [invalid-actuator-readings](invalid-actuator-readings.md): One bad register disabled a whole site, and another was trusted.
- [pump-limits-and-feedback](pump-limits-and-feedback.md): A pump's limits did not hold while its feedback lagged.
- [rain-register-exception](rain-register-exception.md): A Modbus exception for the rain counter alone disables the site's control and lockouts.
- [refused-writes-raise-no-alarm](refused-writes-raise-no-alarm.md): A PLC that refuses writes raises no alarm at rest, while a lockout fails again and again.
- [release-within-rest](release-within-rest.md): A release started a handed-over pump within its minimum rest.
- [stalled-actuator-keeps-its-setting](stalled-actuator-keeps-its-setting.md): A working actuator that misses its target by 1.5% (gate) or 6% (pump) is left at its last setting.
- [takeover-during-ramp-down](takeover-during-ramp-down.md): A takeover restarts a pump 3 s after the PLC's own logic stopped it.
- [version-in-the-plc](version-in-the-plc.md): An old disk image drove with withdrawn limits.
- [old-disk-without-control-block](old-disk-without-control-block.md): An old disk image restores a withdrawn file at a site without a control block.
- [stamp-collision](stamp-collision.md): A controller drove another site's PLC whose stamp agreed in 11 bits.
- [override-with-invalid-feedback](override-with-invalid-feedback.md): An override of a pump with an invalid feedback was acknowledged, and never applied.
- [empty-well-cut-off-its-branches](empty-well-cut-off-its-branches.md): An empty wet well kept its branches off the mesh.
- [failed-plc-test-erases-the-version](failed-plc-test-erases-the-version.md): A failed `--test-plc` erased the version in the PLC.
- [first-sample-of-a-stopped-plc](first-sample-of-a-stopped-plc.md): The first sample from a stopped PLC counted as fresh.
- [override-passes-for-control](override-passes-for-control.md): An override passed for control after a restart or a wake.
- [plc-test-beside-a-shadow-controller](plc-test-beside-a-shadow-controller.md): `--test-plc` beside a shadow controller kept the site out of control for an hour.

## Bugs: Orders

- [cut-off-page-showed-released-lockout](cut-off-page-showed-released-lockout.md): A page whose historian was cut off showed a released lockout as in force.
- [delayed-release](delayed-release.md): A delayed release ended a later lockout.
- [lockout-pending-behind-a-failed-disk](lockout-pending-behind-a-failed-disk.md): A lockout latched behind a relay with a failed disk, and stayed `pending`.
- [lockout-returned-after-its-release](lockout-returned-after-its-release.md): A dead gateway returned a lockout after its release.
- [order-dialog-hid-its-result](order-dialog-hid-its-result.md): The page hid the order form, or misreported an order that was not stored.
- [orders-that-no-record-decides](orders-that-no-record-decides.md): Bugs of orders that stay open.
- [overtaken-orders](overtaken-orders.md): A delayed order replaced a later one.
- [duplicate-lockouts](duplicate-lockouts.md): Two crews filled the four lockouts.
- [starved-orders](starved-orders.md): Other operators and dead sites blocked orders.
- [refused-override](refused-override.md): A refused override took effect.
- [expired-override](expired-override.md): An expired override ended others, or took effect.
- [url-list-waited-at-cut-off-watch](url-list-waited-at-cut-off-watch.md): A list of URLs spent all of `--wait-s` at a `watch` that was cut off.
- [waiting-order-not-logged](waiting-order-not-logged.md): `watch` did not log an order that was waiting when it stopped.
- [watch-repeated-an-interrupted-order](watch-repeated-an-interrupted-order.md): `watch` went on sending an order whose command had been interrupted.
- [withdrawn-override](withdrawn-override.md): The release of a pending override ended an earlier one.
- [missing-order-copies](missing-order-copies.md): Answers ignored the copies on missing gateways.
- [gateway-never-asked](gateway-never-asked.md): The historian stopped waiting for gateways that it had never asked.
- [override-before-the-copies](override-before-the-copies.md) (partly replaced): Wrong answers just after the historian lost its disk.
- [stale-copy-sequence](stale-copy-sequence.md): A second disk loss reordered orders.
- [revived-orders](revived-orders.md): Released orders returned from old copies and logs.
- [revived-orders-after-restart](revived-orders-after-restart.md): A released lockout returned from a backup or a restart.
- [restore-without-a-release](restore-without-a-release.md): A restore latched a released lockout again.
- [resend-delays-lockout](resend-delays-lockout.md): After a restore, a lockout took 41 minutes to be acknowledged.
- [lockout-on-a-slow-disk](lockout-on-a-slow-disk.md): A site with a slow disk could not latch a lockout.
- [lockouts-despite-a-bad-sector](lockouts-despite-a-bad-sector.md): A bad sector blocked every lockout, or silenced a site.
- [failed-read-at-a-boot](failed-read-at-a-boot.md): One failed read at a boot latched a released lockout.
- [unreadable-lockout-forgotten](unreadable-lockout-forgotten.md) (replaced): A passing read error made a site forget a lockout.
- [moved-actuator-loses-its-lockout](moved-actuator-loses-its-lockout.md): An actuator that passed to another site lost its lockout.
- [order-name-validation](order-name-validation.md): Names were compared in part.
- [override-answers](override-answers.md): Six wrong answers about overrides, and why `unknown` replaced some of `expired`.
- [override-beside-a-lockout](override-beside-a-lockout.md): A lockout slowed the statuses of an override at its site.
- [override-beside-spiking-gauge](override-beside-spiking-gauge.md): An effective override showed as without effect beside a gauge with spikes.
- [override-obstacle-from-an-old-log](override-obstacle-from-an-old-log.md): An override showed as in force while the flood level held its gate open.
- [replaced-override-listed-in-force](replaced-override-listed-in-force.md): A replaced override was listed as in force.
- [released-lockout-shown-as-pending](released-lockout-shown-as-pending.md): A released lockout showed as pending after a restart on an old disk.
- [unreported-latch](unreported-latch.md): Orders showed as in force without evidence.
- [override-cycled-a-gate](override-cycled-a-gate.md): An override cycled a gate at the flood level.
- [resume-delay-after-a-boot](resume-delay-after-a-boot.md): A reboot ended the wait of a suspended override.
- [override-restarted-a-dry-pump](override-restarted-a-dry-pump.md): An override restarted a pump at its dry-run depth.
- [orders-under-wrong-clocks](orders-under-wrong-clocks.md) (replaced): Three wrong clocks changed orders.
- [open-order-issues](open-order-issues.md): Six bugs of orders that version 1 of the control block could not fix.
- [order-fixes-retested](order-fixes-retested.md) (replaced): Eight more faults of latches and overrides, three of them caused by earlier fixes.
- [latch-and-lost-disk](latch-and-lost-disk.md) (replaced): An override resumed after a latch, at a controller that had lost its disk.
- [latch-lost-while-down](latch-lost-while-down.md) (replaced): A replaced PLC stayed free under a lockout.
- [override-ended-by-counter](override-ended-by-counter.md) (replaced): Three ways in which the PLC's counter ended an override.
- [override-length](override-length.md) (replaced): Restarts, upgrades and slow commits changed an override.
- [override-lost-to-an-old-lockout](override-lost-to-an-old-lockout.md) (replaced): A restored lockout ended an override for good.
- [overrides-that-gained-time](overrides-that-gained-time.md) (replaced): Overrides gained time from a discontinuous counter.
- [restart-in-the-period-of-an-order](restart-in-the-period-of-an-order.md) (replaced): A quick restart erased an override.
- [second-power-cut](second-power-cut.md) (replaced): A second power cut ended an override.
- [short-latch-and-override](short-latch-and-override.md) (replaced): An override acted after a site's latch was cleared.
- [site-latch-end-times](site-latch-end-times.md) (replaced): A site's latch was listed with wrong end times.
- [site-latch-identity](site-latch-identity.md) (replaced): An old release cleared a latch that was set at the site.
- [slow-clock-and-latch](slow-clock-and-latch.md) (replaced): A slow site clock kept an outranked override.
- [cut-off-historian-refused-lockouts](cut-off-historian-refused-lockouts.md): A cut-off historian refused the lockout of a free actuator.
- [fast-peer-answers-unknown](fast-peer-answers-unknown.md): A peer whose clock is ahead answers `unknown`, "no longer sent", and the override then starts.
- [latch-and-release-without-end](latch-and-release-without-end.md): Two historians latched and released one lockout without end.
- [local-latch-beside-four-lockouts](local-latch-beside-four-lockouts.md): Beside four lockouts, the local latch was listed as ended.
- [lockout-at-another-plc](lockout-at-another-plc.md): Another site's PLC acknowledged a lockout.
- [lockout-at-another-sites-plc](lockout-at-another-sites-plc.md): A lockout is `acknowledged` by another site's PLC, although the test stamp shows the mismatch.
- [lockout-burst-exhausted-watch](lockout-burst-exhausted-watch.md): A burst of lockouts exhausted `watch`.
- [override-queued-in-watch](override-queued-in-watch.md): An override that had timed out replaced a later one.
- [peer-override-called-unknown](peer-override-called-unknown.md): An override was answered `unknown`, and moved its gate later.
- [proxy-refused-releases](proxy-refused-releases.md): Behind a balancing proxy, every release by name was refused.
- [queued-override](queued-override.md): An override whose request timed out replaces a later, acknowledged override.
- [refusal-blamed-a-restart](refusal-blamed-a-restart.md): Beside a cut-off historian, every refusal exited 1.
- [release-at-its-prompt](release-at-its-prompt.md): A release at its password prompt ended a later lockout.
- [release-at-password-prompt](release-at-password-prompt.md): A release that waits at its password prompt ends a later lockout.
- [release-behind-balancing-proxy](release-behind-balancing-proxy.md): Behind a balancing proxy, every release by name is refused.
- [release-missed-an-override](release-missed-an-override.md): A release was `acknowledged`, and its author's override stayed.
- [release-of-a-withdrawn-override](release-of-a-withdrawn-override.md): The release of a withdrawn override was refused.
- [released-lockout-latched-again](released-lockout-latched-again.md): A returning historian latched a released lockout again.
- [replaced-override-took-effect](replaced-override-took-effect.md): An override that a later one had replaced took effect.
- [running-override-listed-as-ended](running-override-listed-as-ended.md): A running override was listed as ended by one that nobody sent.
- [silent-first-address](silent-first-address.md): A silent first address blocked `stormmesh lockout URL`.
- [superseded-lockout-latched](superseded-lockout-latched.md): A `superseded` lockout latched.
- [url-list-skips-no-failed-watch](url-list-skips-no-failed-watch.md): `stormmesh lockout URL1,URL2` never tries the second URL while the first `watch` answers.
- [url-list-stopped-at-a-failed-watch](url-list-stopped-at-a-failed-watch.md): A list of URLs stopped at a `watch` that reached no historian.
- [viewers-blocked-a-lockout](viewers-blocked-a-lockout.md): Viewers of a frozen store blocked `stormmesh lockout URL`.
- [unknown-override-starts-later](unknown-override-starts-later.md): An override that is listed as `unknown` starts later.
- [first-override-refused-after-a-pause](first-override-refused-after-a-pause.md): A pause of its controller made a site refuse an actuator's first override as locked out.
- [unconfirmed-lockout-refused](unconfirmed-lockout-refused.md): `watch` refused lockouts while its accounts were unconfirmed.
- [url-list-stopped-at-an-unconfirmed-watch](url-list-stopped-at-an-unconfirmed-watch.md): A list of URLs ended at a `watch` that reached no historian.
- [bursts-of-lockouts-in-a-partition](bursts-of-lockouts-in-a-partition.md): Three lockouts and a release within seconds can leave one latched.
- [lost-store-blocked-orders](lost-store-blocked-orders.md): After the loss of an old store, orders stopped for hours.
- [outage-blocked-lockouts](outage-blocked-lockouts.md): After an outage in a storm, no lockout was confirmed for 10 to 20 minutes.
- [replaced-override-called-unknown](replaced-override-called-unknown.md): The command of a replaced override ended with `unknown`, and the override then started.
- [reused-account-name](reused-account-name.md): A new account could release the lockouts of a removed one with its name.
- [backlog-of-refusals](backlog-of-refusals.md): An order stayed `pending` for half an hour, and a refused override could act.
- [failover-repeated-an-override](failover-repeated-an-override.md): A command's failover repeated an override, waited too long, or did not happen.
- [peer-override-listed-as-ended](peer-override-listed-as-ended.md): A historian whose clock is ahead listed its peer's running override as ended.
- [proxy-error-on-the-page](proxy-error-on-the-page.md): The page showed a proxy's error as HTML, with no warning that the order may act.
- [url-list-stopped-at-a-refused-login](url-list-stopped-at-a-refused-login.md): A list of URLs ended at a `watch` that had missed the account.
- [resumed-historian-took-an-old-report](resumed-historian-took-an-old-report.md): A resumed historian took an old report for an answer.

## Bugs: Site log and its delivery

- [acknowledge-after-replication](acknowledge-after-replication.md): Two disk losses minutes apart destroyed acknowledged records.
- [clock-beyond-the-records](clock-beyond-the-records.md): A site whose clock was 72 years ahead lost every status.
- [losses-without-a-copy](losses-without-a-copy.md): Losses for which no copy exists.
- [record-given-up-after-an-hour](record-given-up-after-an-hour.md): A record that was unreadable for an hour never arrived.
- [records-keep-their-sites-date](records-keep-their-sites-date.md): The views had only a site's own date.
- [replica-copies-too-few](replica-copies-too-few.md): Two more ways for two disk losses to destroy acknowledged records.
- [replica-writes-in-the-site-loop](replica-writes-in-the-site-loop.md): A gateway with a slow disk stopped controlling while its replica was rewritten.
- [epoch-used-twice](epoch-used-twice.md) (partly replaced): An epoch was used twice.
- [lost-first-epoch-answer](lost-first-epoch-answer.md) (partly replaced): A lost datagram cost a new site its first epoch.
- [boot-without-samples](boot-without-samples.md): A site that booted without samples relayed nothing.
- [alarms-in-a-log-failure](alarms-in-a-log-failure.md): A site with a failed disk raised no further alarm.
- [failed-relay-disk](failed-relay-disk.md): A relay with a failed disk blocked its branch, with no alarm.
- [relay-corrupts-items](relay-corrupts-items.md): Logs waited behind a relay that confirmed items and corrupted them.
- [gateway-without-backhaul](gateway-without-backhaul.md): Logs stalled behind a gateway whose backhaul was down.
- [log-of-another-deployment](log-of-another-deployment.md): A new deployment took in a rehearsal's log.
- [ring-hole-hides-records](ring-hole-hides-records.md): Two zeroed pages hid all later records.
- [unmarked-losses](unmarked-losses.md): Two losses had no mark.
- [final-with-one-replica](final-with-one-replica.md): A record was final with one replica, on its own site's disk.
- [order-copies-filled-a-ring](order-copies-filled-a-ring.md): Copies of orders filled a gateway's ring.
- [pause-raised-the-upload-timeout](pause-raised-the-upload-timeout.md): One pause raised a site's upload timeout to 500 s.
- [read-error-at-boot](read-error-at-boot.md): A read error of 3 minutes at a boot turns intact, synced records into a permanent gap.
- [rebooting-gateway](rebooting-gateway.md): One rebooting gateway stalled every log.
- [records-hidden-by-a-boot](records-hidden-by-a-boot.md): A read error at a boot made intact records a permanent gap.
- [ring-replay-delays-boot](ring-replay-delays-boot.md): Without its first record, a boot reads the whole ring once for each gate, so an outage of 48 s trips the site.
- [unwritable-page](unwritable-page.md): A page that fails only writes stopped a site's log.
- [unwritable-ring-page](unwritable-ring-page.md): One page of the ring that fails writes stops the site's log, control and lockouts permanently.
- [replica-replies-to-two-historians](replica-replies-to-two-historians.md): A gateway sent the first historian every other historian's replica blocks.

## Bugs: Historian, backup and restore

- [damaged-period-index](damaged-period-index.md): A flipped bit in PostgreSQL's index of periods hid records from a report.
- [late-and-future-levels](late-and-future-levels.md): The copy between historians missed late levels, and those of a wrong clock.
- [level-copy-under-loss](level-copy-under-loss.md): An empty replacement never finished copying levels under packet loss.
- [move-past-an-unreadable-page](move-past-an-unreadable-page.md): One unreadable PostgreSQL page made a move copy nothing.
- [pass-over-levels-never-ended](pass-over-levels-never-ended.md): A historian stayed `catching_up` with no site lacking.
- [restart-marks-levels-unverified](restart-marks-levels-unverified.md): A plain restart marked levels as unverified.
- [restore-redates-a-drifted-boot](restore-redates-a-drifted-boot.md): `restore` replaced the backup's clock leads.
- [row-checksums](row-checksums.md): A flipped bit in a total, a level, an order or an alarm action went unnoticed.
- [damaged-index-and-id](damaged-index-and-id.md): One flipped bit in an index or in the deployment's id stopped the historian.
- [damaged-status-block](damaged-status-block.md): One flipped bit stopped the historian for good.
- [unrepairable-index](unrepairable-index.md): One flipped bit kept the store closed.
- [failed-read-of-the-store](failed-read-of-the-store.md): One failed read set an intact store aside.
- [failed-read-of-the-wal](failed-read-of-the-wal.md): A failed read of the -wal file set an intact store aside.
- [foreign-wal](foreign-wal.md): SQLite applied an old `-wal` to a copied store.
- [torn-marker-page](torn-marker-page.md): A torn page made the historian discard its own log.
- [reader-blocks-the-start](reader-blocks-the-start.md): A query blocked the historian's start.
- [readers-on-a-standby](readers-on-a-standby.md): Readers used a standby that lagged.
- [migration-on-a-promoted-server](migration-on-a-promoted-server.md): The upgrade hung on a promoted PostgreSQL server.
- [backup-during-a-restore](backup-during-a-restore.md): A backup during a PostgreSQL restore was empty.
- [backup-of-an-abandoned-store](backup-of-an-abandoned-store.md): `backup` saved the store that the historian had left.
- [backups-on-a-failing-disk](backups-on-a-failing-disk.md): On a full or failing disk, backup and restore installed a broken file.
- [failed-restore-into-postgresql](failed-restore-into-postgresql.md): A failed `restore --store` initialised the database.
- [history-beside-the-records](history-beside-the-records.md): Backup and restore knew only the records.
- [restore-and-damaged-records](restore-and-damaged-records.md): `restore` turned a repairable record into a lasting gap.
- [restore-around-damaged-pages](restore-around-damaged-pages.md): One bad page made `restore` drop the whole store.
- [salvage-without-a-schema](salvage-without-a-schema.md): A damaged schema or interior page cost a restore every row below it.
- [salvage-trusted-the-cell-count](salvage-trusted-the-cell-count.md): `restore` omitted rows with no warning.
- [rows-lost-beside-a-restore](rows-lost-beside-a-restore.md): Levels and alarm actions were lost around a restore.
- [store-identity](store-identity.md): `restore` took another deployment's backup.
- [relative-store-path](relative-store-path.md): With a relative `store`, the commands used a file that the historian did not.
- [stores-behind-links](stores-behind-links.md): A restore of a store behind a symbolic link lost its records.
- [stores-from-before-an-upgrade](stores-from-before-an-upgrade.md): Two tools mishandled a store from before an upgrade.
- [store-move-loses-levels](store-move-loses-levels.md): A move to another store lost levels, or was refused.
- [late-old-store](late-old-store.md): A move gave up the old store after one attempt.
- [move-from-postgresql](move-from-postgresql.md): A move from PostgreSQL never completed.
- [incomplete-move-without-an-alarm](incomplete-move-without-an-alarm.md): An incomplete move raised no alarm.
- [levels-after-a-clock-step](levels-after-a-clock-step.md): Levels were dropped after a site's clock was set back.
- [levels-of-a-suspect-sensor](levels-of-a-suspect-sensor.md): A failed sensor's level was stored as 0.
- [rejected-level-stored-as-a-depth](rejected-level-stored-as-a-depth.md): A rejected level reading was stored as a depth.
- [complete-by-timeout](complete-by-timeout.md): A historian called itself complete when a source fell silent.
- [export-overwrote-the-last-period](export-overwrote-the-last-period.md): Each monthly `export` overwrote the last.
- [fast-clock-selects-cut-off-store](fast-clock-selects-cut-off-store.md): A clock that is 10 s ahead makes every reader prefer a cut-off historian.
- [frozen-volumes-in-every-store](frozen-volumes-in-every-store.md): Two historians gave different returns for one period.
- [one-list-of-tables](one-list-of-tables.md): A restore dropped the clock steps, and restored levels never reached a peer.
- [removed-historian](removed-historian.md): `apply` removed the only historian with the history.
- [selector-keeps-store-without-district](selector-keeps-store-without-district.md): Every reader keeps the store of a historian that has lost one gateway, so that district's spill never pages.
- [slow-postgres-statement](slow-postgres-statement.md): A slow PostgreSQL server was taken for a frozen one.
- [store-choice](store-choice.md): Readers kept the store of a historian that missed a spill.
- [removal-after-a-partition](removal-after-a-partition.md): `apply` removes a historian whose history the other missed in a partition.
- [offline-removal-of-the-newer-store](offline-removal-of-the-newer-store.md): `apply --offline` removes a historian although the kept store is older.
- [removal-loses-levels](removal-loses-levels.md): `apply` removes a stopped historian that has the only levels of the other's downtime.
- [restore-at-an-upgrade-revises-volumes](restore-at-an-upgrade-revises-volumes.md): `restore` over a store from before schema 8 revises booked volumes.
- [frozen-postgres-backend](frozen-postgres-backend.md): A frozen PostgreSQL backend was awaited without a limit.
- [mass-boot-syncs](mass-boot-syncs.md): A city's boot stopped the historian for a sync at each site.
- [period-index-in-postgres](period-index-in-postgres.md): On PostgreSQL, the report of a period read the whole store.
- [watch-prefers-cut-off-store](watch-prefers-cut-off-store.md): `watch` preferred a store that hears no site to one that is catching up.
- [wrong-historian-clock-spreads](wrong-historian-clock-spreads.md): One historian's wrong clock spread to every store and report.
- [failover-hid-a-store](failover-hid-a-store.md): After a failover, `backup`, `export` and `report` missed a PostgreSQL store.
- [full-disk-error-named-the-source](full-disk-error-named-the-source.md): With a full destination, `backup` and `restore` blamed the source.
- [interrupted-backup-left-its-copy](interrupted-backup-left-its-copy.md): Each interrupted `backup` or `restore` left a copy of the store.

## Bugs: Meters and spill records

- [complete-before-its-end](complete-before-its-end.md): A return was complete before a reading had confirmed its end.
- [long-pause-prolonged-a-spill](long-pause-prolonged-a-spill.md): A pause of days just after a spill reported days of spill.
- [meter-against-the-level](meter-against-the-level.md): A plausible wrong value in dry weather was booked as a spill.
- [meter-alarm-repeated](meter-alarm-repeated.md): Correcting a clock repeated a meter_fault.
- [meter-alarm-vanished](meter-alarm-vanished.md): A meter fault left the alarm list unacknowledged.
- [meter-ambiguous-match](meter-ambiguous-match.md): A new meter took a moved meter's identity.
- [meter-edited-at-the-site](meter-edited-at-the-site.md) (replaced): An edit at the site was booked as a spill.
- [meter-false-final-reading](meter-false-final-reading.md): A removed site logged a reading of 0 for a meter that had moved.
- [meter-first-reading](meter-first-reading.md) (replaced): A wrong offset was booked at a first reading, and across an upgrade.
- [meter-hidden-wrap](meter-hidden-wrap.md): A short outage lost one range of a small meter.
- [meter-moved](meter-moved.md) (partly replaced): A meter that moved to another site was booked twice.
- [meter-moved-after-fault](meter-moved-after-fault.md) (partly replaced): A move or a new name still doubled a meter.
- [meter-moved-under-a-wrong-clock](meter-moved-under-a-wrong-clock.md) (replaced): A move under a wrong clock doubled a spill.
- [meter-no-value](meter-no-value.md): A "no value" reading was booked as a spill.
- [meter-offset-rounding](meter-offset-rounding.md): The rounding of an offset was a counted spill.
- [meter-overlapping-faults](meter-overlapping-faults.md) (replaced): Overlapping meter faults booked or lost water.
- [meter-plc-address](meter-plc-address.md): Correcting a PLC's address booked water.
- [meter-read-by-two-sites](meter-read-by-two-sites.md) (replaced): An incomplete move of a meter gave wrong figures.
- [meter-restart-after-reset](meter-restart-after-reset.md) (replaced): A restart in a spill lost what an earlier reset had taken off.
- [meter-return-booked](meter-return-booked.md) (replaced): The end of a wrong value was booked, or left it booked.
- [meter-rise-in-an-outage](meter-rise-in-an-outage.md) (replaced): Wrong values across an outage were booked.
- [meter-seventeenth](meter-seventeenth.md): A site's 17th meter was taken for an ideal one.
- [meter-slow-refresh-at-boot](meter-slow-refresh-at-boot.md): A restart around a slow meter's update lost its water.
- [meter-small-max-flow](meter-small-max-flow.md): A `max_flow_m3s` under 1 was ignored across a boot.
- [meter-spike](meter-spike.md) (replaced): A wrong value within a spill stayed booked, and a true last count was retracted.
- [meter-stall-restarted](meter-stall-restarted.md): Single bad samples hid a dead meter.
- [meter-stall-timing](meter-stall-timing.md): The check for a dead meter ended too soon and began too soon.
- [meter-stalled](meter-stalled.md): A meter that stood still read as no spill.
- [meter-step-retracted](meter-step-retracted.md) (replaced): A wrong value stayed booked after the meter took it back.
- [meter-suspect-after-upgrade](meter-suspect-after-upgrade.md) (replaced): An upgrade forgot that a meter had failed.
- [meter-varying-wrong-value](meter-varying-wrong-value.md): A failed meter read as no spill.
- [meter-without-numbers](meter-without-numbers.md): A meter that gave no number read as no spill.
- [meter-wrap-onto-zero](meter-wrap-onto-zero.md) (replaced): A true wrap onto 0 was retracted.
- [meter-wrong-crest](meter-wrong-crest.md): A wrong crest made a healthy meter's water unknown.
- [metrics-retraction](metrics-retraction.md): A retraction made a counter fall.
- [open-limits-of-returns](open-limits-of-returns.md): Open bugs of returns and alarms, and why they stay.
- [power-cut-reads-as-no-spill](power-cut-reads-as-no-spill.md): A short power cut of a whole site read as no spill.
- [renamed-outfall-in-returns](renamed-outfall-in-returns.md): A renamed outfall stayed in every later return.
- [renamed-outfall](renamed-outfall.md): Renaming an outfall gave wrong volumes.
- [rename-in-letter-case](rename-in-letter-case.md): An outfall that was renamed in letter case had two totals.
- [reclassified-overflow](reclassified-overflow.md): A node that `apply` made an overflow kept its old class.
- [total-exact-in-a-log-failure](total-exact-in-a-log-failure.md): A site that could not log showed a total of 0 as exact.
- [unmapped-meter](unmapped-meter.md): A meter that nobody read showed as no spill.
- [spill-count-mismatch](spill-count-mismatch.md): `spills.csv` and `annual.csv` counted different spills.
- [spill-refused-reading](spill-refused-reading.md): A flood that ended during a log failure was never logged.
- [spill-silence](spill-silence.md): Silence read as no spill in a deployment.
- [spill-slow-meter](spill-slow-meter.md): A slow meter gave wrong durations and counts.
- [spill-split-before-the-first-stop](spill-split-before-the-first-stop.md): Restarts split a slow meter's first spill.
- [spill-start-after-a-wrong-value](spill-start-after-a-wrong-value.md): A spill after a wrong value started too early.
- [marks-without-a-cause](marks-without-a-cause.md): A level's debouncing counted samples, and so marked intervals after a spill had ended.
- [added-site-has-no-crest](added-site-has-no-crest.md): A site that `apply` adds or renames at an unmetered overflow never detects a spill.
- [boot-clock-leads](boot-clock-leads.md): A wrong clock moved a spill out of every return.
- [future-rain-record](future-rain-record.md): One rain record with a future date makes later wet-weather spills dry-weather spills.
- [rain-blips](rain-blips.md): A rain counter's blip was booked as rain.
- [returning-site-total](returning-site-total.md): A returning site's total reads as exact before its outage's volume has arrived.
- [revoked-gauge-stays-in-returns](revoked-gauge-stays-in-returns.md): A gauge site that was revoked and then removed lowers the rain of every later return.
- [revoked-site-keeps-moved-meter](revoked-site-keeps-moved-meter.md): An outfall whose meter has moved away from a revoked site stays with that site.
- [slow-site-clock-blanks-outfall](slow-site-clock-blanks-outfall.md): A site whose date is over 30 minutes behind has an unknown outfall for good.
- [spill-witnesses](spill-witnesses.md): No evidence read as no spill.
- [undated-water](undated-water.md): An outage counted as discharge.
- [restart-hides-a-plc-stop](restart-hides-a-plc-stop.md): A PLC's STOP that ends with a restart reads as "no spill, complete".
- [delayed-response-read-as-a-stop](delayed-response-read-as-a-stop.md): A Modbus response that came a minute late made an interval unknown.
- [weather-of-merged-spills](weather-of-merged-spills.md): The return dropped a dry-weather spill that spills.csv listed.
- [false-lead-of-an-ended-boot](false-lead-of-an-ended-boot.md): A historian's wrong clock moved a spill for good.
- [clock-lead-lacked-transit](clock-lead-lacked-transit.md): A clock's measured lead was too low by the transit of its statuses.
- [block-opened-by-an-unobserved-spill](block-opened-by-an-unobserved-spill.md): A 12/24 block that an unobserved spill opened counts a period late.
- [ended-spill-read-as-spilling](ended-spill-read-as-spilling.md): A spill that ended in a PLC's outage read as spilling after it.
- [isolated-samples-read-as-missing-level](isolated-samples-read-as-missing-level.md): Isolated samples of a PLC made a dry outfall unknown.
- [long-uptime-hides-a-power-cut](long-uptime-hides-a-power-cut.md): A power cut of a PLC with a long uptime read as no spill.
- [readings-of-another-sites-plc](readings-of-another-sites-plc.md): A site booked the meters of another site's PLC.
- [two-coverages-in-one-report](two-coverages-in-one-report.md): One report had two coverages for an outfall.

## Bugs: Deployment

- [access-limits-without-a-fix](access-limits-without-a-fix.md): The remaining limits of logins and keys.
- [apply-accepts-harmful-changes](apply-accepts-harmful-changes.md): `apply` took three changes that lost records or stopped a branch.
- [refused-configuration-kept](refused-configuration-kept.md): A refused configuration replaced the controller's file.
- [reload-lowered-the-version](reload-lowered-the-version.md): SIGHUP with an old file lowered the version in the PLC.
- [reverted-apply-stops-historian](reverted-apply-stops-historian.md): A reverted `apply` stopped the historian for good.
- [unapplied-scenario](unapplied-scenario.md): `watch` showed a scenario that was never applied.
- [old-copy-undoes-revocation](old-copy-undoes-revocation.md): `apply` from an old copy undid a revocation.
- [old-copy-undoes-reinstatement](old-copy-undoes-reinstatement.md): An old copy of the directory revoked a reinstated site again.
- [keys-during-an-upgrade](keys-during-an-upgrade.md): `revoke` and `rotate-keys` failed at controllers of release 262807e.
- [rotation-discards-items](rotation-discards-items.md): A rotation of the keys discarded records on their way.
- [rotation-stall](rotation-stall.md): `rotate-keys` timed out although the historian had every record.
- [gateway-role-moves](gateway-role-moves.md): A move of the gateway role lost records, and could cut off the city.
- [removal-loses-end-of-log](removal-loses-end-of-log.md): Removing a site lost the end of its log.
- [removal-meets-other-changes](removal-meets-other-changes.md): A removal hung or lost its log when combined with other changes.
- [removed-site-reboots](removed-site-reboots.md): A removed site that rebooted logged records that never arrived.
- [readded-site-shown-as-retired](readded-site-shown-as-retired.md): A site that was added again counted as retired.
- [ring-does-not-grow](ring-does-not-grow.md): A site that gained a gate kept the ring of a sensor.
- [spool-does-not-grow](spool-does-not-grow.md): A gateway kept its first spool, however its branch grew.
- [released-formats-changed-in-place](released-formats-changed-in-place.md): Two released formats were changed in place.
- [missed-revocation](missed-revocation.md): A historian that missed `revoke` took the revoked gateway's records.
- [reinstate-without-row](reinstate-without-row.md): `apply --reinstate` of a site without a row prints "Done.", and then blocks `rotate-keys` and `apply`.
- [rotation-cut-off-the-installed-watch](rotation-cut-off-the-installed-watch.md): `rotate-keys` cut off the installed `watch`.
- [unsynced-deployment-files](unsynced-deployment-files.md): `apply`, `revoke` and `rotate-keys` left files unsynced.
- [upgrade-order-for-overlapping-readings](upgrade-order-for-overlapping-readings.md): The upgrade stopped at a reading that overlaps the control block.
- [watch-service-restarts](watch-service-restarts.md): The `watch` service stopped for good, and missed a renewed certificate.
- [healed-historian-takes-revoked-records](healed-historian-takes-revoked-records.md): A historian that was cut off during `revoke` takes the revoked gateway's records.
- [unwritable-historian-location](unwritable-historian-location.md): A `watch` that could not write `historian.location` exchanged no accounts.
- [removal-during-an-outage](removal-during-an-outage.md): An account that was removed while the historian was down kept its access.
- [withdrawn-file-of-the-directory](withdrawn-file-of-the-directory.md): `apply` could not return a site with a withdrawn file to control.
- [apply-exits-before-a-site-follows](apply-exits-before-a-site-follows.md): `apply` exited 0 before a site followed its file.
- [old-copy-needed-no-login](old-copy-needed-no-login.md): A copy from before the first account served the dashboard with no login.

## Bugs: Control room, statuses and alarms

- [alarms-after-a-step-of-the-historian](alarms-after-a-step-of-the-historian.md): An ended alarm returned after the historian's clock was set back.
- [alerts-held-while-catching-up](alerts-held-while-catching-up.md): No alert ended while the historian was catching up.
- [births-outlast-the-keep-alive](births-outlast-the-keep-alive.md): Over a slow link the bridge reconnected without end.
- [frozen-store-left-scada-good](frozen-store-left-scada-good.md): A frozen PostgreSQL server left SCADA good for 35 s.
- [historian-down-had-no-name](historian-down-had-no-name.md): `historian_down` did not name the historian.
- [old-rain-in-the-last-hour](old-rain-in-the-last-hour.md): After a clock was set back, old rain was the last hour's.
- [replica-alarm-after-an-outage](replica-alarm-after-an-outage.md): A healed backhaul paged `replica_failed` at every gateway.
- [returning-relay-revived-a-dead-site](returning-relay-revived-a-dead-site.md): A dead site was `reporting` when its relay returned.
- [spill-in-an-outage-never-paged](spill-in-an-outage-never-paged.md): A spill that began and ended in an outage never paged.
- [watch-with-a-failed-historian](watch-with-a-failed-historian.md): A frozen database stopped the page, and a released lockout stayed in force on it.
- [unknown-on-the-dashboard](unknown-on-the-dashboard.md): The dashboard showed what it did not know as nothing.
- [readings-shown-as-current](readings-shown-as-current.md): Readings that were unknown showed as current.
- [dashboard-liveness](dashboard-liveness.md): The dashboard judged the historian by its own wall clock.
- [dashboard-appended-totaliser](dashboard-appended-totaliser.md): Correcting a meter disabled a running dashboard.
- [dashboard-old-heading](dashboard-old-heading.md): The dashboard kept the name of a replaced run.
- [dashboard-store-connection](dashboard-store-connection.md): The dashboard stayed on a moved store, and crawled after a failover.
- [alarms-lost-in-outages](alarms-lost-in-outages.md): Alarms were missing, late or misdated after an outage.
- [late-acknowledgement](late-acknowledgement.md): A late acknowledgement undid a newer one.
- [crash-in-slow-mode](crash-in-slow-mode.md) (partly replaced): A crash in dry weather raised no alarm for half an hour.
- [cut-off-after-a-detour](cut-off-after-a-detour.md): A reachable site showed as cut off when a gateway's detour ended.
- [false-down-after-relay-return](false-down-after-relay-return.md): Working controllers showed as down after a relay returned.
- [late-status-missed-more-periods](late-status-missed-more-periods.md): A status that was late once could be late by over five minutes.
- [status-dates-before-known-times](status-dates-before-known-times.md): Statuses and outages were dated before times that they must follow.
- [status-order-across-clocks](status-order-across-clocks.md): A wrong clock froze a site on the dashboard, or hid its crash.
- [removed-site-shown-as-reporting](removed-site-shown-as-reporting.md): A removed site showed as reporting for good.
- [open-display-errors](open-display-errors.md): A false `cut_off` after a detour, and wrong end times at a local latch.
- [open-limits-of-statuses-and-keys](open-limits-of-statuses-and-keys.md) (partly open): Holes in the levels, keys that a rotation keeps, and crashes that cannot be told from loss.
- [alert-identity](alert-identity.md): A second failure never paged, and lasting alerts resolved.
- [nested-given-crashed-watch](nested-given-crashed-watch.md): A deeply nested `given` crashed `watch`.
- [nested-request-crashes-watch](nested-request-crashes-watch.md): One request by an operator crashes `watch`.
- [own-alarm-action-not-shown](own-alarm-action-not-shown.md): With two historians, a login does not see its own alarm action at once.
- [shelving-under-fast-clock](shelving-under-fast-clock.md): A shelving under a fast clock vanishes at the correction, and hides a later spill.
- [unconfirmed-accounts](unconfirmed-accounts.md): A `watch` without a historian trusted its accounts for ever.
- [spill-after-a-held-spill](spill-after-a-held-spill.md): The spill after a held spill did not page.
- [pending-consequence-pages](pending-consequence-pages.md): A consequence paged beside its cause.
- [acknowledgements-in-each-read](acknowledgements-in-each-read.md): Each read of the dashboard loaded every acknowledgement.
- [statuses-behind-one-gateway](statuses-behind-one-gateway.md): With many sites behind one gateway, statuses were lost.
- [pause-delays-crash-report](pause-delays-crash-report.md): A paused relay reported crashes late.
- [short-alert-never-paged](short-alert-never-paged.md): A spill or flood that only two scrapes saw never paged.
- [spill-in-a-controllers-outage-had-no-alarm](spill-in-a-controllers-outage-had-no-alarm.md): A spill in an outage of its controller had no alarm.
- [unlogged-rain-read-as-exact](unlogged-rain-read-as-exact.md): Rain read as an exact 0 while its site could not log.
- [unmetered-streets-read-as-dry](unmetered-streets-read-as-dry.md): The page said "streets 0 m³" during a flood without a meter.
- [resumed-historian-said-running](resumed-historian-said-running.md): A resumed historian said `running` without its peer's lockouts (BF1, open).
- [watch-served-a-read-from-before-a-pause](watch-served-a-read-from-before-a-pause.md): `watch` served a read from before its pause.
- [commit-across-a-pause](commit-across-a-pause.md): A commit across a pause shows a released lockout as in force (BF4, open).

## Bugs: Native plant and EPA SWMM

- [false-flooding-at-a-gate](false-flooding-at-a-gate.md): An open gate flooded its manhole.
- [sealed-joint-oscillation](sealed-joint-oscillation.md): The sealed joint below a gate oscillated and flooded.
- [short-conduit-chains](short-conduit-chains.md): A chain of very short conduits swung for an hour.
- [ponded-water](ponded-water.md): Ponded water had no volume, and was no harm.
- [evaporation-series](evaporation-series.md): An evaporation series departed from SWMM in silence.
- [monthly-rain-factors](monthly-rain-factors.md): The monthly rain factors were skipped in two places.
- [swmm-instability-under-mesh](swmm-instability-under-mesh.md): EPA SWMM lost water under `mesh`.
- [swmm-steps-of-passive](swmm-steps-of-passive.md): On SWMM, `passive` took other steps than `mesh`.
- [swmm-own-continuity-error](swmm-own-continuity-error.md): Bellinge gets no verdict on SWMM, which loses 2.3% of its water.
- [swmm-rewriting-gaps](swmm-rewriting-gaps.md): On SWMM, rates, monthly factors and hot starts with rules were wrong.
- [swmm-warm-up-pollutants](swmm-warm-up-pollutants.md): A warm-up on SWMM gave wrong volumes for a model with pollutants.
- [swmm-warm-up-state](swmm-warm-up-state.md): On SWMM, LID units and RDII forgot the warm-up.
- [hot-start-with-conduit-gates](hot-start-with-conduit-gates.md): SWMM refused a hot start with a gate on a conduit.
- [kinematic-conduit-gates](kinematic-conduit-gates.md): On SWMM, a gate on a kinematic conduit flooded its joint.
- [gauge-of-a-rule](gauge-of-a-rule.md): On SWMM, a gauge that only a rule used stayed dry.

## Bugs: Input and generated cities

- [negative-rain](negative-rain.md) (partly replaced): A flag of -999 in a gauge's file was accepted.
- [rain-file-without-line-feed](rain-file-without-line-feed.md): SWMM dropped the last row of a rain file.
- [unread-rain](unread-rain.md): Rain that only SWMM reads was taken for no rain.
- [utc-offset](utc-offset.md): Local time was labelled UTC.
- [outage-in-a-record-of-depths](outage-in-a-record-of-depths.md): Missing rain counted as dry without a word.

## Bugs: Studies, harm and yardsticks

- [bound-with-seepage](bound-with-seepage.md): Control beat the bound, and the best case.
- [harm-from-later-rain](harm-from-later-rain.md): Rain after the end of a run counted as harm.
- [later-storm-in-interface-file](later-storm-in-interface-file.md): A later storm in a routing interface file counted as stored water.
- [later-storm-in-runoff-and-rdii-files](later-storm-in-runoff-and-rdii-files.md): A later storm in a runoff or RDII file counted as stored water.
- [baseline-with-other-hydrology](baseline-with-other-hydrology.md): `harm` accepted a baseline with three times the inflow.
- [replay-of-a-removed-site](replay-of-a-removed-site.md): Removing a site changed the replay of an earlier period.
- [study-limits-without-a-fix](study-limits-without-a-fix.md): The remaining limits of studies.
- [verdict-against-another-run](verdict-against-another-run.md) (partly replaced): Python's verdict on harm accepted any baseline.
- [verdict-against-other-faults](verdict-against-other-faults.md): The verdict on harm accepted three kinds of foreign run.
- [verdict-against-other-inputs](verdict-against-other-inputs.md): A verdict against another hot start, or other rain factors.
- [verdict-against-other-options](verdict-against-other-options.md): `harm` accepted a baseline with other options or tides.
- [orders-in-the-baseline](orders-in-the-baseline.md): Orders in the baseline acquitted harmful runs.
- [workers-of-another-build](workers-of-another-build.md): A study took segments from a worker of another build.
- [worse-outfalls-across-years](worse-outfalls-across-years.md): An outfall that was better was listed as worse.
- [files-of-another-run](files-of-another-run.md): Studies trusted files that had changed, or were another run's.
- [checkpoint-of-another-release](checkpoint-of-another-release.md) (partly open): No checkpoint of an earlier release resumed.
- [dry-weather-gauges](dry-weather-gauges.md): Rain at different gauges added up.
- [dry-weather-with-a-saved-storm](dry-weather-with-a-saved-storm.md): A storm in a runoff file was reported as dry weather.
- [siting-plan-paths](siting-plan-paths.md): Siting wrote a plan that `compare` refused.
- [batch-retry](batch-retry.md): `run_batch` could not repeat a killed job that kept its files.
- [python-flows-before-step](python-flows-before-step.md): Reading flows before the first step crashed Python.
- [mixed-inputs-and-damaged-segments](mixed-inputs-and-damaged-segments.md): Results of other inputs, or damaged ones, were used.
- [replay-charges-lockout-to-control](replay-charges-lockout-to-control.md): `replay` charges control with the spill behind a gate that a crew has shut and locked out.
- [replay-credits-override-to-mesh](replay-credits-override-to-mesh.md): "Control would have saved" includes the spill that an override caused.
- [replay-ignores-tip-size](replay-ignores-tip-size.md): `replay` ignores the gauges' `tip_mm`, and understates what control would save.
- [replay-reads-unapplied-scenario](replay-reads-unapplied-scenario.md): `replay` reads the scenario's files as they are now, and not as last applied.
- [segment-weather](segment-weather.md): A segment derived its weather from itself.
- [study-cuts-delayed-override](study-cuts-delayed-override.md): A study cuts the record within an override that an outage has delayed.
- [study-state-at-cuts](study-state-at-cuts.md): A study lost slow state at its cuts.
- [policies-cut-alike](policies-cut-alike.md): A study reported harm that control does not cause.

## Bugs: Reports

- [report-false-causes](report-false-causes.md) (replaced): The report gave false reasons for moves.
- [report-mode-without-samples](report-mode-without-samples.md): Sites without samples showed as on the mesh.
- [report-slow-clock](report-slow-clock.md): A slow clock on the report's machine moved every spill.
- [report-unexplained-figures](report-unexplained-figures.md): Two figures of the report contradicted their page.
- [ponds-on-pages](ponds-on-pages.md): "No street flooded" while 30 nodes ponded.
- [return-page-statements](return-page-statements.md): False statements on the return's page and the dashboard.

## Bugs: Simulator and speed

- [simulation-read-its-wal](simulation-read-its-wal.md): A simulation read its whole `-wal` at each commit.

## Bugs: Cluster

- [cluster-clock-went-back](cluster-clock-went-back.md): A resumed cluster's clock went back.
- [copied-cluster-directory](copied-cluster-directory.md): The audit trusted a rolled-back trace.
- [news-age-after-power-loss](news-age-after-power-loss.md): The worst news age read as the age of the run.
- [overloaded-modbus-cluster](overloaded-modbus-cluster.md): A cluster that cannot keep its speed reports P2 as broken.
- [plant-result-layout](plant-result-layout.md): `plant.result` changed its layout within one format version.
- [trace-truncated-epochs](trace-truncated-epochs.md): A cluster's trace kept 16 bits of an epoch.
- [overloaded-cluster-verdict](overloaded-cluster-verdict.md): An overloaded cluster reports P2 as broken.

## Bugs: Audit

- [acknowledgements-rolled-back](acknowledgements-rolled-back.md): The audit passed P2 on a list of acknowledgements that had been rolled back.
- [audit-accepted-any-draw](audit-accepted-any-draw.md) (replaced): The audit accepted any draw on an overflow.
- [audit-after-launcher-restart](audit-after-launcher-restart.md) (partly open): The audit said that P4 was broken after a launcher's restart.
- [audit-rollback-during-plant-outage](audit-rollback-during-plant-outage.md): The audit said that P2 was broken after a rollback during the plant's outage.
- [audit-skipped-releases](audit-skipped-releases.md): The audit said that P4 held where it had not checked.
- [excuses-of-the-audit](excuses-of-the-audit.md): Excuses that the checks of P4 had gained after failures.
- [local-latch-broke-the-audit](local-latch-broke-the-audit.md): The audit reported P4 as broken under a local latch.
- [suspended-override-unchecked](suspended-override-unchecked.md): The audit excused a suspended override without checking its order.
- [planted-lease-bug-masked](planted-lease-bug-masked.md): An invariant hid a planted bug from the audit.

## Bugs: Tests, reviews, build and manual

- [contradictions-of-the-manual](contradictions-of-the-manual.md): How each of 17 contradictions was resolved.
- [text-removed-from-the-manual](text-removed-from-the-manual.md): Figures of earlier commits, and details that no user acts on.
- [checks-made-strict](checks-made-strict.md): Weakened checks and flaky tests, reviewed.
- [counter-test-matched-an-alarm](counter-test-matched-an-alarm.md): A test of an unmapped meter read an alarm's series as the counter.
- [fault-search-jobs](fault-search-jobs.md): The fault search's threads spent their time in SQLite's locks.
- [order-tests-reviewed](order-tests-reviewed.md) (replaced): Tests of orders that checked too little.
- [independent-check-of-undriven-sites](independent-check-of-undriven-sites.md): The independent check failed every site that is left to the model.
- [firefox-test-failure](firefox-test-failure.md): A Firefox test failed once, for an unknown cause.
- [query-during-reload](query-during-reload.md): A browser test queried a page that was reloading.
- [process-listing-race](process-listing-race.md): A test listed a process that was exiting.
- [second-sigterm](second-sigterm.md): A browser test killed a dashboard that was exiting.
- [shared-address-of-a-sample](shared-address-of-a-sample.md): Two tests of an upgrade could bind one address.
- [tests-weakened-by-the-fixes](tests-weakened-by-the-fixes.md): Tests that the fixes made less strict.
- [dropped-promises](dropped-promises.md): Promises that left the manual.
- [known-issues-without-a-test](known-issues-without-a-test.md): Known issues that had no test.

# The state of every known bug

The ids are those of `../shared/KNOWN_BUGS.md`, and those of the later finds TC, TL and TT, which have an entry each ([leads](leads-from-outside-tests.md)).
XC, XK and XT are those of the third round of testers, and AC, AK and AT of the fourth. VC, VO, VR, VS, WB, YK, YO, YR, YS, ZR, BF, BK, BL, BO, BR, BS and CR20 to CR22 are the finds of the testers of the fixes, who also listed [weaker tests](tests-weakened-by-the-fixes.md).
The [README](../README.md#known-issues) describes the open ones. "Script" means an expected failure in [open_bugs.csv](../tests/known_bugs/open_bugs.csv), which gives the test of each id.
A row of `KNOWN_BUGS.md` that joins several faults counts as tested if one of them is. Semicolons separate ids in the order of their entries.

| ids | state | test or entry |
| --- | --- | --- |
| CL6, CL12 | fixed | [slow-renewal-in-a-deep-sewer](slow-renewal-in-a-deep-sewer.md), [dead-gauge-kept-a-permit](dead-gauge-kept-a-permit.md) |
| AK1, AK5; AK2; AK4, AK6; AK3, AC12, BR3; YK7; BK1 | fixed | [long-uptime-hides-a-power-cut](long-uptime-hides-a-power-cut.md), [plc-test-beside-a-shadow-controller](plc-test-beside-a-shadow-controller.md), [override-passes-for-control](override-passes-for-control.md), [undated-water](undated-water.md), [second-plc-test-skips-an-epoch](second-plc-test-skips-an-epoch.md), [pump-limits-and-feedback](pump-limits-and-feedback.md) |
| AC1, AC10; AC2, AC3, AC4, BO1; AC5; OR5; KL2 | fixed | [proxy-error-on-the-page](proxy-error-on-the-page.md), [failover-repeated-an-override](failover-repeated-an-override.md), [peer-override-listed-as-ended](peer-override-listed-as-ended.md), [backlog-of-refusals](backlog-of-refusals.md), [old-copy-needed-no-login](old-copy-needed-no-login.md) |
| AC6; AC7, BR5; AC8; AC9; YR6; BR1; BR2 | fixed | [unmetered-streets-read-as-dry](unmetered-streets-read-as-dry.md), [short-alert-never-paged](short-alert-never-paged.md), [historian-down-had-no-name](historian-down-had-no-name.md), [unlogged-rain-read-as-exact](unlogged-rain-read-as-exact.md), [replica-alarm-after-an-outage](replica-alarm-after-an-outage.md), [isolated-samples-read-as-missing-level](isolated-samples-read-as-missing-level.md), [renamed-outfall-in-returns](renamed-outfall-in-returns.md) |
| AT1; AT2; AT3; LM8, BS3; BS1; BL1; BL4; CR22 | fixed | [full-disk-error-named-the-source](full-disk-error-named-the-source.md), [interrupted-backup-left-its-copy](interrupted-backup-left-its-copy.md), [failover-hid-a-store](failover-hid-a-store.md), [overloaded-modbus-cluster](overloaded-modbus-cluster.md), [record-given-up-after-an-hour](record-given-up-after-an-hour.md), [scheduled-boost-passes-for-capacity](scheduled-boost-passes-for-capacity.md), [islands](islands.md), [override-passes-for-control](override-passes-for-control.md) |
| AC11, CR21; BR4; BK3; ZR2; ZR4; CT23 | partly fixed | expected failures, but for BK3; [spill-in-a-controllers-outage-had-no-alarm](spill-in-a-controllers-outage-had-no-alarm.md), [ended-spill-read-as-spilling](ended-spill-read-as-spilling.md), [override-passes-for-control](override-passes-for-control.md), [restart-with-a-dead-feedback](restart-with-a-dead-feedback.md), [scheduled-boost-passes-for-capacity](scheduled-boost-passes-for-capacity.md), [islands](islands.md) |
| BL2, BL3; BL5; BO2; CR20 | open; regressions of fixes that stay, since the old bugs were worse | expected failures, but for BL5's lower saving; [wide-weirs-kept-tanks-full](wide-weirs-kept-tanks-full.md), [islands](islands.md), [failover-repeated-an-override](failover-repeated-an-override.md), [spill-in-a-controllers-outage-had-no-alarm](spill-in-a-controllers-outage-had-no-alarm.md) |
| AK7; BK2 | not attempted; open | expected failures; [stale-permit-after-a-gauge-restart](stale-permit-after-a-gauge-restart.md), [pump-limits-at-a-return](pump-limits-at-a-return.md) |
| BF1 | attempted and failed | expected failure; [resumed-historian-said-running](resumed-historian-said-running.md) |
| BF4 | open; found too late for an attempt | script; [commit-across-a-pause](commit-across-a-pause.md) |
| BF2; BF3 | fixed; fixed up to speed 5 | [watch-served-a-read-from-before-a-pause](watch-served-a-read-from-before-a-pause.md), [resumed-historian-took-an-old-report](resumed-historian-took-an-old-report.md) |
| a release above a grant in a polder | open, not traced | expected failure; [release-above-a-grant-in-a-polder](release-above-a-grant-in-a-polder.md) |
| BS2 | a dropped promise, which no page states | [dropped-promises](dropped-promises.md) |
| a level that arrives out of order | attempted and failed | expected failure; [late-and-future-levels](late-and-future-levels.md) |
| CL7; MP6, MP3, R3's rest | attempted and failed | script or expected failure; [open-limits-of-a-site](open-limits-of-a-site.md), [open-limits-of-returns](open-limits-of-returns.md) |
| CT2's rest; CT4; CT12 | attempted and failed | expected failures; [safe-depths](safe-depths.md), [fail-safe-ramp](fail-safe-ramp.md), [dry-weather-surges](dry-weather-surges.md) |
| CT5's rest, CT10, CT13's rest, CT15, PF5 | not attempted again | expected failures; see the README |
| CT14, LS6's rest | attempted and undone | expected failures; [limits-of-the-law-rerun](limits-of-the-law-rerun.md), [final-with-one-replica](final-with-one-replica.md) |
| CT7, CT17, CT20, CT25, CT26, two cases of an open gate | open, reproduced | expected failures; [limits-of-the-law-rerun](limits-of-the-law-rerun.md), [open-gate-before-a-storm](open-gate-before-a-storm.md) |
| CT27, PF6, PF7, PF9 | not reached | **no test** of their own |
| CT18, CT19 | not reproducible; Greenville was not run | [known-issues-without-a-test](known-issues-without-a-test.md) |
| PF3 | open, reproduced | `test_a_late_first_map_after_a_rest`; [known-issues-without-a-test](known-issues-without-a-test.md) |
| CT6, CT8, CT16, PF8 | not reproducible in a few runs | [limits-of-the-law-rerun](limits-of-the-law-rerun.md), [open-limits-of-a-site](open-limits-of-a-site.md) |
| PF1 | shown to have no fix | expected failure; [wrong-gauges-break-p4](wrong-gauges-break-p4.md) |
| CT22, MP8 | no fix, or it needs a feature | expected failures; [open-limits-of-a-site](open-limits-of-a-site.md) |
| OR1, OR6, OR10, OR12, OR13, OR15 | shown to have no fix | expected failures; [orders-that-no-record-decides](orders-that-no-record-decides.md) |
| OR3, OR9 | open, reproduced | expected failures; [orders-that-no-record-decides](orders-that-no-record-decides.md) |
| FD6, LH2, LH3, LH4, LH5, LH7, LH10, DB3, WC8 | no fix without another copy | expected failures; [losses-without-a-copy](losses-without-a-copy.md) |
| YO5 | shown to have no safe fix | expected failure; [watch-repeated-an-interrupted-order](watch-repeated-an-interrupted-order.md) |
| LH6 | not attempted | `TheLevelsOfASiteBehind` |
| LH9 | no fix for scrubbed rows; salvage not attempted | expected failures; [known-issues-without-a-test](known-issues-without-a-test.md) |
| MP1, MP4, MP5, DB1, DB4 | shown to have no fix | expected failures, but for DB4; [open-limits-of-returns](open-limits-of-returns.md) |
| DB6, DB7 | not reached | **no test** |
| MP7, FL2 | traced: the product is right, and the test fails if its controller is paused | [open-limits-of-returns](open-limits-of-returns.md) |
| KL3, KL5, and the rest of KL1, KL4 and R2 | no fix, or it needs a feature | expected failures; [access-limits-without-a-fix](access-limits-without-a-fix.md), [missed-revocation](missed-revocation.md) |
| KL7, KL8; KL10 | outside the fault model; obsolete, by reading | **no test** |
| KL9 | not reproducible | [access-limits-without-a-fix](access-limits-without-a-fix.md) |
| R6 | manual corrected | [access-limits-without-a-fix](access-limits-without-a-fix.md) |
| SI1 to SI7, FD3, WC18 | open, reproduced, but for SI5 | expected failures; [study-limits-without-a-fix](study-limits-without-a-fix.md), [checks-made-strict](checks-made-strict.md) |
| SI8, SI10, CU1, CU2, CU4 | not attempted | expected failures; see the README |
| SI9, SI11, SI12, CU3, CU5, CU6, MP9, FL4, FL5, FL6, WC6, WC15 | not reached, or unchanged | **no test** |
| WC17, WC19, WC23, WC24, FL8 | partly fixed | [checks-made-strict](checks-made-strict.md) |
| WC16; FL7 | reviewed and kept; not reproducible | [checks-made-strict](checks-made-strict.md) |
| WC25 | fixed | [ported-reproducers](ported-reproducers.md) |
| FL3 | fixed | [checks-made-strict](checks-made-strict.md) |
| WC2, WC3, WC20; WC21 in part | fixed | [excuses-of-the-audit](excuses-of-the-audit.md) |
| WC4, WC7 | tightened, but WC7 still skips first boots | [age-of-a-plc-scan](age-of-a-plc-scan.md), [cut-off-page-showed-released-lockout](cut-off-page-showed-released-lockout.md) |
| PF2; PF4, YK5 | fixed, but for a cut-off wide weir | [open-gate-before-a-storm](open-gate-before-a-storm.md), [cut-off-weir-never-drains](cut-off-weir-never-drains.md) |
| VC6; CL11 | fixed | [loans-flood-a-long-shared-pipe](loans-flood-a-long-shared-pipe.md), [live-sites-above-shadow-stations](live-sites-above-shadow-stations.md) |
| CT21; YK2 | fixed | [outage-at-the-models-start](outage-at-the-models-start.md), [scheduled-boost-passes-for-capacity](scheduled-boost-passes-for-capacity.md) |
| CT11 | fixed in two of three cities | [harm-in-two-small-cities](harm-in-two-small-cities.md) |
| CN16, and YK6 in the manual; TT1; CL8; FD5 | fixed | [rain-counter-in-steps](rain-counter-in-steps.md), [partial-apply-renumbers-rain-zones](partial-apply-renumbers-rain-zones.md), [zone-shared-by-two-networks](zone-shared-by-two-networks.md), [dry-gauge-first-at-a-wake](dry-gauge-first-at-a-wake.md) |
| TC4; TC9; TC10; CN12 | fixed | [damped-zero-level](damped-zero-level.md), [restarts-keep-gate-shut](restarts-keep-gate-shut.md), [refused-writes-raise-no-alarm](refused-writes-raise-no-alarm.md), [plc-test-passed-faulty-programs](plc-test-passed-faulty-programs.md) |
| VC3, XK2, YK3 | partly fixed | an expected failure for VC3; [old-disk-without-control-block](old-disk-without-control-block.md) |
| XK1, YK1; XK3; XK4, and XK8 in part; XK9 | fixed | [restart-with-a-dead-feedback](restart-with-a-dead-feedback.md), [reload-lowered-the-version](reload-lowered-the-version.md), [missing-block-as-a-delimiter](missing-block-as-a-delimiter.md), [clock-beyond-the-records](clock-beyond-the-records.md) |
| XK5; XK6 | fixed | [overrides-kept-a-pump-off](overrides-kept-a-pump-off.md), [end-of-control](end-of-control.md) |
| XK7, YO3; XK10, YO2 | partly fixed | expected failures; [pump-limits-and-feedback](pump-limits-and-feedback.md), [pump-limits-at-a-return](pump-limits-at-a-return.md) |
| OR2, YO4; OR4; CN21; PG11, PG13 | fixed | [cut-off-page-showed-released-lockout](cut-off-page-showed-released-lockout.md), [first-override-refused-after-a-pause](first-override-refused-after-a-pause.md), [waiting-order-not-logged](waiting-order-not-logged.md), [order-dialog-hid-its-result](order-dialog-hid-its-result.md) |
| OR8; OR11 | partly fixed | expected failures; [overrides-and-a-dead-gateway](overrides-and-a-dead-gateway.md), [lockout-returned-after-its-release](lockout-returned-after-its-release.md) |
| XC1, ZR1; XC2; XC9 | fixed | [watch-repeated-an-interrupted-order](watch-repeated-an-interrupted-order.md), [override-queued-in-watch](override-queued-in-watch.md), [url-list-waited-at-cut-off-watch](url-list-waited-at-cut-off-watch.md) |
| WB1; TT11; XT3; XT5; XC5 | fixed | [late-and-future-levels](late-and-future-levels.md), [reinstate-without-row](reinstate-without-row.md), [restore-redates-a-drifted-boot](restore-redates-a-drifted-boot.md), [restart-marks-levels-unverified](restart-marks-levels-unverified.md), [watch-prefers-cut-off-store](watch-prefers-cut-off-store.md) |
| XT1, XT2, YS1, YS3; LH8 | partly fixed | expected failures; [wrong-historian-clock-spreads](wrong-historian-clock-spreads.md), [record-given-up-after-an-hour](record-given-up-after-an-hour.md) |
| TT6; TT7, XT7; TL5; TL10; CN17; R7 | fixed | [revoked-site-keeps-moved-meter](revoked-site-keeps-moved-meter.md), [revoked-gauge-stays-in-returns](revoked-gauge-stays-in-returns.md), [shelving-under-fast-clock](shelving-under-fast-clock.md), [own-alarm-action-not-shown](own-alarm-action-not-shown.md), [frozen-store-left-scada-good](frozen-store-left-scada-good.md), [births-outlast-the-keep-alive](births-outlast-the-keep-alive.md) |
| XC3; XC4; XC6, YR4; XC7, YR5; XC10; XT6 | fixed | [old-rain-in-the-last-hour](old-rain-in-the-last-hour.md), [alerts-held-while-catching-up](alerts-held-while-catching-up.md), [alarms-after-a-step-of-the-historian](alarms-after-a-step-of-the-historian.md), [replica-alarm-after-an-outage](replica-alarm-after-an-outage.md), [total-exact-in-a-log-failure](total-exact-in-a-log-failure.md), [long-pause-prolonged-a-spill](long-pause-prolonged-a-spill.md) |
| MT6, YR1, ZR3; DB2, YR2, YR3; LH11; XC8; PG14 | partly fixed | [renamed-outfall-in-returns](renamed-outfall-in-returns.md), [spill-in-an-outage-never-paged](spill-in-an-outage-never-paged.md), [records-keep-their-sites-date](records-keep-their-sites-date.md), [returning-relay-revived-a-dead-site](returning-relay-revived-a-dead-site.md), [historian-down-had-no-name](historian-down-had-no-name.md) |
| TT5, YS4; TT9; MT7, PG9, PG15, YS2, YS5; XT4 | fixed | [replay-credits-override-to-mesh](replay-credits-override-to-mesh.md), [replay-reads-unapplied-scenario](replay-reads-unapplied-scenario.md), [replay-of-a-removed-site](replay-of-a-removed-site.md), [local-latch-broke-the-audit](local-latch-broke-the-audit.md) |
| YK4 | not fixed: a store of an unreleased build of format 8 is moved aside | **no test** |
| VO4 | fixed | [healed-historian-takes-revoked-records](healed-historian-takes-revoked-records.md) |
| VO5 | fixed | [unknown-override-starts-later](unknown-override-starts-later.md) |
| VS2 | fixed | [removal-after-a-partition](removal-after-a-partition.md) |
| VS3 | fixed | [offline-removal-of-the-newer-store](offline-removal-of-the-newer-store.md) |
| VS5 | fixed | [removal-loses-levels](removal-loses-levels.md) |
| VS4 | fixed | [restore-at-an-upgrade-revises-volumes](restore-at-an-upgrade-revises-volumes.md) |
| FL1 | fixed | [chance-failures](chance-failures.md) |
| LS1, LS2 | fixed | [slow-postgres-statement](slow-postgres-statement.md) |
| MT12 | fixed | [removed-historian](removed-historian.md) |
| LS3 | fixed | [removed-historian](removed-historian.md), [proof-before-a-removal](proof-before-a-removal.md), [late-and-future-levels](late-and-future-levels.md) |
| LM10 | fixed | [complete-by-timeout](complete-by-timeout.md) |
| LS4 | fixed, by an alarm in place of the phase | [complete-by-timeout](complete-by-timeout.md) |
| LS5 | fixed | [rebooting-gateway](rebooting-gateway.md) |
| LS6 | partly fixed | [final-with-one-replica](final-with-one-replica.md); left: a single gateway |
| MT4, LS7 | fixed | [one-list-of-tables](one-list-of-tables.md) |
| TL6 | fixed | [peer-override-called-unknown](peer-override-called-unknown.md) |
| CR1 | fixed | [peer-override-called-unknown](peer-override-called-unknown.md) |
| CR2 | fixed | [replaced-override-took-effect](replaced-override-took-effect.md) |
| CR3 | fixed | [cut-off-historian-refused-lockouts](cut-off-historian-refused-lockouts.md) |
| CR4 | fixed | [released-lockout-latched-again](released-lockout-latched-again.md) |
| CR5 | fixed | [refusal-blamed-a-restart](refusal-blamed-a-restart.md) |
| CR6 | fixed | [latch-and-release-without-end](latch-and-release-without-end.md) |
| CR7 | fixed | [running-override-listed-as-ended](running-override-listed-as-ended.md) |
| CR8 | fixed | [local-latch-beside-four-lockouts](local-latch-beside-four-lockouts.md) |
| CR9 | fixed | [superseded-lockout-latched](superseded-lockout-latched.md) |
| CR10 | fixed | [release-missed-an-override](release-missed-an-override.md) |
| S2 | fixed | [viewers-blocked-a-lockout](viewers-blocked-a-lockout.md) |
| R1 | fixed | [silent-first-address](silent-first-address.md) |
| LM7 | fixed | [lockout-burst-exhausted-watch](lockout-burst-exhausted-watch.md) |
| OR7, FD2 | fixed | [release-of-a-withdrawn-override](release-of-a-withdrawn-override.md) |
| FD1, CL1, CT3, CT9 | fixed | [safe-depths](safe-depths.md) |
| CT2 | partly fixed | [safe-depths](safe-depths.md); left: `test_known_harm`, `test_known_harm_of_a_step_under_permits` |
| CT5 | partly fixed | [safe-depths](safe-depths.md); left: 880040 drains, but overflows 165 m3 in dry weather (`test_known_harm`) |
| CT13 | partly fixed | [overflow-of-pump-runs](overflow-of-pump-runs.md); left: `test_gauges_that_read_high` |
| WC1, WC9, WC12, WC13 | fixed | the tests have their limits back, as expected failures where the harm remains |
| WC11 | fixed | its 32 seeds are back |
| WC10, WC14 | partly fixed | the limits are back; left: [a mark that is not strict, and another town](tests-weakened-by-the-fixes.md) |
| WC22 | partly fixed | the search checks movement under lockouts with several historians; left: the rest of that row |
| TC1 | fixed | [actuator-short-of-target](actuator-short-of-target.md) |
| SF1, SF4 | fixed | [age-of-own-sample](age-of-own-sample.md) |
| SF6 | fixed | [end-of-control](end-of-control.md) |
| CN4, CN11, TC5, TC12 | fixed | [invalid-actuator-readings](invalid-actuator-readings.md) |
| TC3 | fixed for sites on one machine | [lockout-at-another-plc](lockout-at-another-plc.md) |
| LS8 | fixed | [order-copies-filled-a-ring](order-copies-filled-a-ring.md) |
| SF5 | fixed | [pause-and-frame-age](pause-and-frame-age.md) |
| LM1 | fixed | [pause-raised-the-upload-timeout](pause-raised-the-upload-timeout.md) |
| SF3, TC6, TC7 | fixed | [pump-limits-and-feedback](pump-limits-and-feedback.md) |
| TC11 | fixed | [records-hidden-by-a-boot](records-hidden-by-a-boot.md) |
| SF2 | fixed | [release-within-rest](release-within-rest.md) |
| TL1, TL2 | fixed | [store-choice](store-choice.md) |
| TC2 | fixed | [unwritable-page](unwritable-page.md) |
| CT1 | partly fixed | [version-in-the-plc](version-in-the-plc.md); left: VC3 |
| CN6, CN7, CN22, S4, S6 | fixed | [alert-identity](alert-identity.md) |
| MT8, MT9, MT10, MT11, MP2 | fixed | [boot-clock-leads](boot-clock-leads.md) |
| S3, S5, CN20 | fixed | [undated-water](undated-water.md) |
| R4 | manual corrected, code unchanged | [undated-water](undated-water.md) |
| R3 | partly fixed | [undated-water](undated-water.md); left: simulated runs count from 1 L/s |
| PG2 | fixed | [undated-water](undated-water.md), [complete-before-its-end](complete-before-its-end.md) |
| CN3, CN5, CN8, CN9, CN10, CN14, CN15, CN18, TL9, TT2 | fixed | [spill-witnesses](spill-witnesses.md) |
| CN2, VR5 | fixed | [spill-witnesses](spill-witnesses.md), [restart-hides-a-plc-stop](restart-hides-a-plc-stop.md) |
| a delayed response read as a STOP | fixed | [delayed-response-read-as-a-stop](delayed-response-read-as-a-stop.md) |
| TL12 | fixed | [spill-witnesses](spill-witnesses.md), [returning-site-total](returning-site-total.md) |
| CN13 | fixed | [rain-blips](rain-blips.md) |
| PG3, PG5, PG6, PG10, PG12, PG16 | fixed | [return-page-statements](return-page-statements.md) |
| PG4 | partly fixed | [return-page-statements](return-page-statements.md); left: the modes at the period's start |
| CL9 | fixed | [shared-pipes](shared-pipes.md) |
| CL10 | fixed | [shared-pipes](shared-pipes.md), [loans-flood-a-long-shared-pipe](loans-flood-a-long-shared-pipe.md) |
| CL2, CL3 | fixed | [no-permit-no-storage](no-permit-no-storage.md) |
| CL5 | fixed | [river-gate-stores-water](river-gate-stores-water.md) |
| ST8, ST10 | fixed | [first-boot-on-stored-water](first-boot-on-stored-water.md) |
| FD4 | fixed | [opening-in-a-rest-as-wear](opening-in-a-rest-as-wear.md) |
| TL11 | fixed | [release-at-its-prompt](release-at-its-prompt.md) |
| TL3 | fixed | [override-queued-in-watch](override-queued-in-watch.md) |
| TL4 | fixed | [url-list-stopped-at-a-failed-watch](url-list-stopped-at-a-failed-watch.md) |
| TL7 | fixed | [proxy-refused-releases](proxy-refused-releases.md) |
| TL8 | fixed | [nested-given-crashed-watch](nested-given-crashed-watch.md) |
| TT3 | fixed | [boot-clock-leads](boot-clock-leads.md) |
| ST3, ST4, ST6 | fixed | [study-state-at-cuts](study-state-at-cuts.md) |
| ST1, PG8 | fixed | [segment-weather](segment-weather.md) |
| ST2, ST11, ST12 | fixed | [outage-in-a-record-of-depths](outage-in-a-record-of-depths.md) |
| PG1, PG7 | fixed | [ponds-on-pages](ponds-on-pages.md) |
| ST5, ST7, ST9 | fixed | [mixed-inputs-and-damaged-segments](mixed-inputs-and-damaged-segments.md) |
| CT24 | fixed | [surge-into-a-siphon](surge-into-a-siphon.md) |
| S1, CN1, MT2 | fixed | [rotation-cut-off-the-installed-watch](rotation-cut-off-the-installed-watch.md) |
| KL1 | partly fixed | [missed-revocation](missed-revocation.md); left: a historian that reaches no witness |
| CN19 | fixed | [unconfirmed-accounts](unconfirmed-accounts.md) |
| KL4 | partly fixed | [unconfirmed-accounts](unconfirmed-accounts.md); left: a restore revives removed accounts |
| MT3 | fixed | [export-overwrote-the-last-period](export-overwrote-the-last-period.md) |
| MT1 | fixed | [frozen-volumes-in-every-store](frozen-volumes-in-every-store.md) |
| S7, R5 | fixed | [watch-service-restarts](watch-service-restarts.md); R5 has no test, and systemd was not run |
| MT5 | manual corrected, code unchanged | [upgrade-order-for-overlapping-readings](upgrade-order-for-overlapping-readings.md) |
| CL4 | fixed | [fifth-branch-of-rain](fifth-branch-of-rain.md) |
| a first override after a pause | partly fixed | [first-override-refused-after-a-pause](first-override-refused-after-a-pause.md); left: a PLC that has never had a command |
| VC2, VC5 | fixed | [first-boot-on-stored-water](first-boot-on-stored-water.md) |
| VC7 | fixed | [shared-pipes](shared-pipes.md) |
| VC1 | fixed to one pair of sites in 524,288 | [stamp-collision](stamp-collision.md) |
| VC4 | fixed | [override-with-invalid-feedback](override-with-invalid-feedback.md) |
| VO1 | fixed | [unconfirmed-lockout-refused](unconfirmed-lockout-refused.md) |
| VO2 | fixed | [unwritable-historian-location](unwritable-historian-location.md) |
| VO3 | fixed | [url-list-stopped-at-an-unconfirmed-watch](url-list-stopped-at-an-unconfirmed-watch.md) |
| VS1 | fixed | [frozen-postgres-backend](frozen-postgres-backend.md); the wait grows with the database |
| VR1 | fixed | [policies-cut-alike](policies-cut-alike.md) |
| VR2 | fixed | [spill-after-a-held-spill](spill-after-a-held-spill.md) |
| VR3 | fixed | [weather-of-merged-spills](weather-of-merged-spills.md) |
| VR4 | fixed | [pending-consequence-pages](pending-consequence-pages.md) |
| VR6 | partly fixed | [false-lead-of-an-ended-boot](false-lead-of-an-ended-boot.md); left: no boot of that time still runs |
| TT4 | fixed | [replay-charges-lockout-to-control](replay-charges-lockout-to-control.md) |
| TT8 | fixed | [replay-ignores-tip-size](replay-ignores-tip-size.md) |
| TT10 | fixed | [study-cuts-delayed-override](study-cuts-delayed-override.md) |
| TC8 | fixed | [clock-step-ends-revocation](clock-step-ends-revocation.md) |
| TC14 | fixed | [boot-count-overflow](boot-count-overflow.md) |
| TC13 | fixed | [ring-replay-delays-boot](ring-replay-delays-boot.md) |
| LM2 | fixed | [outage-blocked-lockouts](outage-blocked-lockouts.md) |
| LM9 | fixed | [lost-store-blocked-orders](lost-store-blocked-orders.md) |
| LM6 | fixed | [mass-boot-syncs](mass-boot-syncs.md) |
| LM5 | fixed | [period-index-in-postgres](period-index-in-postgres.md) |
| LM4 | fixed | [acknowledgements-in-each-read](acknowledgements-in-each-read.md) |
| R2 | partly fixed | [removal-during-an-outage](removal-during-an-outage.md); left: a command on another machine |
| KL6 | partly fixed | [reused-account-name](reused-account-name.md); left: the limits in docs/logins.md |
| LH12 | partly fixed | [backup-and-restore-time](backup-and-restore-time.md) |
| OR14, DB5 | partly fixed | [five-years-of-history](five-years-of-history.md) |
| a replaced override called `unknown` | fixed | [replaced-override-called-unknown](replaced-override-called-unknown.md) |
| lockouts that outlast their release | fixed, with YO1 | [bursts-of-lockouts-in-a-partition](bursts-of-lockouts-in-a-partition.md); seed 81300050 was [a backlog](backlog-of-refusals.md) |
| sites that do not return to the mesh | fixed at a wet well; otherwise CT22 | [empty-well-cut-off-its-branches](empty-well-cut-off-its-branches.md) |
| LM3 | fixed | [statuses-behind-one-gateway](statuses-behind-one-gateway.md) |
| WB2 | fixed | [clock-lead-lacked-transit](clock-lead-lacked-transit.md) |
| WC5 | partly fixed | [deployment-on-real-disks](deployment-on-real-disks.md); left: only the syncs are a test |
| LH1 | open, and traced | [deployment-on-real-disks](deployment-on-real-disks.md): an overload recovers with equal stores |

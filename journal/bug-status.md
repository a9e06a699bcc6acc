# The state of every known bug

The ids are those of `../shared/KNOWN_BUGS.md`, and those of the later finds TC, TL and TT, which have an entry each ([leads](leads-from-outside-tests.md)).
VC, VO, VR, VS and WB are the finds of the testers of the fixes, who also listed [weaker tests](tests-weakened-by-the-fixes.md).
The [README](../README.md#known-issues) describes the open ones. "Script" means an expected failure in [open_bugs.csv](../tests/known_bugs/open_bugs.csv), which gives the test of each id.
A row of `KNOWN_BUGS.md` that joins several faults counts as tested if one of them is.

| ids | state | test or entry |
| --- | --- | --- |
| CL7, CL11, CL12, CN16, TT1 | open | script |
| CL6, CL8, CN12, TC4, TC9 | open | script |
| CN21, OR2, OR4, OR6, TC10 | open | script |
| LH2, LH11, TT11 | open | script |
| MP1, MP6, MT6, TT6, TT7 | open | script |
| CN17, DB1, DB2, DB3, TL5, TL10 | open | script |
| KL5 | open | script |
| LM8, MT7, TT5, TT9 | open | script |
| VC3 | open | script; [old-disk-without-control-block](old-disk-without-control-block.md) |
| VC6 | open | script; [loans-flood-a-long-shared-pipe](loans-flood-a-long-shared-pipe.md) |
| VO4 | fixed | [healed-historian-takes-revoked-records](healed-historian-takes-revoked-records.md) |
| VO5 | fixed | [unknown-override-starts-later](unknown-override-starts-later.md) |
| VS2 | fixed | [removal-after-a-partition](removal-after-a-partition.md) |
| VS3 | fixed | [offline-removal-of-the-newer-store](offline-removal-of-the-newer-store.md) |
| VS5 | fixed | [removal-loses-levels](removal-loses-levels.md) |
| VS4 | fixed | [restore-at-an-upgrade-revises-volumes](restore-at-an-upgrade-revises-volumes.md) |
| CT4 | open | `test_known_harm` |
| CT23 | open | `test_known_harm_of_an_island` |
| CT10 | open | `throttled-tank-spills` |
| CT11 | open | `test_a_small_city_has_no_harm` |
| CT12 | open | `steep-gates-drain-too-far`, `test_known_harm` |
| CT15 | open | `test_known_harm_of_heavy_radio_loss`, `cloudburst-floods-streets` |
| CT21 | open | `AnOutageAtTheModelsStart` |
| PF4 | open | `P4HoldsAtAWeirWhose` |
| PF5 | open | `KnownBugASurgeIsNoRunoff` |
| CT22 | open | `AConstantZeroIsSuspect` |
| OR8 | open | `AGatewayThatDiedLongBeforeARestart` |
| LH6 | open | `TheLevelsOfASiteBehind` |
| KL2 | open | `test_a_copy_from_before_the_first_account` |
| KL3 | open | `test_a_rotation_replaces` |
| SI8 | open | `test_five_gates_that_each_save_a_third` |
| CU1 | open | `test_a_run_survives_the_loss` |
| CU2 | open | `test_the_audit_checks_every_lease` |
| SI10 | open | `test_an_interrupted_run_of_a_release` |
| CT6, CT7, CT8, CT14, CT17, CT18, CT19, CT20, CT26, CT27 | open | **no test** |
| CT16, CT25, FD5, PF1, PF2, PF3, PF6, PF7, PF8 | open | **no test** |
| OR1, OR3, OR5, OR9, OR10, OR11, OR12, OR13, OR15 | open | **no test** |
| FD6, LH3, LH4, LH5, LH7, LH8, LH9, LH10, MP8 | open | **no test** |
| FL2, MP3, MP4, MP5, MP7 | open | **no test** |
| DB4, DB6, DB7, PG11, PG13, PG14, R7 | open | **no test** |
| KL7, KL8, KL9, KL10, R6 | open | **no test** |
| CU3, CU5, CU6, FD3, PG9, PG15, SI1, SI2, SI3, SI4, SI5, SI6, SI7, SI9, SI12 | open | **no test** |
| CU4, FL3, FL4, FL5, FL6, FL7, FL8, MP9, PF9, SI11, WC2, WC3, WC4, WC6, WC7, WC8, WC10, WC15, WC16, WC17, WC18, WC19, WC20, WC21, WC23, WC24, WC25 | open | **no test** |
| what the fix of CN4 leaves, and each remainder below that names no test or id | open | **no test** |
| FL1 | fixed | [chance-failures](chance-failures.md) |
| LS1, LS2 | fixed | [slow-postgres-statement](slow-postgres-statement.md) |
| MT12 | fixed | [removed-historian](removed-historian.md) |
| LS3 | fixed for records | [removed-historian](removed-historian.md), [proof-before-a-removal](proof-before-a-removal.md); left: late levels, and WB1 (script) |
| LM10 | fixed | [complete-by-timeout](complete-by-timeout.md) |
| LS4 | partly fixed | [complete-by-timeout](complete-by-timeout.md); left: a historian that lacks only levels (script) |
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
| WC11, WC14 | partly fixed | the limits are back; left: [fewer seeds, and another town](tests-weakened-by-the-fixes.md) |
| WC22 | partly fixed | the search checks movement under lockouts with several historians; left: the rest of that row |
| TC1 | fixed | [actuator-short-of-target](actuator-short-of-target.md) |
| SF1, SF4 | fixed | [age-of-own-sample](age-of-own-sample.md) |
| SF6 | fixed | [end-of-control](end-of-control.md) |
| CN4, CN11, TC5, TC12 | fixed | [invalid-actuator-readings](invalid-actuator-readings.md) |
| TC3 | partly fixed | [lockout-at-another-plc](lockout-at-another-plc.md); left: `commission` accepts one PLC for two sites |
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
| PG2 | partly fixed | [undated-water](undated-water.md); left: the period is `provisional`, and still `complete` |
| CN3, CN5, CN8, CN9, CN10, CN14, CN15, CN18, TL9, TT2 | fixed | [spill-witnesses](spill-witnesses.md) |
| CN2, VR5 | fixed | [spill-witnesses](spill-witnesses.md), [restart-hides-a-plc-stop](restart-hides-a-plc-stop.md) |
| a delayed response read as a STOP | fixed | [delayed-response-read-as-a-stop](delayed-response-read-as-a-stop.md) |
| TL12 | partly fixed | [spill-witnesses](spill-witnesses.md); left: a radio outage |
| CN13 | fixed | [rain-blips](rain-blips.md) |
| PG3, PG5, PG6, PG10, PG12, PG16 | fixed | [return-page-statements](return-page-statements.md) |
| PG4 | partly fixed | [return-page-statements](return-page-statements.md); left: the modes at the period's start |
| CL9 | fixed | [shared-pipes](shared-pipes.md) |
| CL10 | partly fixed | [shared-pipes](shared-pipes.md); left: VC6 |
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
| KL4 | partly fixed | [unconfirmed-accounts](unconfirmed-accounts.md); left: a restore revives removed accounts, and a new password keeps the tokens |
| MT3 | fixed | [export-overwrote-the-last-period](export-overwrote-the-last-period.md) |
| MT1 | fixed | [frozen-volumes-in-every-store](frozen-volumes-in-every-store.md) |
| S7, R5 | fixed | [watch-service-restarts](watch-service-restarts.md); R5 has no test, and systemd was not run |
| MT5 | manual corrected, code unchanged | [upgrade-order-for-overlapping-readings](upgrade-order-for-overlapping-readings.md) |
| CL4 | fixed | [fifth-branch-of-rain](fifth-branch-of-rain.md) |
| a first override after a pause | partly fixed | [first-override-refused-after-a-pause](first-override-refused-after-a-pause.md); left: an actuator with no command in this boot, and a restart |
| VC2, VC5 | fixed | [first-boot-on-stored-water](first-boot-on-stored-water.md) |
| VC7 | fixed | [shared-pipes](shared-pipes.md) |
| VC1 | partly fixed | [stamp-collision](stamp-collision.md); left: a lockout through a wrong address, for one pair of sites in 2,048 |
| VC4 | fixed | [override-with-invalid-feedback](override-with-invalid-feedback.md) |
| VO1 | fixed | [unconfirmed-lockout-refused](unconfirmed-lockout-refused.md) |
| VO2 | fixed | [unwritable-historian-location](unwritable-historian-location.md) |
| VO3 | fixed | [url-list-stopped-at-an-unconfirmed-watch](url-list-stopped-at-an-unconfirmed-watch.md) |
| VS1 | fixed | [frozen-postgres-backend](frozen-postgres-backend.md); the wait grows with the database |
| VR1 | fixed | [policies-cut-alike](policies-cut-alike.md) |
| VR2 | fixed | [spill-after-a-held-spill](spill-after-a-held-spill.md) |
| VR3 | fixed | [weather-of-merged-spills](weather-of-merged-spills.md) |
| VR4 | fixed | [pending-consequence-pages](pending-consequence-pages.md) |
| VR6 | partly fixed | [false-lead-of-an-ended-boot](false-lead-of-an-ended-boot.md); left: a correction with a reboot of the historian's machine |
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
| a replaced override called `unknown` | partly fixed | [replaced-override-called-unknown](replaced-override-called-unknown.md); left: the page |
| lockouts that outlast their release | open | [bursts-of-lockouts-in-a-partition](bursts-of-lockouts-in-a-partition.md) |
| LM3 | fixed | [statuses-behind-one-gateway](statuses-behind-one-gateway.md) |
| WB2 | open | script; [clock-lead-lacked-transit](clock-lead-lacked-transit.md) |
| an open gate before a storm | open | `AnOpenGateExceedsItsShareBeforeAStorm`; [open-gate-before-a-storm](open-gate-before-a-storm.md) |
| WC5 | partly fixed | [deployment-on-real-disks](deployment-on-real-disks.md); left: no small version is a test |
| LH1 | open, and traced | [deployment-on-real-disks](deployment-on-real-disks.md): an overload recovers with equal stores |

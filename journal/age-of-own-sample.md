# A site without a valid sample went on sending its last figures as fresh

**Found by** a tester (SF1, SF4). A manhole surcharged, its PLC failed, and it emptied: the tank upstream kept its gate shut for over an hour, with the reason `mesh`.
A tank whose PLC link had failed repeated its last demand, and its sibling released 0.15 to 0.30 m3/s instead of 0.4.

**Cause.** Nothing expired a site's own publication. A relay sent its pressure under its parent's age, and a report had no age: the parent dated it by the frame.
A command's tag was the parent's too, so the audit could not see either.

**Fix.** Only a sample with a valid level renews a publication. A relay forwards the older of its parent's origin and its own, with that origin's tag, which the audit reads.
A report carries its sample's age in two spare bits, and is not sent once that exceeds 20 s. A site without readings also stops confirming dry weather to its neighbours.

| option | result |
| --- | --- |
| Clear the pressure after 30 s without readings | Opens the gate, but the sites upstream keep their loans while that manhole may flood. It leaves the demand, and a pause. |
| Count a relay's own age only once its sample is overdue | Leaves up to 5 s uncounted. |
| An age in milliseconds in each report | Needs a new frame version, so the mesh would split during an upgrade. Earlier releases mask the two bits. |
| Give a relay's report the age of its oldest branch | Reports go every 20 s, so from about three relays on none would ever be fresh. Not tried. |
| Make relays publish every sample | Ends the simulator's fast path. The host now passes the time of the last absorbed reading before a frame instead. |

A gauge that is suspect by a lasting verdict (drift, a level switch, dropouts) while each reading is valid still publishes as before: no pressure and no free volume.

**Tests.** `DownstreamStateP1.RelayWithoutValidSample*` and `ReportExpiresWithItsSample*`. `fault_search --plc-outages` fails single PLCs under live controllers.
Its `SampleAgeChecker` takes the times from the scenario, and not from any controller. The planted bugs are `ignore_age_of_relay_sample` and `report_without_sample`.

A first version of that checker required that such a site hold no loan after its waiver period. It failed 33 of 60 seeds, and was wrong: a grantor gives spare flow as headroom to any silent branch.
The checker now asks whether the parent holds a fresh report.

**Result.** The gate opens after 60 s. The sibling releases 0.40 m3/s, as it does beside a dead controller.

**Cost.** The sites upstream of such a site follow the local rule, as behind a dead controller. A report expires 5 to 10 s sooner, which shifts the timing of every run.
The known harm of `standard/30/8301/small` depends on that timing. Over 24 seeds of the radio, its dry-weather overflow was 0 to 38 m3 before and 0 to 62 m3 after, and its added river spill up to 125 and 88 m3.

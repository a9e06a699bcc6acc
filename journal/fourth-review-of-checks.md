# A fourth review of the checks

The reviewer had written none of these. The question for each was which wrong result it accepts.

| check | what it accepted | verdict |
| --- | --- | --- |
| The fault search excuses a site that lost provisional records (72000182) | A record of any age, if replication had silently stalled, and every stale answer of that site, even before the loss. | Stricter. A record counts as final once there has been time to replicate it, and only answers after a loss of the store are excused. |
| `recovery.control` skips sites without a permit | A site that stays `dry`, `expired` or revoked by rain for good, since only the start of a state needed a cause. | Stricter. The last state needs its cause at the end of the run, and a tip counts if its path has worked since. A lasting revocation by runoff is still left to the audit. |
| The order checker leaves a replaced PLC's latch to the model | The model looked at one instant, and not at all within 10 minutes of a fault. A released lockout could return at any time. A gate could move under a restored lockout or a local latch. | Stricter. A lost lockout is due in every period: from the site after 2 undisturbed minutes, and from the historian after 15. A released one may return only if the site can lack its release. No actuator moves while its PLC is locked. |
| `may_lack_gateway_log` | Any refusal that names a gateway, once it and the historian had ever had a fault. | Stricter. The faults must follow each other, from the historian's last start, with under 3 minutes for an upload. |
| 940016's bound on a mean of 8 seeds | 120 m3 in one run. | Each run is now bounded too. They flood 11.0 to 16.2 m3. |
| The two rename tests | They did not look at the suspect volume, so they passed if the water vanished. | They now expect 2 m3. Suspect is right: the new name has no reading from which to date the step. |
| Only a reset to 0 leaves the rise before it measured | A wrong count in a meter whose true count is 0, which is then preset to 0. | Sound: a first spill and a reset give the same readings. |
| The historian's own clock step is no site's | Nothing. After a boot of the historian's machine a site's step is not measured, which docs/meters.md lists. | Sound. |

## What the review found in the product

**A clock that was set ahead of the historian's lengthened a spill**, from 1,800 s to up to 5,110 s, by an amount that depended on when the report was made. The table of steps and the report's arithmetic
had been tested apart, and always with a report after the site's last date. The report moves later dates back to its own time, and then ignored a step that no longer fitted into the interval.
It now leaves out the part that it has not moved. The first test through `stormmesh report` showed it, and only once its tolerance was set to 0 to see the true error.

**A release by name was `acknowledged` while another of its author's lockouts was latched** (`--orders` 300001683 and 300002732). After a disk loss one author had two lockouts, so the release had two parts.
Another release did the work of the part that has the request's id. The client was not misled, since its answer waits for all parts, but the row was. That part now waits for the others.

**The plant's local latch moved a travelling gate back by one period's travel** (3 of the first 250 `--orders` seeds under the stricter check). The faults of a period are applied before its movement is read,
so the latch froze the gate at its previous position. No check had looked at a gate under the local latch.

**A release was `acknowledged` by inference** (300003988). For the logs of 839d36b, a new version after a release's receipt stands for its outcome. A new PLC with its local latch set has one too.
A report with a local latch's id now rules that out.

**Open: an `expired` override became `superseded`** after a rollback of the store (300004496). It had never been sent, so only the lost row knew, and the site refused it for its missing version.
Both states say that it never acted. Deriving the state again from the orders taken before the expiry fixed that seed and failed 24 of the next 1,000, so it was undone:
a restored order's date is not the one that decided. The fact has to be recorded, in the gateways' copy of the order.

**Open: a release was still pending at the end** (300004585). Orders to one actuator go one at a time, each for the last one's version, which took 90 s at that site. 21 releases, most without a target, had queued during an outage.

## Wrong guesses

1. "Every record is final within a minute" failed 100 of 100 seeds, and "within two commits" 9 of 20. A simulation commits every 300 s, replicates a commit when the next starts, and stores the replicated key only with new rows.
   So the lost records of 71000857 were visible for 4 minutes before the pause of their gateway. The check is now on the loss, and not on the mark.
2. `dashboard.lists_lockout_in_force` failed 26 times in a run with real processes. The dashboard rightly lists a lockout as `unknown` while the historian catches up, which the checker did not know. It now accepts that, and only in that phase.

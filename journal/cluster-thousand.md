# 1,000 machines on the redesigned code

The last run on 1,000 machines missed 1.4% of its deadlines (`cluster-scale.md`). Samples have since been ordered and bundled by machine
(`cluster-sample-bundles.md`), which had been tried only with 125 network peers. Nothing was tuned for this run, of commit 52000b0.
`docs/cluster.md` has its table.

| target | measured | |
| --- | --- | --- |
| under 0.1% of deadlines missed | 0.0001% | met |
| p99 from sample to actuator at most 2 s | 2.25 s | missed |
| p99 at most 3 s while a tenth of the machines lose power | 2.15 s | met |
| all back on the mesh within 2 minutes | 62 s | met |

## Method

The scripts were proved on 4 loopback hosts with 100 sites, and then on 50 machines. Ten runs of ten consecutive machines, with 240 sites,
lost power at about 10,000 s, and their launchers restarted at 10,435 to 10,446 s. The outage was planned for the peak of the rain, at 9,600 s,
and took some real seconds to arrive.

The plant keeps a separate latency histogram only during a scheduled fault. So the scenario had a clock drift of 1 ppm at one site
from 9,500 to 11,300 s. That window is four times as long as the outage: had all of its slowest 1% of answers fallen in the outage,
the p99 of the outage alone could be higher, up to the worst answer of 4.4 s.

A site is back at its first `mode` record of `mesh` in the new epoch, counted from its launcher's start on the shared clock. The 13 surviving
sites that were then in fallback left it within 44 s of the last restart.

## The miss

2.25 simulated seconds are 56 ms. The plant spreads a period's samples over 1.5 simulated seconds, with actuators' machines first, and p99
was 1.05 s on 50 machines. The likely cause of the rest is the queue of 1,000 datagrams in the tunnel of the plant's machine; that was not
measured. Next to try: hold the samples of machines without actuators until the answers are in, since deadlines now have slack.

## Noticed

After a real power loss, the worst news age reads as the age of the run, 10,501 s here. The host's record of the last inlet sample is in an
unsynced mapped file, so it is probably lost. No controller reads it.

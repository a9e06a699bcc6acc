# Where the time of a storm on 1,000 machines goes

## The question for real machines

One machine can run 1,000 launchers, but its loopback has no packet limit, its launchers share one disk and one page cache, and nothing on it
loses power. So it cannot answer these:

1. What is the shortest sample period in which the plant's machine reaches 999 separate peers, and how close does a storm come to it?
   `cluster-thousand.md` guessed that the queue on that machine set its p99, and did not measure it.
2. Do P1 to P4 hold over the evidence of 1,000 disks when a tenth of them really lose unsynced writes at the storm's peak, together with a
   partition and a destroyed machine? No run of that size has been audited on the present transport.
3. Do 1,000 different processors commission the same city, bit for bit? Each launcher runs the hydraulic trials itself.

The first depends on the number of peers and the other two on the number of machines, so a smaller cluster answers none of them.

## First table: 1,000 launchers on 12 virtual machines

Lindmere `cells` without the storage trial, 30 minutes at speed 100, commit b29a16d3. The storm took 18 s, and the network's limit was 7.2 s
(`fan_out_benchmark`). It missed 4.0% of deadlines, while the hypervisor withheld 22% of the plant's cores. Times are real seconds from the first launch.

| phase ended | 50% | 90% | last | why it was last |
| --- | ---: | ---: | ---: | --- |
| start-up | 12.1 | 15.8 | 20.0 | a slower machine; 100 launchers commission on 8 cores |
| joining and booting | 13.7 | 18.2 | 21.6 | the same |
| storm | 43.6 | 43.6 | 43.6 | paced by the clock |
| draining the logs | 44.8 | 45.3 | 46.1 | |
| collecting evidence | 51.7 | 53.9 | 54.4 | the plant's machine waits for the others |
| audit | | | 56.1 | |

A controller computed for 0.23% of the time, sent for 0.06%, synced for 0.26% and waited for the rest. From sample to actuator took 1.75
simulated seconds at the median, and 9.05 at p99.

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

# The audit and the rest of a run's fixed cost

**Status.** Partly replaced. The audit no longer maps its files or holds all records; see [audit-streaming](audit-streaming.md).

## Problem

On 16 threads a Lindmere day has 2.6 s, and the audit alone took 0.3 to 0.4 s on at most two. It sorted 1.8 million lease
rows by time, replayed them against the state of all 2,400 sites at once, and asked SQLite for each site's records in key
order. The goal for everything outside the sample periods was 0.15 s on 16 threads and 0.35 s on one.

The machine was loaded throughout (load average 20 to 50 on 32 cores), so the steps were judged by Cachegrind, on
`stormmesh audit` of one Lindmere `cells` run. The printed report was byte for byte the old one after each step, and at
24,000 sites too. On 48 fault seeds with a planted P1 or P4 bug, 33 of which break a promise, the old and the new audit count
the same checks and violations, and all 15 planted bugs are still caught.

## What each change gained

| step | instructions, millions | mispredicted conditional branches, millions |
| --- | ---: | ---: |
| start | 2,092 | 13.1 |
| map the files, group rows by site with a counting sort, and check one site at a time | 1,939 | 6.0 |
| read the historian with one statement in order of arrival, and group its records in memory | 1,669 | 4.3 |
| cursors that cache their next time and flow, in place of branch-free ones that read the rows each time | 1,433 | 5.6 |

Every promise but P3 is about one site, or a site and its branches, so threads take ranges of sites and share nothing.
Each keeps its earliest violations, and the merge gives the same report for any ranges. A release looks back through
earlier holdings only if it exceeds the present one or the site has an excess to repay.

Wall times, old and new, one run each on the loaded machine:

| | old, s | new, s |
| --- | ---: | ---: |
| the audit within a run, 1 thread | 0.47 | 0.34 |
| the audit within a run, 16 threads | 0.28 | 0.12 |
| `audit`, 24,000 sites, 1 core | 3.8 | 2.8 |
| `audit`, 24,000 sites, which now uses up to 16 threads | 3.8 | 0.74 |
| `--trace`: compiled formats into one buffer, in place of a string for each row | 0.97 | 0.49 |
| `report --no-baselines`: zlib level 4, for a page 5% larger, and the faster scan | 1.03 | 0.53 |

`check` takes 0.4 to 0.5 s at 24,000 sites, `generate` 0.14 s, and `compare` of one storm at 240 sites 2.4 s, nearly all of it
in its runs. Commissioning computed the volume below a pool's sill again for every level, and searched the table of a
circle for dry and full pipes; both are gone, but their gain was within the noise. So was that of coding the manifest in memory.

## The goal is missed

From `strace` timestamps on the loaded machine, 16 threads: 0.06 s to read and commission the city and build the plant,
0.06 s more to the first period, about 0.14 s to seal the historian, 0.12 s of audit and 0.02 s to exit. That is 0.4 s, and
about 0.6 s on one thread. Half of the audit's instructions are now SQLite's, about 2,500 a record. The next steps would be to
check P1 and P4 while the historian seals, and to build the plant beside the commissioning.

## What failed

- Huge pages for the grouped rows. Clearing 57 MB of fresh huge pages took 26% of the audit on this virtual machine, more
  than the ordinary page faults that they replaced.
- The sort looked like the cost, but was 15%. Grouping by site alone saved 7% of the instructions.
- A statement for each run of records, on 16 threads: a third of the CPU time went to a contended lock, probably
  that of SQLite's allocator. It vanished with the single statement.
- Compact rows were not built. The profile put the cost in the checks and in SQLite, not in the rows' size.

## Costs

A scan of the historian now holds its records in memory, 48 bytes each, where it used to stream them. Each thread reads all
rows to find its own, so more than 16 threads gain nothing. The files are mapped, so an I/O error, or a plant that truncates
its evidence during an audit of a live run, ends the audit with a signal and not a message.

# The simulator sweeps sites through windows, and has no event queue

## Problem

A day of Lindmere has 41 million samples, 17 million frames and about twice as many receptions. An earlier prototype paid
145-175 ns for each event that went through a binary heap, which alone would have been twice the whole time budget. Results
must also be the same on any number of threads.

## Options

| option | verdict |
| --- | --- |
| one heap of events | not built: serial, and it visits sites in random order |
| a heap for each thread, with rollback | not built: a controller's disk and log cannot be rolled back cheaply |
| a fixed tick for every site | not built: 500 ticks of 10 ms in each sample period, nearly all empty |
| windows as long as a frame's least flight | chosen |

A frame sent in a window cannot arrive in it, so each site can run through the whole window alone. At the default hop
delay a 5 s sample period is two windows. A site needs only three times of its own: its next arrival, its next slot and its
next timer. With `hop_delay_s = [0, 0]` a window is one 10 ms slot; a dense array of wake times lets the sweep skip idle
sites, and it runs on one thread because a barrier would cost more than the window.

## What makes it independent of the thread count

At first a district was one thread's range of sites, and a frame for another district was heard a window later than one for the
same district. Hearing therefore had to commute between links, and outputs had to be collected after each window. Now the
districts are fixed, about 75 sites of equal work each, and threads take whole districts. Every district then does the same things
in the same order on any number of threads. Hearing still commutes, since real processes need that.

Two windows in a row would fetch each district twice. A site whose neighbours are all in its district can take the second window
at once, so only the sites at a border wait. A red-black order with staggered horizons would give every site one visit, but it
fails on a triangle of neighbours, and the variant that handles those gained nothing (`simulator-memory.md`).

`Determinism.*` compares every evidence file, the time series, the historian and the summary on 1, 2, 7 and 16 threads under
nine kinds of fault.

## Threads: what failed

Quiet-machine figures are from a 32-core AMD EPYC (family 25) virtual machine with other tenants on its host; three runs
each, alternately. 24 h of `cells` on 16 threads:

| variant | wall time, s |
| --- | --- |
| hydraulics on a thread of their own during the second window, and borders moved by measured time | 4.73, 6.18, 4.70 |
| without that thread | 4.56, 6.17, 4.32 |
| without the moving borders | 4.67, 5.15, 5.34 |

The hydraulics are a third of the time on 16 threads, so overlapping them looked certain to gain. It gained nothing in three
of three rounds. The likely cause, not proven, is that the second window is short and the plant's arrays move between cores
either way. Moving the borders gained nothing measurable either. On a loaded machine the slowest district took 1.7 to 2.0
times the mean with it or without it, so the imbalance is within single windows. Both were removed, and with the first a
queue for commands that left while the plant was moving.

### The plant beside the frames, again

Once the sites were faster, the serial hydraulics were half of a period on 16 threads. All commands of a period leave at its
sample, so the water can move while the frames are exchanged. By then the hydraulics could also be split by district. Seconds for
a day on the same kind of machine, three rounds:

| variant | 16 threads | 8 threads |
| --- | --- | --- |
| the water on one reserved thread, beside the frames | 2.69, 2.68, 3.11 | 2.87, 2.50, 2.82 |
| the water on a pool of 3 or 4 threads, beside the frames | 2.34, 2.05, 2.29 and 2.20, 2.11, 2.32 | |
| no overlap: sites, then water, each on all threads | 2.24, 2.36, 2.24 (chosen) | 2.88, 2.41, 2.83 |

The second pool is within the spread of the simplest variant, needs a barrier more, and cannot be used under faults, where a
resumed site sends commands at any time. The overlap was deleted a second time. The historian's commits did move to a thread of
their own (`log-speed.md`). A [third attempt](storm-main-loop.md) was kept, for threads that the sites cannot use.

## A busy machine

With fixed threads, every barrier waits for a worker that the kernel has descheduled: 240 sites took 43 s on 16 threads
against 4.3 s on one, at a load average of 170. Now the caller takes over any district whose worker has not started within
10 us. Four runs of 4 threads each on 4 cores of a loaded machine went from 2.5-2.8 s to 1.3-1.4 s; one thread alone took 0.8 s.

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

- Sites are in depth-first order, and a district is a range of that order. Outputs are collected district by district after
  each window, which gives the same order for any number of districts. Collecting once a period would not.
- A frame for another district is heard a window later than one for the same district. So hearing must commute between
  links: each link has its own loss draws, the inbox sorts by arrival and neighbour, and radio and datagram faults are looked
  up by the frame's own time, never by the listener's.
- A paused site's buffer overflows at arrival time. Dropping at hearing time would depend on that order.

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

Overlapping the historian was not built. Its cost is 288 commits a day that each last many sample periods, and its replies
feed the next period, so it would need a longer backhaul delay in the model.

## A busy machine

With fixed threads, every barrier waits for a worker that the kernel has descheduled: 240 sites took 43 s on 16 threads
against 4.3 s on one, at a load average of 170. Now the caller takes over any district whose worker has not started within
10 us. Four runs of 4 threads each on 4 cores of a loaded machine went from 2.5-2.8 s to 1.3-1.4 s; one thread alone took 0.8 s.

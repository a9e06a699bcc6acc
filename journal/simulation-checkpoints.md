# Resuming a simulated run

A run may now last 30 years, which is hours of computing on a real model. A kill lost all of it.

| option | exact | verdict |
| --- | --- | --- |
| Replay from time 0 | yes | saves nothing |
| Serialise every controller, radio link and the historian's buffers | yes | a `transfer_state` in some 40 classes of the embedded core, for the simulator's sake alone, and a forgotten field is a silent error |
| Copy the arenas' bytes | yes | they hold pointers to configuration, vtables and each other |
| Reboot every controller at each checkpoint, in uninterrupted runs too | yes | every year-long run would have a city-wide power cut each few days, and hide faults of long uptime |
| Save what outlasts a power cut: the plant, the sites' disks and the database | only under `passive` | chosen |

Only the last was built; the others were rejected on reading the code. It needs no new logic in the controller, because booting from a
disk is a path that the promises already cover, and the audit of a resumed run checks it like any other crash. Checkpoints
are taken only 6 hours from any rain, so that the restart meets gates at rest.

The historian's database cannot be cut back to an earlier time as the evidence files can, so a checkpoint copies it. A fixed
interval would make that cost quadratic in the duration. The next checkpoint instead waits 40 times as long as the last one took.
The timing therefore depends on the machine, and taking a checkpoint must change no result: it copies what is committed and
commits nothing.

A month of a 200-site city, killed and resumed twice, spilled 125,940 m3 against 126,000, with all four promises held.

## Memory

Peak memory of `run` under `mesh` on Astlingen, in MB:

| change | month | year |
| --- | ---: | ---: |
| checkpoints that hold the sites' disks | 62 | 1,205 |
| disks paged out to files each simulated day, and copied as files | 19 | 56 |
| a page cache of 1 MB for a simulation's database, not 16 | 18 | 25 |

A gateway's replica of the logs grows for as long as the run lasts. It lived in memory, and the first checkpoint made four copies of it. A run of
one day never pages.

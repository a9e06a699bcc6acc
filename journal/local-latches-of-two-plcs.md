# Two local latches showed as one

A local latch's id is its PLC's count of latches, and a new PLC counts from 1 again. The history had one row, from the first start to the last end. It kept the last end of that id on purpose,
so a boot that repeated the outcomes of an old latch also moved its end.

| option | verdict |
| --- | --- |
| The PLC starts its count from its clock | A technician replaces a PLC with the latch set, so each new one would latch at the same few ms. |
| The site adds a generation from its log | It forgets that after a week or with its disk, and would then report an old latch as new. |
| A table of every transition, paired by the reader | Independent of the order of arrival, but a new table to check, merge and migrate. |
| **The historian gives a latch the next free id if a report holds it after that id's release** | Chosen. No format changes. The digest of a site's orders leaves the count out, which the version covers. |

The ids depend only on the site's log in key order, so a rebuilt store gets the same ones. A latch that is set and cleared while the controller is down, and repeats a count, still has no row:
its records equal a boot's repetition.

Test: `TheLocalLatchesOfSuccessivePlcsHaveARowEach`.

# Rewriting the README, the simulation pages and the journal's index

**Problem.** The README and 22 pages about simulation had 35,000 words by `wc -w`, against a target of 13,000. Half of the README was
a table of faults. The saving was measured on four pages, and many passages narrated constants that the code already explains.

| option | result |
| --- | --- |
| Compress each sentence | Not tried. Earlier compression is what had made the pages cryptic. |
| Move whole pages into comments | Rejected. It lowers the count and leaves a reader with as much to read. |
| Drop the lists of keys, options and columns | Rejected. No other text defines most of them. |
| **Keep each reason, limit and format; cut the thresholds that the code names; give figures and known issues one page each** | 20,400 words. |

**The target is missed.** About half of what remains is reference tables, and `wc` counts each of their bars as a word. The
glossary doubled, because it lacked most terms of the field pages.

Three lists existed only in the manual and describe internals, so they became comments: the generator's traits, the conduit's
momentum equation, and the edits to SWMM's copy of a model. The table of 30 public models is gone, since `scripts/agreement.py` prints it.

**The journal.** Moving the entries into `decisions/` and `bugs/` would have broken the paths that comments and commits name, so
only the index separates them. To find outdated entries, a script listed each identifier that an entry names and the code lacks.
That flagged 59 entries, some of them falsely, and missed designs whose names had survived. Reading all entries gave about 120 with a status line.

**A wrong guess.** I expected the stale entries to be mostly bugs that were still called open. Most were fixes to an inference that a
later redesign had deleted: version 1 of the control block, the meter ledger's rules, and the cloudburst reserve.

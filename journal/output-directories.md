# What --force may remove

`run --force` removed `evidence/` and `state/` whole, with any user's file in them. `check --write-sites city.inp --force`
overwrote the model, and two `compare --force` on one directory mixed their runs.

| option | verdict |
| --- | --- |
| A list of the files written, made at the end of the run | a killed run and an older release leave none, and a file added during the run would be on it |
| Refuse a directory with any unknown file | people keep notes and plots beside results |
| Patterns of the names that a run writes, applied only beside a `run.json` | chosen |

The risk of patterns is a new kind of file that nobody adds: it would survive into the next run. Evidence files are therefore
recognised by their signature and not their name, since stale rows would corrupt an audit, and a test replaces a cluster run and
compares the directory with a fresh one.

Inputs are compared by inode, so links count. Every command holds `flock` on the directory itself, which needs no lock file and
ends with the process.

# Gaps, missing evidence and unfinished runs

## Problem

Any disk fault excused every gap of its site, so 527 acknowledged records were lost while P2 held. A real rollback that lost
nothing failed, because no fault was scheduled. A deleted file read as no rows, and passed. An interrupted run was `BROKEN`.

## Where to record acknowledgements

| option | verdict |
| --- | --- |
| list the database's keys when an injected fault destroys it | free, but blind to a file swapped from outside and to later edits |
| in the site's I/O module, beside the synced key | survives the historian's machine, but is the controller's claim, and adds to every site's cycle |
| by the historian's host, at each commit | chosen: 24 bytes for each run of records |

The list is lost with the historian's whole machine. Its first row says from when it is complete, and an earlier gap is
`incomplete`, not `held`.

An acknowledged record that is gone is a violation even if two disks died in the same minute. The alternative, to excuse it in the
audit, tells a utility that the promise held while its data is gone. The fault search applies the 30 minutes of the fault model
instead; 1 of 200 broad seeds destroyed every copy.

## Missing files

Requiring each file catches deletion but not truncation, since an empty `holding_back.bin` is the normal case. A seal with each
file's size catches both, and its absence marks an unfinished run. It has no checksum: whoever edits rows can edit the seal, and
the checkers judge the contents. With a defective file nothing is checked, because missing offers would read as violations.

A machine's directory that is left out is now `incomplete`. A span of leases that a machine declares lost with its power
still passes with a note: that is a fault within the model, and the rest of the site's evidence is there.

Of the 28 tests in `tests/audit/test_audit_command.py`, 24 fail on the previous release; three of those only because it has no such file.

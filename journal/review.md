# Review against the sources and the design

## A rollback could lose records silently

A disk that came back old lost its newest records with no `gap`, unless one had left the site or was an applied command.
`FaultTest.ARollbackOfRecordsThatNeverLeftTheSiteLeavesAGap` cuts the radio, makes all 40 sites log an alarm and rolls
every disk back. Without the fix it fails; with it every site has a gap.

| option | verdict |
| --- | --- |
| The historian treats the end of every epoch as unproven. | Sound, but every plain crash would leave a gap, and a gap would no longer mean a loss. |
| Each sample echoes the last synced key. | Adds a memory access to the simulator's idle path, for a value that matters once a boot. |
| The I/O module stores the key when it changes, and returns it with the boot counter. | Chosen. |

A real process repeats the key in its reply to each sample until a sample shows that the module has it, so a lost datagram
costs one period. The records of a cycle that dies between its sync and that reply can still be lost silently: the disk
and the module cannot be written atomically. Storing the key first would close that window, but a crash between the two
would then leave a gap for records that were never durable.

# Review against the sources and the design

## A rollback could lose records silently

A disk that came back old lost its newest records with no `gap`, unless one had left the site or was an applied command.
`FaultTest.ARollbackOfRecordsThatNeverLeftTheSiteLeavesAGap` cuts the radio, makes all 40 sites log an alarm and rolls
every disk back. Without the fix it fails; with it every site has a gap. 300 fault seeds passed on that change, with and without `--races`.

| option | verdict |
| --- | --- |
| The historian treats the end of every epoch as unproven. | Sound, but every plain crash would leave a gap, and a gap would no longer mean a loss. |
| Each sample echoes the last synced key. | Adds a memory access to the simulator's idle path, for a value that matters once a boot. |
| The I/O module stores the key when it changes, and returns it with the boot counter. | Chosen. |

A real process repeats the key in its reply to each sample until a sample shows that the module has it, so a lost datagram
costs one period. The records of a cycle that dies between its sync and that reply can still be lost silently: the disk
and the module cannot be written atomically. Storing the key first would close that window, but a crash between the two
would then leave a gap for records that were never durable.

## The code against what it relies on

| subject | read against | result |
| --- | --- | --- |
| SWMM's API | the source of 5.2.4: `swmm5.h`, `swmm5.c`, `massbal.c` | Property codes, units, the sign of link flows, the end of a run and the setting of links agree. `massbal_getFlowError` changes the report's errors by node on each call; nothing reads them, and a comment now says so. |
| SWMM's input format | the same source: tokens, option defaults, routing keywords, gauges, subareas, infiltration, inflows, time series, rule keywords | **Two mismatches, fixed with tests.** The start date of a gauge's rain file was ignored, so rain that SWMM skips fell silently. `FLOW_ROUTING XKINWAVE` and `EKW` were refused. |
| file syncs | the rule that `fdatasync` does not cover a directory entry | **Two omissions, fixed.** Evidence files never synced their directory, yet a plant checkpoint relies on their rows. A resumed plant appended to a journal whose rename its predecessor may not have synced. Neither has a test: no test here can drop a directory entry. The site's log was right, and rewrites a group after a failed sync. |
| SQLite | published descriptions of `PRAGMA synchronous` | WAL with `FULL` syncs each commit, and gateways hear of a commit only after it. A restarted historian may read a commit that its predecessor never synced, but it acknowledges an item only after a commit of its own. |
| datagrams | the definition of CMAC, and each restart case | CMAC has no nonce. Link and order keys depend on a random run id, so one `STORMMESH_KEY` may serve many runs. The replay window starts at the boot's time and needs no disk. The time service's keys are the same in every run; its answers carry the client's nonce. |
| IEEE 802.15.4 | known values; the standard's text was not consulted | 6 bytes of PHY header, 127 of frame, 21 of MAC overhead, 32 us a byte, 10 ms slots, 40 ppm and `macMinBE` 3 agree. |

Node, link and cross-section rows were read, but not compared line by line with SWMM's source.

## Design

- No include points to a later layer. Of the 40 largest repeated runs of six lines, those in `src` match by shape alone.
- Six files each had their own descriptor handling, error check or write loop, which is how two came to lack a directory
  sync. They now share `support/file.h`.
- Both hosts defined the drain timeout, and two unit conversions were defined twice. Two accessors had no caller.

## Left as it is

- The historian remembers an order's nonce only in memory. If it restarts between storing an order and answering, the
  client's retry stores the same order again under a new id.
- After every machine loses power at once, the clock resumes 2 s past its last saved value. A disk that delayed that save
  for longer lets the clock repeat an interval, and datagrams captured in it could be replayed once.
- Below about 135 kbit/s a slot leaves less than the standard's 2.12 ms transmit offset beside the longest frame. CSMA
  backs off in whole slots with a fixed exponent, where the standard uses 320 us periods and raises the exponent.
- Gravity is defined separately in the audit, the generator and the solver's kernels. The audit should share nothing with
  what it checks, and the kernels need a `float`.
- The plant's journal uses Boost's CRC-32 and the site's log its own CRC-32C. Merging them would change a stored format.

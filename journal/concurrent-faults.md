# Concurrent faults and concurrent operators

**Status.** Fixed. See [historian-checksums](historian-checksums.md) for flipped bits, [historian-catch-up](historian-catch-up.md) for the slow catch-up, and [audit-rollback-during-plant-outage](audit-rollback-during-plant-outage.md) for the unexplained gap.

## Problem

The chaos test injects one fault at a time, and gives each gate one operator. The fault search submits orders from inside the
simulator. Neither has two operators' programs retrying for one actuator while the historian restarts. `tests/concurrent_faults`
does, with rules taken from the manual alone. Its first two runs (60 sites, four launchers, 668 orders) passed the audit
and broke three of those rules.

## Findings

| finding | evidence | fix |
| --- | --- | --- |
| A release ended a lockout that was given after it | sent at 1,893 s and deferred by the catch-up; the lockout was sent at 2,268 s and `acknowledged` at 2,495 s; the latch opened at 2,520 s | a submission carries its age, and a release older than a lockout is refused |
| A repeated lockout was stored up to three times, and latched twice | 7 of 668 orders, some with every gateway up | the client echoes the id that it was given, and the historian uses it again |
| `superseded` was answered, and the order then acted | 12 of 67 final answers other than `acknowledged` | the answer stays `pending` while the I/O module would still take the order |
| `acknowledged` was answered for a lockout with a release after it | from reading the code, then a unit test; no run hit it | the answer is `superseded` |
| A truncated `historian.sqlite` failed every start | 9 restarts in the first seconds, and no order possible | the file is renamed and refilled; `quick_check` at each start |
| The audit reported an override without an order | a paused gateway logged its copy 135 s after the command, and the restored order took that time | a restored order is dated by its id |

## Options that lost

- **Make a lockout wait as long as a release.** The two retry loops would still race when the catch-up ends, and a crew would wait
  up to 15 minutes longer.
- **Have the historian stamp a deferred release.** A historian that is down stamps nothing, and that is the common case.
- **Have a release name the lockout that it ends.** It is the strongest rule, but the historian cannot name one while it catches
  up, and scripts would change. The age needs no shared clock. It leaves out one datagram's time in transit.
- **Refuse the stale release before deferring it.** This was the first version. It refused a release that a lost database had
  already executed (1 of 45 refusals), so the refusal now waits for the catch-up.
- **Find flipped bits in the historian's values.** An altered `time_ms` was still unnoticed 30 minutes after a restart, because
  replicas are compared by key only. Comparing contents would read the whole history at each start and cover only records. Page
  checksums in a VFS would break backups made with the stock `sqlite3`. Neither was built, so this is open.

## Wrong rules of the checker

- It took `superseded` as a state that never changes. What matters is that the order does not act afterwards.
- It expected a command after an override of a dry pump, whose protection outranks it.
- It took a restored file, which no historian had opened yet, as claiming to be current. Its heartbeat dates it.
- It took every exit status 2 for a refusal, also that of a client whose run directory had been erased.
- It assumed that the run's clock never stops. With all four launchers dead it stood for about 260 s, as designed, and 112 false
  violations followed. One launcher is now never killed.

## Lindmere: 2,400 processes

Development builds. Runs 1 to 3 had the same rounds and seed, on one loaded machine at 40 times real time. Runs 4 and 5 were on seven
machines at 50 times, with partitions, three power losses and 1% packet loss as well. The refill time runs from the historian's last
disk loss until the last acknowledged record is stored again, for each of two such rounds.

| run | change | refill, s | result |
| --- | --- | --- | --- |
| 1 | | 1,309 and 2,820 | 60 sites' logs stood still for 36 minutes. Routes had reversed during pauses, and one spool had 2,131 items, with up to 56 copies of one |
| 2 | a relay drops an item that its spool holds | never, and 1,390 | **an acknowledged record was lost.** It had not been refilled when its site's disk went, 47 minutes later. Also one P4 release violation |
| 3 | only if that copy is undelivered, or the route has just changed | 1,378 and 1,230 | no violation; at most 371 items and 8 copies |
| 4 | real machines | | after a power loss the unsynced list of acknowledgements was 1.4 MB of zeros, and failed every start of the historian |
| 5 | the list is synced, and zeros are dropped | 1,656 and 1,095 | no acknowledged record lost and no wrong answer to an order, but the first two open points below |

Run 2 was a wrong guess: that dropping a resent item costs only one retry. A relay learns of a commit up to 15 minutes late, and a site
resends once in 10 minutes. On a chain of 8 sites, the worst of 28 refills took 20 minutes with no deduplication, 31 with that of run 2,
and 20 with that of run 3. A ring whose route reverses twice left 598 items in a spool without deduplication, and 129 with it.

Open:

- `catching_up` lasted 35 minutes in run 3 and over 36 in run 5, for a few sites. The likely cause is that all three statuses with
  their progress were lost, and the next comes after 30 minutes. Had such a site held the only copy of an acknowledged record, 30 minutes
  between disk losses would not have been enough. Next: have the historian ask each site that it still lacks.
- In run 5 the audit called one gap of 2,834 unexplained, so P2 was `BROKEN`. That disk had in fact been restored, in a round that also
  killed the plant, and its boot record does not say `records_lost`. The audit was left as strict as it is. Next: see whether the plant's
  journal keeps the I/O module's synced key.

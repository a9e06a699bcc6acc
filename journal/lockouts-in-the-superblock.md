# A lockout's only record was in a bad page

## The problem

A PLC that is replaced loses its slots, and the site restores them from the last report in its ring. One unreadable or overwritten page can hold every report of a young lockout.
The actuator was then free under a crew until the historian sent the lockout again, which needs the radio.

## Options

| option | verdict |
| --- | --- |
| Log each report twice, 4 KiB apart | A quiet site needs hours or 128 filler records to get there. |
| Latch every actuator of a new PLC after a failed read | No order id exists to release it by, and damaged bytes that can be read look like a torn tail. |
| **Copy the reports with lockouts to the superblock, which has two copies in different pages** | Chosen. 172 bytes, written only on a change, and synced by the report's own commit. |

The first design replayed the copy as if it were a report. After a torn commit that would hide a new lockout from the comparison with the PLC, and its `applied` outcome would never be logged.
So a boot takes from the copy only the ids that both its log and its PLC lack. A failed write leaves an old copy, so it has the log's next key, and a later report of another version, or a later command, outdates it.

The copy only adds lockouts. It does not prove a release, since its write may have been the one that failed.

## A reboot between two restorations

A site restores one lockout with each decision. A boot that lacks records restored nothing to a PLC that had executed an order, since that order might be a release. But a restoration is an order too.
The first test failed the page before the first restoration and passed: that boot's report of an empty PLC was readable. With the page failing between two restorations, one or two of three lockouts stayed lost.
The PLC has the fact that was ignored: its last order is one of the stored lockouts and ended nothing. An evicted lockout that returns after a release looks the same, and then errs towards a latch that is marked as restored.

The same test found that a boot dropped the lockouts that the PLC held from the copy, so a second loss of the PLC during the restoration lost those.

## Tests

`LockoutsThatThePlcLostAreRestoredDespiteAnyBadPage` fails or overwrites each page in turn. `ARebootBetweenTheRestorations*`, `AStoredLockoutYieldsToALaterReport`.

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

## Tests

`LockoutsThatThePlcLostAreRestoredDespiteAnyBadPage` fails or overwrites each page in turn. `AStoredLockoutYieldsToALaterReport`.

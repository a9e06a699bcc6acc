# `rotate-keys` cut off the installed `watch` (S1, CN1, MT2)

**Found by** three testers. After `rotate-keys`, a `watch` that ran from a copy of `DIR` sent no lockout and kept removed accounts, in the phase `running` with no alarm.

**Cause.** The operators' link key follows the generation, and nothing gave the copy the new one. `watch` reads the store without that link, so it looked healthy.

The upgrade from 839d36b uses the rotation to shut out the copies that operators had. So the fix must tell the installed copy from a withdrawn one, and both hold the same bytes. The options were weighed, not built:

| option | verdict |
| --- | --- |
| leave the operators' key out of the rotation | a withdrawn copy gives orders for ever |
| hand the new key to whoever holds the old one during the rotation | the same for anyone who is running then, and a `watch` that is down misses it |
| publish it in the store, sealed with the key of the order copies | a withdrawn copy has the PostgreSQL URI, and backups would hold the key |
| hand it out by source address | any user of that machine gets it, and NAT breaks it |
| `watch` reads the historian's own file (chosen) | whoever can read that file has every key already, so nobody gains access |

**Fix.** `watch` asks the historians for the paths of their files, on a link whose key outlasts rotations and which gives nothing else. It keeps a readable path in `historian.location`.
`OperatorLinks` takes the keys from that file when they are later than the copy's, also for an order that is already waiting; `backup` does the same for its report.
All historians now have one key for operators, so one machine's file reaches them all. A `watch` that is told of later keys and cannot read them answers 503 with the remedy, which also fails its scrape.

**Tests.** The three of `tests/peers/test_installed_watch.py` fail without the fix: a rotation under a waiting order, with a withdrawn copy that stays shut out; two missed rotations with two historians; and no readable file.

**Cost.** The operators' key of a second or third historian changes at the first `apply`, `revoke` or `rotate-keys` after the upgrade. A `watch` on a machine without a historian still needs a new copy.
The start of `watch` waits a second longer for a dead historian.

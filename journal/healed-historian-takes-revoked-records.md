# A historian that was cut off during `revoke` took the revoked gateway's records (VO4)

**Found by** a tester of the fix in [missed-revocation](missed-revocation.md).

**How it showed.** The second historian ran, cut off, during `revoke R6`. R6, which had no path to anyone who would retire it, then logged 50 m3. All of the historian's paths returned at once, and both stores got 25 to 50 m3 from after the revocation.
It was a race between R6's retry and the historian's next question: the tester's script showed it in 3 of 7 runs before the fix, and in 0 of 7 after.

**Cause.** The sites' messages were deferred only after a start, or a pause of the process itself.

**Fix.** The trigger is now the first message after 3 s without one from any gateway, which covers a pause too. Peers do not count, because one on the same side of the partition has missed the revocation as well.
Paths may also return one at a time. So after such a silence a gateway's own records are withheld until another witness has answered, as after a start, but for at most 10 s.

| option | verdict |
| --- | --- |
| Defer whenever one gateway returns from a silence | One lost answer is such a silence. With many gateways and a dead one, uploads would often wait a second. |
| Withhold whenever no other witness has answered lately | Two lasting failures would hide the last gateway's site and the copies of orders in its log. |
| Withhold after a silence without a limit, if two witnesses answered just before it | Built first. A tester showed that it was a regression: with a dead peer, and only one gateway back after 4 s, that gateway's lockouts were never confirmed. |
| Withhold after every silence, for at most 10 s (chosen) | An order's command waits 15 s. A lockout matters more than a revoked gateway's records. |

**Tests.** `RevocationSurveyTest`. The first three of its five tests fail if only a pause starts the deferral.

**Cost.** With a dead gateway or peer, the first uploads after a partition wait up to a second.

**Left open.** A historian that has contact with the revoked gateway for 10 s, and with no witness that knows, still takes its records.

# Short revocations used up a pump's starts

**Found by** the independent test of permits, as 7 starts in an hour, and with 10% of the controllers dead as 8 (`lowland-town/60/5102/heavy`).

**Cause.** Each takeover stopped the pump that the PLC ran, since no grant covered it. The next revocation, a minute later, gave it back and the PLC started it.
After six such rounds the guard could not return it. The well then filled through four revocations, until the watchdog made the seventh start.

| a station takes over only | most starts in that city | saved in 46 towns, `back-to-back`, m3 |
| --- | --: | --: |
| always | 7 | 213,136 |
| with two starts left | 6 | 212,824 |
| once the runs at the end of a revocation are one even spacing old | 6 | 212,301 |
| **both** | 6 | 212,301 |

The second rule keeps the starts apart, and the first covers a start by the law just before a revocation. The spacing is capped at 10 minutes, which is how long the audit lets a handover outlast its cause.
This bounds no sum of starts strictly: the PLC's own logic knows no limit.

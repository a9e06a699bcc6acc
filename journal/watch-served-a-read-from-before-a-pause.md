# `watch` served a read from before its pause (BF2)

**Found by** [the check of 2,400 sites](final-check-at-full-size.md). For 2.4 real seconds after a pause, a `running` page showed six lockouts as in force that had been released up to 267 s before.

**Cause.** A read has the content and the phase of its start, but its lifetime counted from its end. On 2,400 sites a read of PostgreSQL takes 2.2 s, so one is always under way. One began 0.1 s before the pause, and was served after it.

**A wrong guess** came first: that [the historian had confirmed an old view](resumed-historian-took-an-old-report.md). Eleven small runs did not show that, and the store already had the releases.

**Fix.** A read that says `running` or `catching_up` and has taken over 6 s, the time after which a silent historian is `stalled`, is repeated once.

| option | verdict |
| --- | --- |
| Count the lifetime from the read's start. | The request that waits for the read still gets it, and a slow store's reads are no longer shared. |
| Publish such a read as `stalled`. | A store whose every read takes 6 s would never show as running. |
| Repeat until a read is fast. | That store would never answer. |

**Cost.** Such a store answers half as often. A second pause inside the repeated read still shows the bug.

**Test.** `DashboardTest.AReadThatAPauseHasOutdatedIsRepeated`, which fails without the fix. The tester's script showed the bug in 3 of 3 runs before, and 0 of 2 after.

# A resumed historian showed released lockouts as in force (BF2)

**Found by** [the check of 2,400 sites](final-check-at-full-size.md). Just after a pause of four minutes, one snapshot of a historian showed six lockouts as in force that its peer had released up to 267 s before.

**Cause.** A report counts as a gateway's answer if it is read within 10 s of a poll. An operator's request that had waited in the socket caused a poll at the resume. The next datagram was a report from the
pause's first seconds, which then confirmed the view. The gateways' drop notices would have ended that, but at full size the socket's buffer had overflowed. A pilot alone therefore does not show it.

**Fix.** `GatewayContact` takes 15 s without a tick, a message or a poll for a pause. Afterwards only the answers to polls from at least 5 s later count, so the socket is read before them.

| option | verdict |
| --- | --- |
| Ignore reports for 5 s after the pause. | A slow first commit outlasts that, and the old report is read after it. |
| Keep `is_cut_off` for 15 s after each new contact. | An idle historian does not poll, so each new lockout would show as `unknown`. Orders would still be judged by the old view. |
| Number the polls, or use each datagram's age. | Exact, but it changes the protocol or every layer between the link and the historian. Not built. |

**Cost.** After a stall of 15 s, a historian with peers takes releases and overrides 5 s later.

**What remains.** The fix relies on the socket's first datagrams being read within that time. The page still says `running` meanwhile, and omits the peer's new lockouts ([BF1](resumed-historian-said-running.md)).

**Test.** `GatewayContactTest.AReportThatWaitedThroughAPauseAnswersNoLaterPoll` failed without the fix.

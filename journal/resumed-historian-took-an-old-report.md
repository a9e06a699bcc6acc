# A resumed historian took an old report for an answer (BF3)

**Found by** reading the code, as a tester's wrong guess at the cause of [BF2](watch-served-a-read-from-before-a-pause.md). The check of 2,400 sites did not show it. A pilot later did, with a contrived trigger:
a resumed historian showed a lockout as in force that its peer had released.

**Cause.** A report counts as a gateway's answer if it is read within 10 s of a poll. After a pause, a poll can precede the reading of a report from the pause's first seconds, which then confirms the view.
A turn reads 8,192 datagrams and the socket holds about 10,000, so a tick can fall between them. An operator's request can also cause the poll. The gateways' drop notices end that state, unless the socket's buffer has overflowed,
and so do the peer's copies. The pilot therefore needs datagrams that fill the socket, and a pause of the sites and the peer for a second at the resume.

**Fix.** `GatewayContact` takes 15 s without a tick, a message or a poll for a pause. Afterwards only the answers to polls from at least 5 s later count, so the socket is read before them.

| option | verdict |
| --- | --- |
| Ignore reports for 5 s after the pause. | A slow first commit outlasts that, and the old report is read after it. |
| Keep `is_cut_off` for 15 s after each new contact. | An idle historian does not poll, so each new lockout would show as `unknown`. Orders would still be judged by the old view. |
| Number the polls, or use each datagram's age. | Exact, but it changes the protocol or every layer between the link and the historian. Not built. |

**Cost.** After a stall of 15 s, a historian with peers takes releases and overrides 5 s later.

**What remains.** The fix relies on the old reports being handled within 5 s. While a witness is silent, `RevocationSurvey` defers them for a real second, which is longer than that in a rehearsal above speed 5.
The page still says `running` meanwhile, and omits the peer's new lockouts ([BF1](resumed-historian-said-running.md)).

| pilot runs whose page showed the released lockout as in force | before the fix | after |
| --- | ---: | ---: |
| speed 2 | 4 of 4 | 0 of 4 |
| speed 10, where the page is read for too short a time to catch each case | 9 of 24 | 6 of 40 |

At speed 10 the store had the wrong state in 13 of the 16 runs after the fix in which it was read.

**Test.** `GatewayContactTest.AReportThatWaitedThroughAPauseAnswersNoLaterPoll` failed without the fix.

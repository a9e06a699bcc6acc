# A lockout outlasted its release, or an override stayed `pending`, after a partition

**Found by** `fault_search --partitions`, in 3 of 400 seeds from 720000000 and 2 of 300 from 730000000, and by `--historians --orders` in 1 of 640. None freed an actuator early.

A trace of each historian's orders, copies and attempts showed four causes. The earlier guess, that two historians had each taken a lockout, was right only for the first.

| seeds | cause | fix |
| --- | --- | --- |
| 720000003, 730001000 | A historian that was cut off took a lockout, whose copy was lost. After the partition it sent that lockout, or one that replaced it, at once, but asked for the copy again only after 90 s. Meanwhile a peer took or sent a release without knowing it. | With peers, an order that no gateway has logged is requested every 10 s. The limit of four requests without any record still protects a gateway that cannot upload. |
| 720000032 | A release by name had two parts. One waited for its copy, so the part with the request's id was executed first and listed as done beside a latch. | That part waits with the others. |
| 720000020 | Each override that nobody sent any more waited 10 minutes for its withdrawal, and each withdrawal restarted the timers of the others. Four of them took over 30 minutes. | One that this historian has stopped is withdrawn at once. Only an order that a peer's override can be waiting for restarts its timer. |
| 630002054 | After a partition, the report without a lockout was handled one commit before the outcome of its release. The historian took the lockout for lost, and sent it again. | With peers, a lockout that has vanished from a PLC is sent again only once the site's log is stored up to that report, unless the PLC is new. |

730001022 passes too, and was not traced. 720000040 no longer failed before the fixes.

| option | why not |
| --- | --- |
| A release by name also ends each lockout of its owner that a historian learns of later | Nothing proves that this lockout was given first. If it was not, its crew loses its latch. |
| Send no lockout without a copy once its command has ended | It would not latch while the gateways' disks fail. Not built. |

**Tests.** `FaultSearch.PartitionsRegression` with those seeds, and `FaultSearch.HistoriansRegression630002054`. Each failed before the fixes. They were applied together, so the table's assignment rests on the traces.

**Results.** With the four fixes, 2 of 1,600 new seeds of `--partitions` failed, with the two further causes below, and 0 of 230 of `--historians --orders`. After the last fix only 80 were run, and passed.

**Cost.** Up to four more requests for a copy. A release of several lockouts can wait 5 s longer.

**What is left.** A lockout whose command ended with exit status 1 can still reach a gateway in the seconds in which a peer takes its release. It then latches, and needs another release. No seed has shown that since.

## A fifth cause

In 750000088, 1 of 1,320 new seeds, the copy of one part of a release was lost. A peer had the part with the request's id and sent it, so the release was listed as done while an override still ran.
That part is now copied only after the others, which costs a release of several orders one more round trip to the gateways. `FaultSearch.ReleaseRegression750000088` failed before.

A tester then found that this release never timed out without a gateway (YO1): the part that waited counted as queued, which restarts the client's timeout. It now counts so only while the part that it awaits is queued.
`OutdatedView.TheTimeoutOfAReleaseOfTwoOrdersRunsWithoutAGateway` shows it.

## A sixth

In 790003034, 1 of 280 further seeds, a historian lost contact just after it took a release of two overrides. The operator's repeats kept only the part with the request's id eligible, so that was sent and executed first.
It now overtakes no part that precedes it in the queue. That seed failed before the change and passed after it, on the same commit. Later changes of the control law moved its timing, so it is no regression test, and this cause has none.

# An order stayed `pending` for half an hour, and a refused override could act (OR5)

## The backlog

**Found by** `fault_search --partitions`, seed 81300050: order 202 was `pending` 20 minutes after the last fault.

**Cause.** The partition was a wrong guess, and the order was not stuck: it ended at 10,390 s, and the check is at 10,080 s. Its site had been down while the operators gave 13 overrides and withdrew them.
Each needs its own refusal from the site. The site logged one a minute, to bound what replays can write, and dropped the others. So each took a retry, and 75 s where a release took 40 s.

**Fix.** The limit is a token bucket: one a minute, with a burst of 32.

| option | why not |
| --- | --- |
| No limit for an id other than the last | Two replayed orders would alternate, and fill the ring. |
| The historian ends a peer's override once a later lockout is applied | Sequences of two historians prove no order, and only a site's record makes a state final. |

**Cost.** Replays can write 32 more records for each actuator and boot. A backlog still takes one round trip for each order.

## The delayed copy

**Found by** a review. Faster refusals would have made it likelier.

**Cause.** A site kept only its last refusal. After another, a delayed copy of the first override ran, although its state was final.

**Fix.** A copy can act only at the order version for which it was signed. So the site counts the refusals that it has logged at this version, and keeps the key of the first. Before it takes an override, it reads those from its log.

| option | why not |
| --- | --- |
| A longer list | It only moves the limit. |
| A Bloom filter | It would refuse valid overrides, and each such refusal would fill it further. |

**Cost.** 8 bytes for each actuator. An override that follows refusals reads the log from the first to the last of them; one refusal costs a search and one sector. A refusal that the log has lost, or cannot read, protects no longer.

**Tests.** `OrderOutcomeTest.ABacklogOfWithdrawalsIsRefusedAtOnceAndReplaysOnceAMinute`, `.ADelayedCopyIsRefusedAfterLaterRefusalsAlsoAfterABoot` and `FaultSearch.PartitionsRegression81300050`. Each was seen to fail without its fix.

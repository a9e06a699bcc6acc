# The historian records outcomes

**Problem.** Each change derived the state of every order of its actuator again, from all history and from dates. A clock step revived or shortened
an override, a refill of 1,733 overrides delayed a lockout by 31 s, and the later of two overrides was known only to the historian that counted them.

| question | options | choice |
| --- | --- | --- |
| A PLC loses an override. | Send it again for its remaining time; or let it end. | It ends. The remaining time came from dates, which caused both clock bugs. |
| A pending override meets a restart of the historian. | Always `unknown`; the gateway's clock beside its copy; the machine's monotonic clock. | The last. The first drops a confirmed order at each `restart`. The second also covers a lost disk, but needs the age in each copy and a bound on a status's delay. |
| Which override wins? | The historian's count; the age at the site; the PLC's version. | The version. A count does not span historians, and no hop can measure the backhaul's delay. |
| The cost of a long history. | Delete ended orders; index them. | An index of targets and a set of open orders. Only overrides needed implicit successors, and the version replaced those. |

**Cost.** An override that is given after a local latch has ended, but before the historian has heard of that, is superseded and must be given again.
Two tests demanded that it act. It cannot be told from one that was given under the latch and delayed on the backhaul.

**Wrong guess.** A pending override first followed every change of the version while an earlier release was pending. `OrderSearch`, seed 13, then bound
one to a version in which the local latch was set, and it stayed `pending`. It no longer follows a report that has the latch.

## The second step: outcomes are stored

The table `order_outcomes` now holds the first record of each order and outcome, whether or not the order is known. That removed the search for
earlier reports, the dating of releases and local latches by reports, the shifting of sequence numbers, and the site's two extra records.

| question | options | choice |
| --- | --- | --- |
| Where do ends go? | Columns of `orders`; a table. | A table. A site's log often arrives before the gateway's copy, and an outcome does not say what kind of order it names. |
| When has an override expired? | By the site's dates; by a release that changes the version; by the site's refusal. | The refusal. Dates trust a clock, and a new version would also outdate another historian's override. |
| An override follows an earlier order. | Send it at once, and again with the new version; or wait. | Wait. With two versions, the refusal of the first copy could be followed by the execution of the second. It costs a round trip only if the earlier order is lost. The wait was first kept only in memory, so a restart dropped the override (seed 461). |
| Did a refused override act? | The site's flag "it has been due"; the log's commands. | The commands. The flag did not survive a crash, and made short overrides `unknown` that had never been commanded. |
| Is a restored order older than a request? | Yes if the request is younger than this boot; or only by proof. | Proof: this historian had it then, or the site's clock shows that the PLC did. The first is false with a second historian, whose later lockout a release by name would have ended. |
| A PLC loses a lockout. | Back to `pending`; or stay `acknowledged`, and send it again. | The second. What is sent is no longer a function of the state. |

**Costs.** A release by name no longer ends an order that a dead gateway returns later; that lockout latches, and is released again. A refusal at a site
that has lost records is `unknown` even where the old code said `superseded`.

**Kept.** The links between one author's lockouts, the evictions and the tickets each answer a failure that a test shows. So the historian's orders did not shrink
towards the review's 2,000 lines: they had 3,131, and have 3,195. The table of outcomes, the quorum and the proofs took what the inference had.

**Found on the way.** Every actuator counts its local latches from 1, and the key of `orders` has no actuator. Two latches at one site shared a row, so one was not listed.

## What the reference model found

| seed of `--orders` | finding | cause |
| --- | --- | --- |
| 39 | A release was acknowledged while its lockout was latched. | Two lockouts of one author were held, and the release ended only the older. The replacement now goes first. |
| 60 | A release was acknowledged that its PLC had never executed. | The rule for logs of 839d36b saw a report before its outcomes. It now reads the log in order. |
| 1160 | An override acted twice. | A new PLC has version 0, as the old one had before its first order, and a relay still repeated that one. The site refuses overrides that are older than its PLC. |
| 286, 461, 1073, 24 | The other checks: a wrong refusal, a dropped override, and two wrong verdicts of the audit. | A gateway counted as unread although its log was stored; the wait was not stored; a restored order had its site's dates; a released lockout's surge passed for runoff. |

Seeds 280 to 1779 had 3 failures before the last of these fixes: 1073, 1160 and 1519, which is the audit's verdict as in 24. At efbed76f, 700 new seeds from 300000001 all passed.
That is short of the 10,000 that were planned. Each of the 14 planted bugs of `--orders` shows within 50 seeds; the model alone checks for four of them.

## The tests of the known bugs

| bug | passing test |
| --- | --- |
| OR1, a release clears a latch that was set again | `P1AReleaseSparesALatchThatWasClearedAndSetAgainWhileTheControllerWasDown` |
| OR2, an unobserved latch | `ALatchThatNoControllerSeesEndsAPendingOverride`, `ALatchThatNoControllerSeesEndsAnOverrideWhateverTheDiskHolds` |
| OR8, a counter prolongs an override | `ARestartOfThePlcEndsAnOverrideWhateverItsClockAndTheDiskShow`, `APendingOverrideOutlastsAClockStepDuringTheHistoriansDowntime` |
| OR9, a step back revives one | `AStepBackRevivesNoExpiredOverrideThatItsModuleHasLost` |
| OR10, a clock that is ahead shortens one | `ABootWithAClockThatIsAheadShortensNoOverride` |
| OR11, a kill hides a restart | `ACrashAsAnOverrideIsStoredHidesNeitherItNorARestartOfThePlc`, `TheWaitIsExactAfterAStepOfTheClockAndTwoBoots` |
| OR12, one that acted is `expired` | `OneThatNoSampleShowsMayHaveActed`, `AShortOverrideIsAcknowledgedExactlyIfItsSettingWasApplied` |
| OR13, a latch's unobserved end | `AnOverrideThatAPastLatchSupersedesActsWhenItIsGivenAgain` |
| OR14, a release is dated early | `AReleaseIsNotDatedByAChangeOfTheVersionThatItDidNotCause` |
| OR15, a long history | `OnlyOpenOrdersAreVisited` |
| X2, a delayed override after a latch | `AnOverrideIsSentOnlyToTheVersionUnderWhichItWasTaken` |
| X3, an old disk and a slow clock | `AnOldDiskAndASlowClockSendNoExpiredOverride` |

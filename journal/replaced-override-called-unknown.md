# The command of a replaced override ended with `unknown`, and the override then started

**Found by** `fault_search --orders --historians`, in the search for more cases like [VO5](unknown-override-starts-later.md): seeds 710000035, 710000039, 710000113 and 710000189, of 200. The code before that fix failed in the same four.

**How it showed.** A later override withdrew one that was on its way. The command of the first ended with `unknown`, and the PLC executed that override 5 to 20 s afterwards.

**Cause.** A command is meant to wait until the site has answered the withdrawal, for at most 180 s past the override's end. That wait was skipped in two ways.

- The end was a date of the peer that had taken the override, or of this historian before its clock was set.
- The list of withdrawals that await an answer is in memory, and a restart or a step of the clock empties it.

**Fix.** With peers, the answer is `pending` while the stored order may still take effect. The limit counts the override's duration from when this boot found it, so no date is compared.

**Tests.** Both tests of `ReplacedOverride` fail without the fix.

**Cost.** After a restart, such a command waits until the site has refused the override or executed another order.

## The page, and a single historian

The page still listed a replaced override as `unknown` at once, and a deployment's only historian answered `unknown` after a reboot. In both cases an attempt in the mesh could start it.

- Readers of the present now list it as `pending` until its site has refused it or its duration has passed. The stored state is unchanged, because the historian's own decisions read it as "not to be sent".
- The answer waits with or without peers, and every historian asks the site at once to refuse an override that it has stopped. Without peers it used to ask only if another override was running.

`ReplacedOverride.ItIsListedAsPendingUntilItsSiteHasRefusedIt` and `.ItsCommandWaitsAfterARebootOfTheOnlyHistorian` show both.
Three tests of `OrderClocks` expected such an override to stay `unknown` for ever. They now expect the site's refusal, `superseded`, and still that the PLC never has it.

## An override that outlived its client

`watch` repeats an override until it notices that the client has gone. If its author's later release was taken first, the override followed that release.
The historian now refuses an override whose ticket precedes such a release: `DelayedRequests.AnOverrideThatIsStillRepeatedDoesNotFollowItsAuthorsLaterRelease`.
Refusing it after any later order of its author broke `TheNextRepeatOfARunningProgramIsTaken`, and was not kept.

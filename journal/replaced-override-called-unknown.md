# The command of a replaced override ended with `unknown`, and the override then started

**Found by** `fault_search --orders --historians`, in the search for more cases like [VO5](unknown-override-starts-later.md): seeds 710000035, 710000039, 710000113 and 710000189, of 200. The code before that fix failed in the same four.

**How it showed.** A later override withdrew one that was on its way. The command of the first ended with `unknown`, and the PLC executed that override 5 to 20 s afterwards.

**Cause.** A command is meant to wait until the site has answered the withdrawal, for at most 180 s past the override's end. That wait was skipped in two ways.

- The end was a date of the peer that had taken the override, or of this historian before its clock was set.
- The list of withdrawals that await an answer is in memory, and a restart or a step of the clock empties it.

**Fix.** With peers, the answer is `pending` while the stored order may still take effect. The limit counts the override's duration from when this boot found it, so no date is compared.

**Tests.** Both tests of `ReplacedOverride` fail without the fix.

**Cost.** After a restart, such a command waits until the site has refused the override or executed another order.

**Left open.** The page lists a replaced override as `unknown` at once, so an attempt that is already in the mesh can start it until the later order arrives. A deployment's only historian still answers `unknown` after a restart, without waiting for the site.

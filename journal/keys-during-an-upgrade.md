# `revoke` and `rotate-keys` failed at controllers of release 262807e

**Status.** Removed; see [fallbacks-for-old-programs](fallbacks-for-old-programs.md).

**Found by.** The independent test of the operator's tools.

**How it showed.** During an upgrade `revoke` exited 1, and a neighbour kept the revoked site's key.

**Cause.** Each file was written again with this release's fields, which the old parser refuses. An old program also reports the digest of
its own layout, so even an unchanged site seemed to run a wrong file.

**Fix.** A change of only the keys replaces the version and the key tables in the existing text, if the result parses to the intended
configuration. A program confirms with the digest of that text or with that of this release's layout.

**Tests.** `test_a_revocation_sends_no_field_that_the_released_controller_would_refuse` and
`ConfigDigest.MatchesAProgramOfThisReleaseOrOfTheOneThatWroteTheText`.

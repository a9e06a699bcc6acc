# An old copy of the directory revoked a reinstated site again

**Found by.** The independent test of the operator's tools.

**How it showed.** With the machines' files copied into a copy from between `revoke` and `--reinstate`, `apply` shut the new controller out.

**Cause.** The record followed the historian's file only where the count of revocations had risen, and a reinstatement keeps that count.

**Fix.** With an equal count, a site that the historian serves is not revoked.

**Test.** `test_an_old_copy_that_gets_the_machines_files_keeps_their_reinstatements`.

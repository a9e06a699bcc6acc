# `apply --reinstate` of a site without a row prints "Done.", and then blocks `rotate-keys` and `apply` (TT11)

**Status.** Fixed.

**Found by** a tester, at c8044460. Severity: low. Source paths are under `src/`.

**Promises.** DEP5, KEY3.

**How it shows.** N9 is revoked and removed, and `--reinstate N9` is given before its row is back. Both commands then exit 1 with "N9 does not answer",
although N9 is no part of the scenario. By the code, every `revoke` of another site exits 1 too, until N9 is revoked again.

**Cause.** The revocation is cleared (`operations/deployment/apply.cpp:114`), but the file that TT6 leaves `active` is not rewritten (`:125`).

**Fix.** `apply` refuses to reinstate a site that the scenario lacks, before it changes anything.

**Test.** `test_a_revoked_site_is_added_again_only_with_new_keys`.

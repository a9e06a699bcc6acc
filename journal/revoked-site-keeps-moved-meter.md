# An outfall whose meter has moved away from a revoked site stays with that site (TT6)

**Status.** Fixed.

**Found by** a tester, at c8044460. Severity: low to medium. Source paths are under `src/`.

**Promises.** PAG3, MET9; SCA3 by the code.

**How it shows.** R6 dies, is revoked and removed, and its meter is wired to N4, as the manual says. The next spill's alert has `outfall=""`.
If R6 is removed without `revoke`, it has `outfall="CSO_R6"`. By the code, SCADA takes the quality of that outfall's `Spilling` and `Volume` from
the revoked site, permanently (`operations/scada/node_state.cpp:112`). It needs a new site with a lower index than the revoked one's.

**Cause.** `apply` never rewrites a revoked site's file (`operations/deployment/apply.cpp:474`), so it stays `active` after the removal, and
`operations/deployment/deployed_city.cpp:107` checks only that state.

**Fix.** The deployed city also takes a site as out of service if the historian's catalogue has retired it, which holds for a revoked one. Rewriting the revoked file was rejected, by reasoning: it would not repair a directory whose removal is past.

**Test.** `test_an_outfall_follows_its_meter_from_a_revoked_site`, which fails on the programs of 210266ca. The tester's script exited 1 before and 0 after.

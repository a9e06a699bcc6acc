# A site that `apply` adds or renames at an unmetered overflow never detects a spill (TT2)

**Status.** Fixed; see [spill-witnesses](spill-witnesses.md).

**Found by** a tester, at c8044460. Severity: high to medium. Source paths are under `src/`.

**Promises.** MET8, DEP5, ALM1.

**How it shows.** No fault. CSO_R2 has a crest and no meter, and R2 is added by the manual's procedure; `apply` prints "Done." Its level is
15 cm over the crest for 10 minutes. No `spill` alarm is raised, and the return has empty figures and 0% coverage. The same files,
commissioned at once, give the alarm and a spill of 600 s. A rename (`--rename`) ends a monitoring that worked. No later `apply` repairs it.

**Cause.** A node stays with whichever site has once listed it, even a retired one, or one that has no crest for it
(`operations/deployment/planner.cpp:210`, `:214`). `reindex_crest` (`:247`) then drops the new site's crest with no warning. By the code, a site
with the standard map does not get the node's meter either, and a crest does not return when another site's meter is unmapped.

**Script.** `tests/known_bugs/scripts/added_site_never_detects_spill.py`, also with `--rename`

# The commands no longer serve the programs of release 262807e

**Problem.** A review found three paths in the rollout that ran only against old programs, which no test starts.

| deleted | what it did | now |
| --- | --- | --- |
| The second digest, and the splicing of keys into an old file's text | [`revoke` and `rotate-keys` worked](keys-during-an-upgrade.md) at a controller that had not been restarted. | A program of any earlier release refuses the new file, and the command exits 1. Finish `restart` first. |
| A site's own word for its uploads | `rotate-keys` [did without](rotation-stall.md) a historian's answer. | It waits for a historian's stored keys. The field stays reserved, since later ones follow it. |
| The padding of a status of 262807e | `restart` reached those programs. | They seem silent. Restart them with their service manager. |

| kept | why |
| --- | --- |
| The padding of a status of 839d36b and c804446 | Their upgrade starts with `restart`. |
| Control block version 1 | An upgraded site would take no lockout until its PLC is reprogrammed. |
| The old layouts of a plant's state, a trace and a cluster's results | They decode stored data, and `test_an_interrupted_run_of_a_release_resumes` reads one. |

**Tests.** `test_a_revocation_before_the_first_apply_keeps_the_released_settings` replaces the two tests of the splice. It checks that the rewritten file keeps the value of every field that both releases have.

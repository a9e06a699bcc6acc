# With a relative `store`, the commands used a file that the historian did not

**Status.** Fixed. `restore` now needs `--store` in the case that this entry first left open.

**Found by** the independent test of earlier leads. A pilot's historian moved from the deployment's directory to its installed place.
`restore` then wrote a file that it never read, and a later `backup` copied that file, with 1 of the 6 m3, and said "verified".

**Cause.** A relative `store` is relative to `historian.toml`, and there are two copies of that file. The same happens with an absolute path
on an operator's own machine.

**Fix.** `backup`, `report` and `export` check that the file is the historian's. A running historian commits every second. If it answers for 3 s while
the file does not change, they refuse and say what to set. `restore` prints the path that it has written.

**What is left.** `restore` runs while the historian is stopped, and cannot know where it will next be started. Refusing every restore to an absent
relative store was rejected, since that is the documented recovery of a pilot after a disk loss. So the historian can still start empty after such a
restore. The backup stays intact, and the next `backup`, `report` or `export` names the cause.

**Test.** `tests/deployment/test_store_location.py`.

**Cost.** Those commands wait up to a second for a commit, and 2 s if the historian is stopped.

## A second look

| option | why not |
| --- | --- |
| `commission` writes an absolute path | The packaged service cannot write there, and an upgrade would move the store of an installed historian. |
| `restore` refuses if no historian has run in the directory | A backup of a relative store exists only if one has, so the harmful case passes. |
| An installed historian merges the store of the deployment's directory | The packaged service cannot read it. |
| `restore` looks into the package's directory | It covers one place on one machine. |
| `restore` always needs `--store` for a relative store | Complete, but it breaks the documented recovery of every pilot. |

The last is the only complete one. `test_a_restore_reaches_an_installed_historian*` is the expected failure.

## The decision

The last option was taken. A restore is rare and urgent, and a historian that starts empty after one looks like a failed backup. The price is one option, and the refusal prints both forms of it.

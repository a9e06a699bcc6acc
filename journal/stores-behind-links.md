# A store behind a symbolic link

**Problem.** SQLite resolves a link and keeps the `-wal` beside its target. Our code appended `-wal` to the path as given. A restore of a damaged store kept 0 of
20 records and dropped an acknowledged lockout, and it replaced the link by a file on the wrong disk. The same error affected setting a malformed store aside, the
check of a log's lineage, the restore's lock, a move, and a backup to a link.

| option | verdict |
| --- | --- |
| refuse links | A link to a data disk is an ordinary installation. |
| `weakly_canonical` where the configuration is parsed | It does not follow a dangling link, which is what a lost store looks like. A running historian would also miss that its link has been replaced. |
| **`follow_links` in the connection, the backup and the restore** | Chosen. Messages keep the operator's path, and a commit fails once the link names another file. |

Links to directories needed nothing, except that `link/..` must not be simplified as text.

**A test that proved nothing.** The first version of `LinkedStore` copied a killed historian's directory back with `overwrite_existing`, with which
`std::filesystem::copy` silently copies no directory. Only the one test that expected a refusal showed it. The fixture now asserts that the `-wal` has content, and all eight
tests fail with `follow_links` disabled.

**Tables of the operator's own** had the same kind of cause: the list of tables to copy came from the file, not from the schema. The salvage also took their pages for
orphans, so a table with the columns of `level_rows` could add levels.

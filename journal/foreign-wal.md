# SQLite applied an old `-wal` to a copied store

**Found by.** A review of the limits of backup and restore.

**How it showed.** A file from `sqlite3 .backup` or `cp`, beside the `-wal` of another time, became a mix of the pages of both.

**Cause.** SQLite applies any `-wal` whose own checksums hold. The only test was the header's journal mode, which such a copy keeps.

**Fix.** Each commit writes a random id and its predecessor's at the end of one page. The database's own copy of that page must have an id that
the `-wal` names, which holds at any stage of a checkpoint. Otherwise readers refuse the pair, and the historian sets the `-wal` aside.
Setting a good one aside would lose commits. So a flipped bit in the id is tolerated, and a `-wal` in which `VACUUM` or `.restore` has written
every page fits any file. The commit counter lost: two stores can have equal counts, and reading it needs a decoder of SQLite's rows.

**Tests.** `StaleLog.*`.

**Cost.** One more statement in a commit, on a page that it wrote already.

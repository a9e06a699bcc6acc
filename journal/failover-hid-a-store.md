# After a failover, `backup`, `export` and `report` missed a PostgreSQL store (AT3)

**Found by** a tester of the operator's tools. The second of two historians had the URI `db1,db2`, `db1` lost power, and `db2` was promoted.
The three commands then failed on the first historian's SQLite file, which was on another machine. If that file was local and its historian down, `report` exited 0 with 0 of 10 m3.

**Cause.** libpq waits 5 s for a silent host at each connection, and `StoreSelector` waited 4 s for its first readings. A store that had not been read ranked as one that cannot be opened.

**Fix.** A command that selects once waits for every first reading. That costs it little, since it already waited for those threads when it destroyed the selector.
`watch` selects again at each read, so it waits beyond the 4 s only while no store is readable. A longer timeout would fail again with three hosts, or with a `connect_timeout` in the URI.

**Test.** `test_a_backup_waits_for_a_store_whose_first_host_is_silent` was seen to fail without the fix. The tester's script passes, also with `--stale`.

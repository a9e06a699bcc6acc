# With a full destination, `backup` and `restore` blamed the source (AT1)

**Found by** a tester of the operator's tools. `backup` onto a full disk failed with ".../historian.sqlite: database or disk is full", which told the operator that the live store's disk was full. Nothing was lost.

**Cause.** `VACUUM INTO` runs on the source's connection, whose path begins each of its errors.

**Fix.** That statement only reads its source. So SQLite's codes for a full disk, a failed write and a failed sync now name the destination. Other errors, such as a failed read, still name the source.

**Test.** `SqliteFileWithLog.AFailedWriteOfABackupNamesItsFileAndNotTheStore` was seen to fail without the fix. It uses a limit on file size. The tester's script fills a real file system, and passes.

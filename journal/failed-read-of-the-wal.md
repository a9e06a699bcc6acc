# A failed read of the -wal file set an intact store aside

**Found by** the independent test of the record of orders, which failed every 17th `pread` of a running historian. The store was renamed
as malformed, and its levels left the view.

**Cause.** A verdict of damage counts only if no read failed, but `SQLITE_FCNTL_LAST_ERRNO` covers one file, and only the database was asked.

**Fix.** `has_io_error` asks the -wal file too.

**Test.** `StoreDamage.P2NoFailedReadOfTheWalSetsAnIntactStoreAside`.

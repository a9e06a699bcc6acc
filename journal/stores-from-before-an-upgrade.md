# Two tools mishandled a store from before an upgrade

**Found by** the independent test of the operator's tools.

- `backup`, `report` and `export` refused the store of a historian that had not been restarted. They read it through a migrated copy, saw no commit, and blamed another file. They now ask the connection whether it is a copy. Test: `AReaderOfAnEarlierVersionKnowsThatItHasACopy`.
- The repair of a row ignored a backup without checksums, and deleted the row. It now computes them. Test: `ABackupWithoutChecksumsRepairsARow`.

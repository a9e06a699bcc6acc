# Each interrupted `backup` or `restore` left a copy of the store (AT2)

**Found by** a tester of the operator's tools. Each SIGTERM or SIGKILL left one `*.partial-PID` of the store's size, which no later command removed.

**Cause.** Only a destructor deleted it, and the next process has another id.

**Fix.** The writer holds a lock on `*.partial-PID-lock`. Before it starts, it deletes every such set of files in its directory whose lock is free. A partial file is never the only copy of anything.

| option | verdict |
| --- | --- |
| a signal handler | It misses SIGKILL and a power loss. |
| delete it if that process id is unused | The writer may be on another machine that mounts the directory, or in a container. |
| lock the database file itself | The snapshot replaces that file, and closing a second descriptor drops SQLite's own locks. |
| delete only those of the same name | Backups often have the date in their names. |

**Limit.** What an earlier release left has no lock file, and stays. Delete it by hand.

**Test.** `SqliteFileWithLog.ABackupDeletesTheFilesOfAKilledOneAndKeepsThoseOfARunningOne` was seen to fail without the fix. The tester's script passes.

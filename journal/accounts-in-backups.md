# Accounts in backups

**Problem.** With one historian, every copy of the accounts was on its disk. After a restore, `watch` found none, took that for a deployment without logins, and served anyone.

## Keeping the accounts

| option | verdict |
| --- | --- |
| A table of the store | Every reader of the store gets the hashes; see [logins](logins.md). |
| A second file beside the backup | People copy one file to the other machine. |
| A plain table in the backup, with mode 0600 | The historian has a user of its own, and reads the backup to repair rows. |
| An encrypted table in the backup only | Chosen. The key is derived from the historian's copy key, which `restore` needs anyway. |

`restore` merges, so an old backup undoes no removal that any copy still knows. `backup` merges the accounts of the file that it replaces, or the first nightly job after a loss would erase the last copy.

## Failing closed

No single trace survives every loss, so there are three.

| trace | survives |
| --- | --- |
| `requires_logins` in `deployment.toml`, written before the first account | the loss of the accounts, if the TOML files were copied since |
| the table in the backup, also if it is damaged | a directory that was copied before the first account |
| `--tls-cert` or `--proxy-key-file` on the command line of `watch` | the loss of everything. Logins from another machine need one of them, or a proxy |

Requiring a login in every deployment would be complete, and would make a shadow pilot on one laptop start with an account. Staying closed until a historian denies having accounts would hide the page that says that the historian has stopped.
That left an old copy of the directory open; [old-copy-needed-no-login](old-copy-needed-no-login.md) closed it.

## Who writes to the store

`backup` wrote the keys of its records, and its reports of damage, through a second connection. It now sends both to the historian, in chunks of 1 KiB.
A file beside the store would not serve PostgreSQL. Letting the historian read the backup would stop its commits, and the file may be on a disk that it cannot reach.
The cost is that a stopped historian does not learn of a backup. The gain is that reported damage is repaired at once, where it used to need a restart.

# `backup` saved the store that the historian had left

**Found by.** The independent test of the operator's tools.

**How it showed.** A move from PostgreSQL outlasted `apply --wait-s`. `backup` then exited 0 with a file that lacked all later records.

**Cause.** The deployment's directory names the new store only once the historian has confirmed it, and only an SQLite file is checked for commits.

**Fix.** `backup`, `report` and `export` exit 2 while the historian's pending configuration names another store.

**Test.** `test_the_old_store_of_an_unconfirmed_move_is_not_backed_up_or_reported`.

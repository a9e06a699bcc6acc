# A `watch` that could not write `historian.location` exchanged no accounts (VO2)

**Found by** a tester. A `watch` that started on a full disk kept a removed account, and after a minute refused every release, beside a healthy historian.

**Cause.** Each exchange first located the historian's file and saved its path. The failed write threw, so the exchange never ran.

**Fix.** A failed write is logged, and the path stays in memory, for every `OperatorLinks` of the process. Only ignoring the error would have left that `watch` on the old keys after `rotate-keys`, since the exchange and the orders both read the path from the file.

**Test.** `test_a_watch_that_cannot_save_the_location_follows_keys_and_accounts`.

The first fix did not retry the write, so another command on that copy, such as `backup`, followed no rotation until `watch` restarted. Each exchange now retries it, and the test waits for the file.

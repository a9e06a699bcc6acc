# A burst of lockouts exhausted `watch`

**Found by** a tester (LM7). Of 960 lockouts at once, 270 to 420 failed with "Too many open files", and `watch` grew to 5 GB.

**Cause.** Each order parsed the deployment's files and held two of 1,024 descriptors.

**Fix.** The links are parsed again only when a historian's file changes, and the server raises its soft limit of descriptors to the hard one.

**Test.** `test_more_lockouts_wait_at_once_than_the_soft_limit_of_descriptors_allows`.

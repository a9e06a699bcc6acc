# A burst of lockouts exhausted `watch`

**Found by** a tester (LM7). Of 960 lockouts at once, 270 to 420 failed with "Too many open files", and `watch` grew to 5 GB.

**Cause.** Each order parsed the deployment's files and held two of 1,024 descriptors.

**Fix.** The links are parsed again only when a historian's file changes, and the server raises its soft limit of descriptors to the hard one.

In one run of the tester's script, on a machine with a load average of 160, all 960 were stored and `watch` peaked at 312 MB. Of the 93 answers within its two minutes, 16 said that no gateway had confirmed a copy within 15 s; that was not traced.

**Test.** `test_more_lockouts_wait_at_once_than_the_soft_limit_of_descriptors_allows`.

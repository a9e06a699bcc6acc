# Viewers of a frozen store blocked `stormmesh lockout URL`

**Found by** a review (S2). With a paused PostgreSQL server and 20 open pages, three of three lockouts failed with "nothing was sent".

**Cause.** The command first reads `/api/clock`. All GETs shared 16 threads, which waited for the store.

**Fix.** Only the three paths that read the store use those threads. A request also gives up 30 s after its arrival, since pages that retry would otherwise use up the descriptors.
A thread for each GET would have had no bound.

**Tests.** `test_viewers_of_a_frozen_server_delay_no_request_that_needs_no_store` and `DashboardTest.AViewerDoesNotWaitForAFrozenReadBeyondItsTimeout`.

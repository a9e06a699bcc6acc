# A list of URLs ended at a `watch` that had missed the account

**Found by** a tester. The first `watch` reached no historian and lacked a new crew's token. The crew's lockout exited 2, although the second `watch` would have taken it.

**Cause.** The command took every status below 500 for a refusal of the order. But 401 and 403 judge the login, by one process's copy of the accounts.

**Fix.** After either, the command goes on to the next URL. It still exits 2 if no `watch` may have sent the order.
Answering 503 from a `watch` with unconfirmed accounts was rejected: it would hide every wrong password while the historian is down.

**Cost.** A wrong password counts once at each `watch`. A removed account reaches a later `watch` that has missed the removal, as it could by that URL alone.

**Test.** `test_a_list_of_urls_passes_a_watch_that_has_missed_the_account`, which was seen to fail without the fix.

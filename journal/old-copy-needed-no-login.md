# A copy from before the first account served the dashboard with no login (KL2)

**Found by** the review of [accounts-in-backups](accounts-in-backups.md).

**How it showed.** `watch` on such a copy answered `/api/state` to anyone while it reached no historian. By the code it did so also while it read a running historian's store, as after `rotate-keys`.

**Cause.** Only a historian can tell that copy of the accounts, and `watch` took silence for a denial. Its checks of isolation ran only with accounts.

**Fix.** A deployment's `watch` without accounts answers 503 until a historian has answered it once. From then on the limits of a `watch` with accounts hold: 503 while it is cut off from a running historian, and after 12 hours of silence.
If the first exchange fails, it makes a second, of up to 7 s, before it listens, since a historian that starts beside it needs a moment.

| option | why not |
| --- | --- |
| Close only a copy, known by its path or inode | A copy that is restored over the original has both. |
| Close whenever no historian answers | It hides the page that says that the historian has stopped. |
| Remember the answer in the directory | The next copy would carry it. |

**Cost.** Without accounts, a `watch` that starts while every historian is down listens at least 7 s later (a tester waited over 10 s in all), and shows one sentence in place of the last state. Prometheus then pages `StormmeshWatchDown`, not `StormmeshHistorianDown`.

**What is left.** A `watch` that was answered before the first account, and by no historian since, shows the last state for 12 hours. A removal is missed in the same way.

**Tests.** `test_a_copy_from_before_the_first_account_requires_logins_without_a_historian` was seen to fail without the fix. `test_a_watch_without_accounts_shows_nothing_once_it_is_cut_off` was not run without it.
`test_a_watch_without_accounts_shows_that_its_historian_has_stopped` keeps the page.

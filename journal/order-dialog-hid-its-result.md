# The page hid the order form, or misreported an order that was not stored (PG11, PG13)

**Found by** testers of the pages.

| how it showed | cause | fix | test in `test_watch_page.py` |
| --- | --- | --- | --- |
| With both historians dead, a lockout ended with "Check that stormmesh watch is running" (PG11). | The page gave up after 30 s, which is the server's own timeout with two historians. | It waits 60 s, so the server's "the historian did not answer" arrives with three too. | `test_an_order_waits_for_the_servers_timeout_with_three_historians` |
| An operator was demoted, and the open dialog closed as after a stored order (PG13). | A changed login or list of sites reloaded the page at once. | The dialog says that nothing was sent and loses its button. The page reloads when it is closed, and never during a request. | `test_a_dialog_says_that_nothing_was_sent_before_the_page_reloads` |
| The page had no order form while its store could not be read. | The form was hidden in the phase `waiting`, although an order needs no store. | It is hidden only when the run has ended. | `test_a_lockout_can_be_given_while_the_store_cannot_be_read` |

Before the fixes two tests failed, and the one for PG13 still waited for its text when the run was stopped.

**Cost.** If `watch` freezes, the dialog waits 60 s instead of 30.

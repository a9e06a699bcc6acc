# A running override was listed as ended by one that nobody sent

**Found by** a tester (CR7), after the death of the historian that had taken the second override. One historian with a lost disk had the same fault.

**Cause.** Nobody asked the site for the second one's outcome, so it might take effect until its expiry, up to 7 days later.

**Fix.** Once the site has been reachable for 10 minutes with nothing else to receive, it is asked to refuse that override. A single historian does so only while another override runs.
Doing it always failed three tests that expect `unknown` after the loss of the store.

**Cost.** If a site uploads for 10 minutes but receives no order, a peer can withdraw an override that is still sent. It is then `superseded`, and never acts.

**Tests.** `test_the_site_refuses_an_override_whose_historian_has_died` and `OutdatedView.AnOverrideThatIsNoLongerSentDoesNotEndTheRunningOne`.

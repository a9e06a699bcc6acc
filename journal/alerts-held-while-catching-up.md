# No alert ended while the historian was catching up (XC4)

**Found by** a tester.

**How it showed.** With a new disk beside a dead peer, a historian stays `catching_up` although it hears every site. A spill's alert never resolved, so a second spill sent no page.

**Cause.** The rules held every alert unless some `watch` was `running`.

**Fix.** That branch now holds only the alerts whose site has no `site_reporting` series, which are those of the store, and all in an outage. Another branch already holds those of a site that no historian hears.

**Test.** `test_an_alert_ends_while_a_historian_that_hears_its_site_is_catching_up`.
Each new test was seen to fail with the fix undone. The tester's script exits 0 with it.

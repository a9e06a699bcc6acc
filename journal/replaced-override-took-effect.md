# An override that a later one had replaced took effect

**Found by** a tester (CR2). Two historians each took one override for a site that was down. The earlier one started when the site returned, and held the gate for a day.

**Cause.** The later one's copy withdrew only overrides of earlier boots, and the historian that took the later one had the earlier as `unknown`, so it had nothing to withdraw.

**Fix.** Both withdraw it now. The later one waits for that outcome, as it does with one historian. The sequence in the first copy decides which is later, and the id breaks a tie.

**Test.** `test_a_later_override_at_the_peer_withdraws_the_earlier_one`.

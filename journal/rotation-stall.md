# `rotate-keys` timed out although the historian had every record

**Found by.** The deployment tests, on a loaded machine.

**How it showed.** "... has records that have not reached the historian" before step 3. The tests had raised `--wait-s` to 300.

**Cause.** The command waited for each site to learn of its commit. A relay that acknowledged a sender after that sender's items were
committed named its own spool's end, and then never reported that commit. The sender asked after 15 minutes, and so at each hop.

**Fix.** A relay reports the commit to every sender that it has acknowledged. One lost frame still costs 15 minutes, so the command also asks
the historian for its stored keys. With a historian of 262807e, which does not answer, it waits for the sites as before.

**Tests.** `Delivery.ASenderIsToldOfTheCommitThatItsAcknowledgementNames`. The tests of `rotate-keys` use the default `--wait-s` again.

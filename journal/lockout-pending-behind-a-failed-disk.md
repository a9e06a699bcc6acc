# A lockout latched behind a relay with a failed disk, and stayed `pending`

**Found by** a tester, once: `pending` for 40 minutes, and acknowledged a minute after a restart of the historian. A chain in the unit tests repeats it every time.

**Cause.** Such a relay passes on orders and statuses, but cannot spool records. Where it is the only route, the site's outcome and report never arrive. A site also sent its report as a status entry, but only to a historian that had restarted.
The historian then did not know the PLC's version either, so no later lockout latched.

**Fix.** A site that receives a lockout while its oldest unacknowledged record is 5 minutes old sends that entry too. Doing so for every repeat would add traffic to each ordinary lockout, whose first retry precedes its acknowledgement.
Doing so for a release would have it executed again for each new version, since only a record acknowledges a release.

**Cost.** One status entry for each attempt at such a site. The acknowledgement takes 5 to 7 minutes.

**What is left.** A release there is executed but stays `pending`, and overrides wait, until the relay is repaired.

**Test.** `StalledUpload.ALockoutIsAcknowledgedAlsoAfterARelease`. Its first step failed without the fix, in 12 of 12 variants of the relay and its fault.

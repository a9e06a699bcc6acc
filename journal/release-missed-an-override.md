# A release was `acknowledged`, and its author's override stayed

**Found by** a tester (CR10), for a release within 2 s of the end of a short partition.

**Cause.** Any message of a gateway after a poll counted as proof of a current view. The gateway had yet to repeat the uploads that the historian had missed.

**Fix.** The gateway marks its report while another historian has more. The historian waits for unmarked reports, and commits what it has received before it decides. A gateway of an earlier release marks nothing.

**Test.** `MultiplexerTest.AReportConfirmsNoContactWhileAnotherHistorianHasMoreUploads`.

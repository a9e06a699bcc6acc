# A passing read error made a site forget a lockout

**Status.** Replaced. [control-block-version-2](control-block-version-2.md) and [order-outcomes](order-outcomes.md) removed this inference from the PLC's registers, and the expected failures that it left.

**Found by.** The third independent test of orders. It was a regression of the change that serves lockouts despite an unreadable sector.

**How it showed.** A latch was cleared by hand while its controller was down and cut off. The lockout's sector was unreadable for the boot's first 70 s.
No later boot restored the latch, and the pump ran.

**Cause.** That boot compared the zeroed words with an older override's report, and concluded that a latch of the site had ended. Its reports of that
replaced the lockout in every later replay.

**Fix.** Of the reports before an unreadable range, a boot keeps only an operator's lockout.

**Test.** `ALockoutThatWasClearedByHandReturnsOnceItsSectorIsReadable`.

**Cost.** Such a boot does not log a site's latch that came and went while the controller was down.

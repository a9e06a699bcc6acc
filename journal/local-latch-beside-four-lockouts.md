# Beside four lockouts, the local latch was listed as ended

**Found by** a tester (CR8). Beside three lockouts it also counted as the fourth, although it takes no slot of the PLC.

**Cause.** A report has four ids. The historian took the latch's absence for its end, and the site logged no end for a latch that its last report lacked.

**Fix.** The site logs that end, and beside a full report the historian keeps the latch in force until then. A fifth id would have changed the status entry, the records and a table.

**Test.** `SiteLatch.TheLocalLatchTakesNoSlotAndIsListedBesideFourLockouts`.

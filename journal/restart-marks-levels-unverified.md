# A plain restart marked levels as unverified (XT5)

**Found by** a tester. Each `stormmesh restart` of ten sites left 1 to 5 levels with `is_verified` = 0, the mark of an edited row.

**Cause.** Two boots of a site report different readings for one sample period. The statement that inserts the second moves it by 1 ms, so the program did not know its time, and gave it no checksum.

**Fix.** The statement gets the checksums for moves of 1 to 4 ms, and selects one. Reading the stored rows first would cost a round trip to PostgreSQL for each level, and PostgreSQL has no function for the checksum.

**Test.** `Backup.BothLevelsOfATimeThatASitesClockRepeatsAreKept`, seen to fail without the fix.

**Left open.** A sixth different reading of one site in one sample period is still marked.

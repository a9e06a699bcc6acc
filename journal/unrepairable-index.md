# One flipped bit kept the store closed

**Found by** the independent test of the operator's tools.

With a flipped page type in an empty index, or a zeroed first sector, the historian never opened its store, so no lockout could be given.

**Cause.** `quick_check` accepts that page and `REINDEX` fails on it, so the file was neither repaired nor set aside. A zeroed header gives another error code.

**Fix.** The file is set aside if the repair itself meets corruption with no I/O error, or if its header is zeros.

**Test.** `Salvage.TheHistorianStartsOnDamageThatNoCheckOfTheStructureReports`.

# `plant.result` changed its layout within one format version

**Found by** a review of dd2032a, which put three checksums before the last field of a cluster's `state/plant.result`. The file of
8a19843 has the same version, and could no longer be read. Only the launcher of an unfinished run reads it.

**Fix.** The checksums follow the last field, and are 0 in a file that ends before them.

**Test.** `PlantResultTest.ReadsTheLayoutOfRelease8a19843AndThePresentOne`.

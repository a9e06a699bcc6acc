# `restore` omitted rows with no warning

**Found by.** The independent test of the store.

**How it showed.** One flipped bit in a page's cell count cost 60 intact levels, with exit 0 and no warning. A wrong cell pointer cost its own
row, and an intact neighbour without a checksum.

**Cause.** The page reader trusted the count and the pointers. Two other losses were silent too: a record that failed its checksum raised only
the alarm, and a salvaged row that broke a constraint was ignored.

**Fix.** Cells, freeblocks and fragments must fill a page's content area exactly. If they do not, the page is reported, and its area is read from
cell to cell, which finds those without a pointer. Such a row may be a deleted one, so it is inserted last. Both other losses give the warning.

**Tests.** `DamagedStore.ALoweredCellCountCostsNoRow`, `AWrongCellPointerCostsNoRow` and `AFlippedBitThatCostsARowGivesAWarning`. The last one's
check also passed for 60 random flips in each page of its store, half of them in the first 20 bytes.

**Limit.** A row without a checksum is still omitted, with the warning, if the bytes after it are no cell: the damage may begin inside it.

# A damaged schema or interior page cost a restore every row below it

**Status.** Fixed. [salvage-trusted-the-cell-count](salvage-trusted-the-cell-count.md) fixed both open cases.

**Found by** the independent test of the store, with flipped bits and zeroed pages.

**How it showed.** One flipped bit in the schema's text, or a zeroed first page, made `restore` merge nothing of the replaced store. A zeroed interior page of
`level_rows` cost all its intact leaves. A read of the first page that failed with EIO was a warning, and the store was replaced unmerged.

**Cause.** The salvage read through SQLite, which reaches a page only from the schema and through its parents.

**Fix.** `PageFile` decodes the pages itself, with the committed frames of the `-wal`. A page belongs to the one tree that leads to it. A page that no tree
or two trees lead to goes to the one table whose column types its rows have, and the rows' checksums are verified as before. A row without a checksum is left out if the cell after it is invalid.
The rows also overrule a damaged
schema version. A column that has lost its primary key counts as damage: it had cost 73 records without a warning. A `StoreAccessError` ends a restore that has no `--skip-damaged`.

**Test.** `DamagedStore.*` and `StoreMove.ItTriesAgainAfterAFailedRead`.

**Cost.** A second reader of SQLite's file format. The `-wal` of a damaged store is held in memory, once for each page.

**Limit.** A level from before schema version 6 has no checksum, and the five integers of an entry of `runs_by_key`. A page of them without a path is left out if over half
of its rows have distinct positions, as only a page of about 200 rows or fewer can.

**Still open**, from the next independent test. No fix has been tried.
- A lowered cell count hides a page's last rows with no warning, as it did before (`ALoweredCellCountCostsNoRow`). Cells, free blocks and fragments that do not fill the page would show it.
- A wrong cell pointer also costs the intact row before its target, if that has no checksum (`AWrongCellPointerCostsOnlyItsOwnRow`). This one is new.

# Room for 64 kinds of record

**Problem.** A kind had 4 bits in a ring slot, an upload item and SQLite's `code`, and 14 values were taken. A slot's 32 bytes had no spare bit.

| source of two more bits | verdict |
| --- | --- |
| a 64-byte slot | Doubles every ring, and each has to be rewritten at the upgrade. |
| the asset or the detail | Stored records use all 11 bits of the asset, and the new kinds want the whole detail. |
| the checksum's seed, one for each 16 kinds | Up to four checksums for each slot, and the distance between valid slots falls from 6, on which the correction of a flipped bit rests. |
| the time | 38 bits of milliseconds last under 9 years. |
| **the sequence** | Chosen. 30 bits last 34 years of one boot at a record a second, and the two bits are zero on every existing disk. |

An item escapes with kind 15 and one more byte, so the old kinds cost what they did. SQLite has the two bits above the asset. No stored byte changes, and the
schema's version rises only so that an older program refuses the store.

Three checks compared with `kSchemaVersion` where they meant "version 6 or later": the commit marker, the salvage's guess of a version, and the check of column names.
Raising the constant alone would have stopped protecting the `-wal` of a version 6 store. They now use `kFirstCheckedSchemaVersion`.

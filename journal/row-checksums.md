# A flipped bit in a total, a level, an order or an alarm action went unnoticed

**Found by.** A review of the limits of the records' checksums.

**How it showed.** The dashboard and `export` gave the changed value, and `backup` called the store verified. A changed name in
`sites` made the historian exit at every start, with "belongs to another city".

**Cause.** Only records and statuses had checksums.

**Fix.** Schema 6 gives eleven tables a last column, the CRC-32C of the others. One list describes them, and one reader, scrubber and
repair serve all of them in both stores. Page checksums lost for the reasons in [historian-checksums.md](historian-checksums.md).

The damage is either in the values or in the checksum, so the original row has the stored checksum or the computed one. The repair asks the
standby and the last backup for those two numbers. An outdated row has neither, so no old order state can return. Without a copy, the
catalogue comes from the configuration, and totals and orders from the records of that one site and the gateways. Deriving every site's
would outlast the watchdog on a large store.

**What flipping every bit of a real file found**, in about 3,200 flips of the first version:

- A changed site name could not be deleted, because the index had the true one, and the historian failed for ever. It now reindexes first.
- The top bit of a NULL's type merges it with the next type. Every later value moves one column left, and the checksum reads as NULL,
  which meant "not yet verified". The mark for that is now 0. `record_rows` had the same hole, and its NULL is documented, so a constant follows
  its checksum. In `level_rows` that flip still passes, and gives a position to a site that has no actuator.
- SQLite's page cache hid a flip from the historian while its readers stopped at it. The scrubber empties the cache after each pass.

About 40% of the flips, those in a row's header, make SQLite call the file malformed. It is set aside as before.

**Tests.** `RowRepair.*` in both stores, `StoreDamage.*`, `DamagedBackup.TheHistorianRepairsItsOwnOrdersFromTheRecords`.

**Cost.** 5 bytes for a level and 1 for a record. Readers read each small table twice, and each commit reads up to 2,048 more rows.

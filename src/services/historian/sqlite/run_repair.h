// P2: repairs `runs`. `runs_by_key` is a second copy of it, so either can repair the other.
#pragma once

#include <span>

#include "services/historian/sqlite/record_runs.h"

namespace stormmesh::sqlite {

// Whether the table and its index have the same runs for `sites`.
bool are_runs_consistent(SqliteConnection& connection, std::span<const SiteIndex> sites);
// In a transaction of its own.
void repair_runs_and_indexes(SqliteConnection& connection);

// See RecordTable::delete_damaged_rows. The damage may be in `runs`, and then a row that fails may be another
// run's. So this only rewrites runs, and leaves the rows that fail in `record_rows`, where nothing refers to
// them.
void remove_damaged_rows_from_runs(SqliteConnection& connection, RunWriter& writer, SiteIndex site,
                                   KeyRange keys);

}  // namespace stormmesh::sqlite

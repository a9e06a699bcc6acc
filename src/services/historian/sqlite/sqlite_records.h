// The records in SQLite. `record_rows` is in order of arrival, so a commit only appends. `runs` gives the
// keys of each range of rows with consecutive keys from one site. See journal/historian-storage.md.
#pragma once

#include "services/historian/sqlite/sqlite_connection.h"

namespace stormmesh::sqlite {

std::unique_ptr<RecordTable> make_record_table(SqliteConnection& connection);

// In a transaction of its own. `runs_by_key` is a second copy of `runs`, so either can repair the other.
void repair_runs_and_indexes(SqliteConnection& connection);

}  // namespace stormmesh::sqlite

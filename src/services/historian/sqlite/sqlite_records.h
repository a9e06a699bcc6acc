// The RecordTable of SQLite. record_runs.h describes its layout.
#pragma once

#include "services/historian/sqlite/sqlite_connection.h"

namespace stormmesh::sqlite {

std::unique_ptr<RecordTable> make_record_table(SqliteConnection& connection);

}  // namespace stormmesh::sqlite

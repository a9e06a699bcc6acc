// Reads an SQLite store around its damaged pages.
#pragma once

#include <string>
#include <vector>

#include "services/historian/sqlite/sqlite_connection.h"

namespace stormmesh::sqlite {

// Fills the empty `target` with every row that `source` can still give. Returns the tables that have an
// unreadable page.
std::vector<std::string> copy_readable_rows(SqliteConnection& source, SqliteConnection& target);

}  // namespace stormmesh::sqlite

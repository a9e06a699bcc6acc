// Reads an SQLite store around its damaged pages.
#pragma once

#include <string>
#include <vector>

#include "services/historian/sqlite/sqlite_connection.h"

namespace stormmesh::sqlite {

// Fills the empty `target` with every row that `source` can still give. Returns the tables that have an
// unreadable page.
std::vector<std::string> copy_readable_rows(SqliteConnection& source, SqliteConnection& target);

// Copies a store and its -wal, and gives the copy the header of a store of kSchemaVersion.
void copy_with_new_header(const std::filesystem::path& path, const std::filesystem::path& copy_path);

}  // namespace stormmesh::sqlite

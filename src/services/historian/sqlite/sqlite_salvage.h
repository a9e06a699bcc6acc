// Reads an SQLite store around its damaged pages.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "services/historian/sqlite/page_file.h"
#include "services/historian/sqlite/sqlite_connection.h"

namespace stormmesh::sqlite {

// Fills the empty `target` with the rows of every intact page of `file`. Returns the tables that may have
// lost rows, or nullopt if no page belongs to a store.
std::optional<std::vector<std::string>> copy_readable_rows(PageFile& file, SqliteConnection& target);

}  // namespace stormmesh::sqlite

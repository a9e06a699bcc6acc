// Copies a whole store to an SQLite file, and such a file into PostgreSQL.
#pragma once

#include <filesystem>

#include "services/historian/store/database.h"

namespace stormmesh {

// The names of the tables that are not the historian's.
std::vector<std::string> list_user_tables(Database& sqlite_database);

// Writes one committed state of `source` to a new SQLite file. Returns the sites whose damaged rows it has
// left out; an SQLite source is copied with its damage.
std::vector<SiteIndex> save_snapshot(Database& source, const std::filesystem::path& path);

// In one transaction, creates the tables of the PostgreSQL store `target` if it has none, and replaces all
// that they hold by the content of `source`. It copies none of list_user_tables.
void load_snapshot(Database& source, Database& target);

}  // namespace stormmesh

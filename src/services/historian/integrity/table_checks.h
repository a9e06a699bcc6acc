// Finds rows whose damage would make a program fail: an index or an enumerator that does not exist.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "services/historian/store/connection.h"

namespace stormmesh {

// The name of a table with such a row, in a store of kSchemaVersion.
std::optional<std::string_view> find_inconsistent_table(Connection& connection);
// Throws InputError if there is one.
void check_tables(Connection& connection);
// As check_tables, for the catalogue's rows without a checksum. Nothing else can be read without them, and
// nothing repairs them.
void check_catalogue_tables(Connection& connection);
// In a transaction: deletes such rows outside the catalogue, and returns the tables that had any.
std::vector<std::string_view> delete_inconsistent_rows(Connection& connection);

}  // namespace stormmesh

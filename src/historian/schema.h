// The historian's tables and its `records` view. docs/log.md describes them.
#pragma once

#include "historian/catalogue.h"
#include "historian/database.h"

namespace stormmesh {

// Sets the durability options, then creates the schema or checks it against `catalogue`. Throws InputError.
void prepare_database(Database& database, const Catalogue& catalogue);
// Before closing: indexes the keys for readers, and leaves one file that also opens on a read-only medium.
// A failure only makes queries slower.
void seal_database(Database& database) noexcept;
// Throws InputError unless `database` is a historian's, of this version.
void check_schema_version(Database& database);
Catalogue read_stored_catalogue(Database& database);

}  // namespace stormmesh

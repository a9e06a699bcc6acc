// The names that a store keeps: its city's catalogue, and those of the kinds of records.
#pragma once

#include "services/historian/store/catalogue.h"
#include "services/historian/store/database.h"

namespace stormmesh {

// Throws InputError unless each index of the stored catalogue has the same name in `catalogue`, which may
// have more. It may lack assets that no record or order names.
void check_catalogue(Database& database, const Catalogue& catalogue);
// Creates or migrates the schema, calls repair_damaged_rows, and stores the names and the id, in one
// transaction. Throws as check_catalogue and check_deployment_id.
void prepare_database(Database& database, const Catalogue& catalogue, uint64_t deployment_id);
Catalogue read_stored_catalogue(Database& database);

}  // namespace stormmesh

// The deployment to which a store or a backup belongs. Two deployments of one city have the same catalogue
// and the same record keys, so only this id tells their histories apart.
#pragma once

#include <cstdint>
#include <optional>

#include "services/historian/store/database.h"

namespace stormmesh {

// Empty if the id is damaged or the store is of schema version 4 or earlier, until a historian opens it.
std::optional<uint64_t> read_deployment_id(Database& database);
// Throws InputError if the store has another id.
void check_deployment_id(Database& database, uint64_t deployment_id);
// In a transaction. Throws as check_deployment_id.
void bind_to_deployment(Database& database, uint64_t deployment_id);
// Throws InputError if `database` has another id than `reference`. If either has no id, the records decide:
// it throws if a key has different contents in the two.
void check_same_history(Database& database, Database& reference);

}  // namespace stormmesh

// For a historian that moves to a store into which a backup has been restored.
#pragma once

#include <string>
#include <vector>

#include "services/historian/historian.h"

namespace stormmesh {

bool can_open_old_store(const StoreLocation& location);

// Adds to the store at `location` what only the old store has, or a file that was set aside beside it.
// Returns false if another attempt may add more. Throws only if the store at `location` fails.
bool carry_over_history(const StoreLocation& old_location, const StoreLocation& location,
                        const Catalogue& catalogue, const HistorianKeys& keys,
                        std::vector<std::string>& warnings);

}  // namespace stormmesh

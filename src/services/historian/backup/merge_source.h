// Opens a store that may be damaged anywhere, for a restore or a move to merge it into another.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "services/historian/backup/store_scan.h"
#include "services/historian/store/catalogue_table.h"
#include "services/historian/store/database.h"

namespace stormmesh {

std::string describe_omitted_rows(std::string_view table);

struct MergeSource {
  Database database;
  StoreScan scan;
};

// The result has only the intact rows, and `warnings` names what is left out. Throws InputError unless the
// store has the deployment and the history of `reference`.
MergeSource open_merge_source(const StoreLocation& location, const Catalogue& catalogue,
                              uint64_t deployment_id, Database& reference,
                              std::vector<std::string>& warnings);

}  // namespace stormmesh

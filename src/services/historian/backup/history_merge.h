// The history beside the records. No site sends it again, so it passes from store to store by merging; see
// TableKind.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "services/historian/store/store_tables.h"

namespace stormmesh {

// Adds to `target` what only `source` has, with the levels from `levels_from_ms` on. It belongs in a
// transaction of `target`.
void merge_history_tables(Database& source, Database& target, int64_t levels_from_ms = INT64_MIN);

// The name of a table in which `part` has a row that `whole` lacks, among those up to `last_kind`.
std::optional<std::string_view> find_table_with_missing_rows(Database& part, Database& whole,
                                                             TableKind last_kind = TableKind::kEpochs);
// Likewise for what historians copy from each other, which includes the records.
std::optional<std::string_view> find_uncopied_table(Database& part, Database& whole);

}  // namespace stormmesh

// The history beside the records. No site sends it again, so it passes from store to store by merging; see
// TableKind.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "services/historian/store/database.h"

namespace stormmesh {

// Adds to `target` what only `source` has, with the levels from `levels_from_ms` on. It belongs in a
// transaction of `target`.
void merge_history_tables(Database& source, Database& target, int64_t levels_from_ms = INT64_MIN);

// The name of a table in which `part` has a row that `whole` lacks. Both are SQLite stores.
std::optional<std::string_view> find_table_with_missing_rows(Database& part, Database& whole);

}  // namespace stormmesh

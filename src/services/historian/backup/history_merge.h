// The history beside the records. No site sends it again, so it passes from store to store by merging; see
// TableKind.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "services/historian/backup/merge_source.h"
#include "services/historian/store/store_tables.h"

namespace stormmesh {

// Adds to `target` what only `merge_source` has. It belongs in a transaction of `target`, which has at least
// the levels of `target_scan`.
void merge_history_tables(MergeSource& merge_source, Database& target, const TableScan& target_scan);

// The name of a table in which `part` has a row that `whole` lacks, among those up to `last_kind`. It
// compares only the levels of `level_periods`.
std::optional<std::string_view> find_table_with_missing_rows(Database& part, Database& whole,
                                                             std::span<const TimeRange> level_periods,
                                                             TableKind last_kind = TableKind::kEpochs);
// Likewise for what historians copy from each other, which includes the records.
std::optional<std::string_view> find_uncopied_table(Database& part, Database& whole);

}  // namespace stormmesh

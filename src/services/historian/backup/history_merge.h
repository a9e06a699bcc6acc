// The history beside the records: levels, orders, alarms, alarm actions and conflicts. No site sends it
// again, so it passes from store to store by merging.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "services/historian/store/database.h"

namespace stormmesh {

// Each adds to `target` what only `source` has, and belongs in a transaction of `target`.
void merge_levels(Database& source, Database& target, int64_t from_ms = INT64_MIN);
void merge_orders(Database& source, Database& target);
void merge_alarm_actions(Database& source, Database& target);
void merge_statuses(Database& source, Database& target);
void merge_conflicts(Database& source, Database& target);

// The name of a table in which `part` has a row that `whole` lacks. Both are SQLite stores.
std::optional<std::string_view> find_table_with_missing_rows(Database& part, Database& whole);

}  // namespace stormmesh

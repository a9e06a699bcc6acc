// The latest known state of each site, for the dashboard.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "historian/database.h"
#include "protocol/upload_item.h"

namespace stormmesh {

struct StatusRow {
  std::optional<int64_t> last_received_ms;
  std::optional<Status> status;
  uint32_t final_epoch = 0;
  bool is_complete = false;
};

// `rows` is indexed by SiteIndex, and `changed_sites` ascends.
void write_status_rows(Database& database, std::span<const StatusRow> rows,
                       std::span<const SiteIndex> changed_sites);
// Indexed by SiteIndex.
std::vector<StatusRow> read_status_rows(Database& database);
// The last stored reading of each totaliser, by site and totaliser index.
std::vector<std::vector<int64_t>> read_totals_ml(Database& database);

}  // namespace stormmesh

#include "historian/status_table.h"

#include <algorithm>

namespace stormmesh {
namespace {

size_t count_sites(Database& database) { return query_integer(database, "SELECT count(*) FROM sites"); }

}  // namespace

StatusWriter::StatusWriter(Database& database)
    : replace_(database, "INSERT OR REPLACE INTO statuses VALUES(?, ?, ?, ?, ?, ?, ?, ?, ?, ?)") {}

void StatusWriter::write_row(SiteIndex site, const StatusRow& row) {
  const Status status = row.status.value_or(Status{});
  replace_.run(site, row.last_heard_ms, row.status ? std::optional(status.time_ms) : std::nullopt,
               status.depth_mm, status.mode, status.alarm_bits, status.backlog_count,
               std::span(status.position_percents).first(status.actuator_count), row.final_epoch,
               row.is_complete);
}

std::vector<StatusRow> read_status_rows(Database& database) {
  std::vector<StatusRow> rows(count_sites(database));
  for (Statement query(database, "SELECT * FROM statuses"); query.step();) {
    StatusRow& row = rows.at(query.get(0));
    row = {query.get_optional(1), std::nullopt, query.get<uint32_t>(8), query.get<bool>(9)};
    if (const std::optional<int64_t> time_ms = query.get_optional(2)) {
      Status& status =
          row.status.emplace(Status{*time_ms, query.get<uint32_t>(3), query.get<OperatingMode>(4),
                                    query.get<uint8_t>(5), query.get<uint32_t>(6)});
      const std::span<const uint8_t> positions = query.get_bytes(7);
      status.actuator_count = std::min(positions.size(), kMaxActuators);
      std::copy_n(positions.begin(), status.actuator_count, status.position_percents.begin());
    }
  }
  return rows;
}

std::vector<std::vector<int64_t>> read_totals_ml(Database& database) {
  std::vector<std::vector<int64_t>> totals_ml(count_sites(database));
  for (Statement query(database, "SELECT site_id, total_ml FROM totalisers ORDER BY site_id, asset_id");
       query.step();) {
    totals_ml.at(query.get(0)).push_back(query.get(1));
  }
  return totals_ml;
}

}  // namespace stormmesh

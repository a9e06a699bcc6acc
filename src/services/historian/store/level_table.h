// The depths and positions of every status, until level_thinner.h thins them: the rows of the `levels` view.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <utility>

#include "core/protocol/status_entry.h"
#include "services/historian/store/database.h"

namespace stormmesh {

// One actuator at one time, or a site that has none.
struct LevelRow {
  SiteIndex site = 0;
  int64_t time_ms = 0;
  std::optional<int64_t> depth_mm;  // Empty while the sensor is suspect.
  std::optional<int64_t> actuator_index;
  std::optional<int64_t> position_percent{};  // Of that actuator, unless it is unknown.

  bool operator==(const LevelRow&) const = default;
};

using LevelVisitor = std::function<void(const LevelRow&)>;

// Writes belong in a transaction. A row that is stored already is ignored. After a site's clock has been set
// back, another reading may have a stored one's time. It is stored 1 ms after the last of that second.
class LevelTable {
 public:
  explicit LevelTable(Database& database);

  // Ignores a status that holds no current reading.
  void insert_status(SiteIndex site, int64_t time_ms, const Status& status);
  void insert_row(const LevelRow& row);
  // Deletes the rows of `period`, and stores `rows`. Each has whether it gets a checksum.
  void replace_rows(TimeRange period, std::span<const std::pair<LevelRow, bool>> rows);
  // If the table is empty: takes over the two days of `status_history`, all that schema version 3 kept.
  void import_status_history();

 private:
  Database& database_;
  Statement insert_;
};

// By time, site and actuator, in bounded memory. A store without levels gives its `status_history`, by site.
// `visit` must not use `database`.
void scan_levels(Database& database, const LevelVisitor& visit, TimeRange period = {});
// The same for the table alone. Both throw DamagedRowError, unless `skip_damaged_row` is given.
void scan_level_rows(Database& database, TimeRange period,
                     const std::function<void(const LevelRow&, bool has_checksum)>& visit,
                     const std::function<void()>& skip_damaged_row = {});

// Whether `whole` has every level of `part` in `periods`, other than those that it has thinned.
bool contains_levels(Database& whole, Database& part, std::span<const TimeRange> periods);

}  // namespace stormmesh

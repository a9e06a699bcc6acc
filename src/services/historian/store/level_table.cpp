#include "services/historian/store/level_table.h"

#include <fmt/format.h>

#include <array>
#include <cmath>
#include <utility>

#include "services/historian/integrity/checked_tables.h"
#include "services/historian/store/level_thinner.h"
#include "services/historian/store/status_rows.h"

namespace stormmesh {
namespace {

// A column of a primary key cannot be NULL.
constexpr int64_t kNoActuator = -1;

// The rows of the site ?1 and the asset ?3 in the second that starts at ?6. Nearly all are at its start, and
// one range would read those of every site.
constexpr const char* kRowsInSecond = R"sql(
(SELECT * FROM level_rows WHERE time_ms = ?6 AND site_id = ?1 AND asset_id = ?3
 UNION ALL
 SELECT * FROM level_rows WHERE time_ms > ?6 AND time_ms < ?6 + 1000 AND site_id = ?1 AND asset_id = ?3) AS stored
)sql";
constexpr const char* kIsNewReading =
    "count(CASE WHEN depth_mm IS NOT DISTINCT FROM ?4 AND position_percent IS NOT DISTINCT FROM ?5 THEN 1 "
    "END) = 0";

// Calls `use_parameters` with the values of ?1 to ?6.
void pass_parameters(const LevelRow& row, const auto& use_parameters) {
  use_parameters(row.site, row.time_ms, row.actuator_index.value_or(kNoActuator), row.depth_mm,
                 row.actuator_index ? row.position_percent : std::nullopt, row.time_ms / 1000 * 1000);
}

bool has_levels(Database& database) {
  return query_integer(database, "SELECT 1 FROM level_rows LIMIT 1") != 0;
}

void scan_status_history(Database& database, const LevelVisitor& visit, int64_t from_ms) {
  const size_t site_count = query_integer(database, "SELECT count(*) FROM sites");
  for (size_t site = 0; site < site_count; ++site) {
    for (const StatusSample& sample : read_history(database, site, from_ms)) {
      LevelRow row{static_cast<SiteIndex>(site), sample.time_ms, sample.get_depth_mm()};
      if (sample.positions.empty()) {
        visit(row);
      }
      for (size_t index = 0; index < sample.positions.size(); ++index) {
        row.actuator_index = index;
        const float position = sample.positions[index];
        row.position_percent =
            std::isnan(position) ? std::nullopt : std::optional(std::lround(100 * position));
        visit(row);
      }
    }
  }
}

}  // namespace

// Only the statement finds the time of a reading that it moves, so it gets a checksum for each of the first
// four. The RowScrubber marks a later one as unverified.
LevelTable::LevelTable(Database& database)
    : database_(database),
      insert_(
          database,
          fmt::format(
              "INSERT INTO level_rows SELECT CAST(?1 AS INTEGER), coalesce(max(time_ms) + 1, ?2), CAST(?3 AS "
              "SMALLINT), CAST(?4 AS INTEGER), CAST(?5 AS SMALLINT), CASE WHEN count(*) = 0 THEN CAST(?7 AS "
              "INTEGER) ELSE CASE max(time_ms) - ?6 WHEN 0 THEN CAST(?8 AS INTEGER) WHEN 1 THEN CAST(?9 AS "
              "INTEGER) "
              "WHEN 2 THEN CAST(?10 AS INTEGER) WHEN 3 THEN CAST(?11 AS INTEGER) ELSE 0 END END FROM {} "
              "HAVING {} ON CONFLICT DO NOTHING",
              kRowsInSecond, kIsNewReading)) {}

void LevelTable::insert_status(SiteIndex site, int64_t time_ms, const Status& status) {
  if ((status.condition.alarm_bits & get_alarm_bit(AlarmCode::kPlcFailure)) != 0) {
    return;
  }
  const std::optional<int64_t> depth_mm =
      has_suspect_depth(status) ? std::nullopt : std::optional<int64_t>(status.depth_mm);
  if (status.actuator_count == 0) {
    insert_row({site, time_ms, depth_mm});
  }
  for (int64_t index = 0; index < status.actuator_count; ++index) {
    const int64_t percent = status.position_percents[index];
    insert_row({site, time_ms, depth_mm, index,
                percent == kUnknownPositionPercent ? std::nullopt : std::optional(percent)});
  }
}

void LevelTable::insert_row(const LevelRow& row) {
  pass_parameters(
      row, [this](auto site, auto time_ms, auto asset, auto depth_mm, auto position, auto second_ms) {
        const auto compute_checksum = [&](int64_t stored_ms) {
          return Statement::compute_checksum(site, stored_ms, asset, depth_mm, position);
        };
        insert_.run(site, time_ms, asset, depth_mm, position, second_ms, compute_checksum(time_ms),
                    compute_checksum(second_ms + 1), compute_checksum(second_ms + 2),
                    compute_checksum(second_ms + 3), compute_checksum(second_ms + 4));
      });
}

void LevelTable::replace_rows(TimeRange period, std::span<const std::pair<LevelRow, bool>> rows) {
  Statement(database_, "DELETE FROM level_rows WHERE time_ms >= ? AND time_ms < ?")
      .run(period.from_ms, period.to_ms);
  Statement insert(database_, "INSERT INTO level_rows VALUES(?, ?, ?, ?, ?, ?)");
  for (const std::pair<LevelRow, bool>& entry : rows) {
    pass_parameters(entry.first, [&](auto site, auto time_ms, auto asset, auto depth_mm, auto position,
                                     auto /*second_ms*/) {
      insert.run(
          site, time_ms, asset, depth_mm, position,
          entry.second ? Statement::compute_checksum(site, time_ms, asset, depth_mm, position) : kNoChecksum);
    });
  }
}

void LevelTable::import_status_history() {
  if (!has_levels(database_)) {
    scan_status_history(
        database_, [this](const LevelRow& row) { insert_row(row); }, 0);
  }
}

void scan_levels(Database& database, const LevelVisitor& visit, TimeRange period) {
  if (!has_levels(database)) {
    scan_status_history(
        database,
        [&](const LevelRow& row) {
          if (period.contains(row.time_ms)) {
            visit(row);
          }
        },
        period.from_ms);
    return;
  }
  scan_level_rows(database, period, [&](const LevelRow& row, bool /*has_checksum*/) { visit(row); });
}

void scan_level_rows(Database& database, TimeRange period,
                     const std::function<void(const LevelRow&, bool has_checksum)>& visit,
                     const std::function<void()>& skip_damaged_row) {
  // An open end also selects the rows whose time is damaged.
  const std::string condition =
      period == TimeRange{} ? "TRUE"
                            : fmt::format("time_ms >= {} AND time_ms < {}", period.from_ms, period.to_ms);
  int64_t previous_ms = std::max(period.from_ms, INT64_MIN + 1);
  database.get_connection().scan_query(
      fmt::format("SELECT site_id, time_ms, asset_id, depth_mm, position_percent, checksum FROM level_rows "
                  "WHERE {} ORDER BY 2, 1, 3",
                  condition),
      [&](const Row& row) {
        const int64_t checksum = row.get_integer(5);
        const std::array values{row.get_value(0), row.get_value(1), row.get_value(2), row.get_value(3),
                                row.get_value(4)};
        if (row.is_null(5) || (checksum != kNoChecksum && checksum != compute_values_checksum(values))) {
          if (!skip_damaged_row) {
            throw DamagedRowError(database.get_connection().get_name(), "level_rows", previous_ms);
          }
          skip_damaged_row();
          return;
        }
        previous_ms = row.get_integer(1);
        const int64_t actuator_index = row.get_integer(2);
        visit({static_cast<SiteIndex>(row.get_integer(0)), previous_ms,
               row.is_null(3) ? std::nullopt : std::optional(row.get_integer(3)),
               actuator_index == kNoActuator ? std::nullopt : std::optional(actuator_index),
               row.is_null(4) ? std::nullopt : std::optional(row.get_integer(4))},
              checksum != kNoChecksum);
      });
}

bool contains_levels(Database& whole, Database& part, std::span<const TimeRange> periods) {
  // A store of schema version 3 forgets its levels after two days.
  if (!has_levels(whole) && !has_levels(part)) {
    return true;
  }
  // PostgreSQL needs a type for each parameter, also for one that is not used.
  Statement query(whole, fmt::format("SELECT {}, CAST(?2 AS BIGINT) FROM {}", kIsNewReading, kRowsInSecond));
  Statement find_day(whole, "SELECT 1 FROM level_rows WHERE time_ms >= ? AND time_ms < ? LIMIT 1");
  const int64_t thinned_until_ms = read_thinned_until_ms(whole);
  bool has_all = true;
  std::optional<int64_t> found_day;
  const auto check_row = [&](const LevelRow& row) {
    // Thinning leaves some of each day.
    if (const int64_t day = row.time_ms / kDayLengthMs; row.time_ms < thinned_until_ms) {
      has_all = has_all && (std::exchange(found_day, day) == day ||
                            find_day.bind(day * kDayLengthMs, (day + 1) * kDayLengthMs).step());
      return;
    }
    pass_parameters(row, [&](const auto&... values) {
      has_all = has_all && query.bind(values...).step() && query.get(0) == 0;
    });
  };
  for (const TimeRange period : periods) {
    scan_levels(part, check_row, period);
  }
  return has_all;
}

}  // namespace stormmesh

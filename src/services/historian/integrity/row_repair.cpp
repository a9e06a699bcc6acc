#include "services/historian/integrity/row_repair.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "services/historian/ingest/catch_up.h"
#include "services/historian/integrity/checked_tables.h"
#include "services/historian/integrity/record_repair.h"
#include "services/historian/store/store_alarms.h"

namespace stormmesh {
namespace {

// The values of a row, with its checksum last.
class RowCopy {
 public:
  explicit RowCopy(const CheckedRow& row) : checksum_(row.compute_checksum()), values_(row.read_values()) {
    values_.emplace_back(checksum_);
    for (SqlValue& value : values_) {
      if (const auto* text = std::get_if<std::string_view>(&value)) {
        value = std::string_view(*texts_.emplace_back(std::make_unique<std::string>(*text)));
      }
    }
  }

  // Either the values of `row` are damaged or its checksum is, so the original has one of its two checksums.
  // An outdated version of the row has neither.
  bool is_original_of(const DamagedRow& row) const {
    return checksum_ == row.stored_checksum || checksum_ == row.computed_checksum;
  }

  void insert_row(Database& database, const CheckedTable& table) const {
    const std::unique_ptr<Cursor> insert = database.get_connection().prepare(
        fmt::format("INSERT INTO {}{} VALUES({}) ON CONFLICT DO NOTHING", table.name,
                    table.columns == "*" ? "" : fmt::format("({})", table.columns),
                    fmt::join(std::string(values_.size(), '?'), ", ")));
    insert->bind(values_);
    insert->run();
  }

 private:
  int64_t checksum_;
  std::vector<SqlValue> values_;
  std::vector<std::unique_ptr<std::string>> texts_;  // That `values_` refers to.
};

std::vector<RowCopy> fetch_original_rows(Database& database, const CheckedTable& table,
                                         std::span<const DamagedRow> rows, const std::string& condition) {
  std::vector<int64_t> checksums;
  for (const DamagedRow& row : rows) {
    checksums.insert(checksums.end(), {row.stored_checksum, row.computed_checksum});
  }
  const std::string query = format_row_query(
      table,
      fmt::format("WHERE {} AND checksum IN ({}, {})", condition, kNoChecksum, fmt::join(checksums, ", ")));
  std::vector<RowCopy> originals;
  read_each_copy(database, [&](Database& copy) {
    copy.get_connection().scan_query(query, [&](const Row& result) {
      if (const CheckedRow row(table, result);
          !row.is_damaged() && std::ranges::count(checksums, row.compute_checksum()) != 0) {
        originals.emplace_back(row);
      }
    });
  });
  return originals;
}

// For every site if `site` is unknown.
void report_lost_row(Database& database, std::optional<SiteIndex> site, int64_t now_ms) {
  const int64_t end_site = site ? *site + 1 : query_integer(database, "SELECT count(*) FROM sites");
  for (int64_t index = site.value_or(0); index < end_site; ++index) {
    insert_store_alarm(database, {StoreAlarmKind::kDamagedRecords, static_cast<SiteIndex>(index), now_ms});
    insert_damage_report(database, index, kUnknownDamageKey);
  }
}

// The damaged rows of `table` among those that satisfy the SQL `condition`.
struct TableDamage {
  const CheckedTable& table;
  std::string condition;
  std::vector<DamagedRow> rows;
};

TableDamage find_damage(Database& database, const CheckedTable& table,
                        const std::string& condition = "TRUE") {
  return {table, condition, find_damaged_rows(database, table, condition)};
}

// The levels that follow each of the ascending `times_ms`. It reads them all for kUnknownDamageKey, and if
// those are intact, since a damaged time can hide a row from a search by time.
TableDamage find_level_damage(Database& database, std::span<const int64_t> times_ms) {
  const CheckedTable& table = get_checked_table("level_rows");
  if (times_ms.front() != kUnknownDamageKey) {
    const int64_t end_ms = query_integer(
        database,
        fmt::format("SELECT coalesce((SELECT time_ms FROM level_rows WHERE time_ms >= {} ORDER BY 1 "
                    "LIMIT 1 OFFSET {}), {})",
                    times_ms.back(), 2 * kRepairRadius, INT64_MAX));
    if (TableDamage damage =
            find_damage(database, table, fmt::format("time_ms BETWEEN {} AND {}", times_ms.front(), end_ms));
        !damage.rows.empty()) {
      return damage;
    }
  }
  return find_damage(database, table);
}

// Returns whether a row is lost.
bool replace_rows(Database& database, const TableDamage& damage) {
  const CheckedTable& table = damage.table;
  const std::span<const DamagedRow> rows = damage.rows;
  const int64_t now_ms = read_stored_completeness(database).heartbeat_ms;
  insert_store_alarm(database, {StoreAlarmKind::kDamagedRecords, kNoSite, now_ms});
  // Before the deletion, which may send the whole damaged page to the standby.
  const std::vector<RowCopy> originals = fetch_original_rows(database, table, rows, damage.condition);
  database.execute(fmt::format("DELETE FROM {} WHERE {} AND {}", table.name, damage.condition,
                               format_row_condition(table, rows)));
  for (const RowCopy& original : originals) {
    original.insert_row(database, table);
  }
  bool has_lost_row = false;
  for (const DamagedRow& row : rows) {
    if (std::ranges::none_of(originals, [&](const RowCopy& copy) { return copy.is_original_of(row); })) {
      has_lost_row = true;
      if (table.is_derived()) {
        report_lost_row(database, row.site, now_ms);
      }
    }
  }
  // SQLite cannot delete a row whose damaged key has broken the order of its B-tree.
  if (!find_damaged_rows(database, table, damage.condition).empty()) {
    database.get_connection().reject_malformed_store();
  }
  return has_lost_row;
}

bool has_damage_alarm(Database& database, bool has_site) {
  return std::ranges::any_of(read_store_alarms(database), [&](const StoreAlarm& alarm) {
    return alarm.kind == StoreAlarmKind::kDamagedRecords && (alarm.site != kNoSite) == has_site;
  });
}

}  // namespace

bool has_repaired_rows(Database& database) { return has_damage_alarm(database, false); }

bool awaits_derived_rows(Database& database) {
  return has_repaired_rows(database) && has_damage_alarm(database, true);
}

bool repair_damaged_rows(Database& database) {
  // All are found before any is deleted, since the search counts the rows of `sites`.
  std::vector<TableDamage> damages;
  for (const CheckedTable& table : list_small_tables()) {
    damages.push_back(find_damage(database, table));
  }
  std::vector<int64_t> level_times_ms = read_damage_reports(database)[kNoSite];
  std::erase(level_times_ms, INT64_MAX);
  if (!level_times_ms.empty()) {
    damages.push_back(find_level_damage(database, level_times_ms));
  }
  delete_damage_reports(database, kNoSite);
  bool has_lost_catalogue_row = false;
  for (const TableDamage& damage : std::views::reverse(damages)) {
    if (!damage.rows.empty() && replace_rows(database, damage)) {
      has_lost_catalogue_row |= damage.table.is_catalogue();
    }
  }
  return has_lost_catalogue_row;
}

}  // namespace stormmesh

#include "services/historian/integrity/checked_tables.h"

#include <fmt/format.h>

#include <algorithm>
#include <regex>

namespace stormmesh {
namespace {

using enum CheckedTable::Source;

constexpr auto kTables = std::to_array<CheckedTable>({
    {"sites", "site_id", kCatalogue, 0, "site_id, name, is_gateway, is_retired, checksum"},
    {"actuators", "site_id, asset_id", kCatalogue, 0, "site_id, asset_id, name, checksum"},
    {"totalisers", "site_id, asset_id", kCatalogueAndRecords, 0,
     "site_id, asset_id, name, is_river, total_ml, checksum"},
    {"meter_ledgers", "site_id, asset_id", kRecords},
    {"orders", "order_id, site_id", kRecords, 1},
    {"order_outcomes", "order_id, site_id, outcome", kRecords, 1},
    {"order_reports", "site_id, asset_id", kRecords},
    {"alarm_actions", "action_id", kNone, 1},
    {"announced_epochs", "site_id"},
    {"clock_steps", "site_id, epoch"},
    {"frozen_volumes", "site_id, epoch, sequence"},
    {"backup_keys", "site_id, epoch, first_sequence, last_sequence"},
    {"damaged_keys", "site_id, epoch, first_sequence, last_sequence"},
    {"level_rows", "time_ms, site_id, asset_id"},
});

// The damage may be in `site_id` itself. The true one then satisfies the checksum.
std::optional<SiteIndex> find_original_site(const CheckedTable& table, const CheckedRow& row,
                                            int64_t site_count) {
  std::vector<SqlValue> values = row.read_values();
  const SqlValue stored_value = values.at(table.site_column_index);
  for (int64_t site = 0; site < site_count; ++site) {
    values[table.site_column_index] = site;
    if (compute_values_checksum(values) == row.read_checksum()) {
      return site;
    }
  }
  const auto* site = std::get_if<int64_t>(&stored_value);
  return site != nullptr && *site >= 0 && *site < site_count ? std::optional<SiteIndex>(*site) : std::nullopt;
}

}  // namespace

std::span<const CheckedTable> list_small_tables() { return std::span(kTables).first(kTables.size() - 1); }

std::span<const CheckedTable> list_checked_tables() { return kTables; }

const CheckedTable& get_checked_table(std::string_view name) {
  return kTables.at(std::ranges::find(kTables, name, &CheckedTable::name) - kTables.begin());
}

CheckedRow::CheckedRow(const CheckedTable& table, const Row& row)
    : row_(row), key_column_count_(static_cast<int>(std::ranges::count(table.key_columns, ',')) + 1) {}

std::vector<SqlValue> CheckedRow::read_values() const {
  std::vector<SqlValue> values(row_.get_column_count() - key_column_count_ - 1);
  for (int column = key_column_count_; SqlValue & value : values) {
    value = row_.get_value(column++);
  }
  return values;
}

std::vector<int64_t> CheckedRow::read_key() const {
  std::vector<int64_t> key(key_column_count_);
  for (int column = 0; int64_t & value : key) {
    value = row_.get_integer(column++);
  }
  return key;
}

std::optional<int64_t> CheckedRow::read_checksum() const {
  const int column = row_.get_column_count() - 1;
  return row_.is_null(column) ? std::nullopt : std::optional(row_.get_integer(column));
}

bool CheckedRow::is_damaged() const {
  const std::optional<int64_t> checksum = read_checksum();
  return checksum != kNoChecksum && checksum != compute_checksum();
}

std::string format_row_query(const CheckedTable& table, std::string_view clauses) {
  return fmt::format("SELECT {}, {} FROM {} {}", table.key_columns, table.columns, table.name, clauses);
}

DamagedRowError::DamagedRowError(const std::string& store_name, std::string_view table, int64_t time_ms)
    : std::runtime_error(fmt::format("{}: a row of the table `{}` is damaged; a running historian repairs it",
                                     store_name, table)),
      level_time_ms(time_ms) {}

void verify_table(Database& database, std::string_view name, std::string_view condition) {
  const CheckedTable& table = get_checked_table(name);
  bool is_damaged = false;
  database.get_connection().scan_query(
      format_row_query(table, fmt::format("WHERE {}", condition)),
      [&](const Row& row) { is_damaged = is_damaged || CheckedRow(table, row).is_damaged(); });
  if (is_damaged) {
    throw DamagedRowError(database.get_connection().get_name(), name);
  }
}

std::vector<DamagedRow> find_damaged_rows(Database& database, const CheckedTable& table,
                                          std::string_view condition) {
  const int64_t site_count = query_integer(database, "SELECT count(*) FROM sites");
  std::vector<DamagedRow> rows;
  database.get_connection().scan_query(
      format_row_query(table, fmt::format("WHERE {}", condition)), [&](const Row& result) {
        if (const CheckedRow row(table, result); row.is_damaged()) {
          rows.push_back({row.read_key(), row.read_checksum().value_or(0), row.compute_checksum(),
                          find_original_site(table, row, site_count)});
        }
      });
  return rows;
}

std::string format_row_condition(const CheckedTable& table, std::span<const DamagedRow> rows) {
  std::vector<std::string> tuples;
  for (const DamagedRow& row : rows) {
    tuples.push_back(fmt::format("({}, {})", fmt::join(row.key, ", "), row.stored_checksum));
  }
  // As Row::get_integer converts a value whose type is damaged.
  const std::string columns = std::regex_replace(fmt::format("{}, checksum", table.key_columns),
                                                 std::regex("\\w+"), "coalesce(CAST($& AS BIGINT), 0)");
  return fmt::format("({}) IN (VALUES {})", columns, fmt::join(tuples, ", "));
}

// A temporary name takes precedence. PostgreSQL resolves a view's names before it exists, and SQLite after.
std::vector<std::string_view> hide_damaged_rows(Database& database,
                                                std::span<const std::string_view> table_names) {
  const bool is_sqlite = std::holds_alternative<std::filesystem::path>(database.get_location());
  std::vector<std::string_view> names;
  for (const std::string_view name : table_names) {
    const CheckedTable& table = get_checked_table(name);
    if (const std::vector<DamagedRow> rows = find_damaged_rows(database, table);
        !rows.empty() && !table.is_catalogue()) {
      database.execute(fmt::format("CREATE TEMP VIEW {0} AS SELECT * FROM {2}{0} WHERE NOT {1}", table.name,
                                   format_row_condition(table, rows), is_sqlite ? "main." : ""));
      names.push_back(table.name);
    }
  }
  return names;
}

}  // namespace stormmesh

#include "services/historian/store/store_tables.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "services/historian/sqlite/sqlite_connection.h"
#include "services/historian/sqlite/sqlite_schema.h"

namespace stormmesh {
namespace {

using enum TableKind;
using TableEntry = std::pair<std::string_view, TableKind>;

// Spreads the cost of a statement over the rows of a large table.
constexpr size_t kBatchRowCount = 64;

// In the order of merges and copies, so that years of levels hold up nothing else.
constexpr auto kTableKinds = std::to_array<TableEntry>({
    {"sites", kLocal},
    {"actuators", kLocal},
    {"kinds", kLocal},
    {"details", kLocal},
    {"heartbeat", kLocal},
    {"lacking_sites", kLocal},
    {"sites_with_open_gaps", kLocal},
    {"dead_gateways", kLocal},
    {"peer_restores", kLocal},
    {"earliest_horizons", kLocal},
    {"config_versions", kLocal},
    {"store_state", kLocal},
    {"store_alarms", kLocal},
    {"backup_keys", kLocal},
    {"damage_reports", kLocal},
    {"replicated_keys", kLocal},
    {"thinned_levels", kLocal},
    {"unlisted_frozen_sites", kLocal},
    {"totalisers", kDerived},
    {"held_records", kDerived},
    {"damaged_keys", kDerived},
    {"meter_ledgers", kDerived},
    {"meter_checkpoints", kDerived},
    {"order_outcomes", kDerived},
    {"order_reports", kDerived},
    {"status_history", kDerived},
    {"orders", kOrders},
    {"alarm_actions", kAlarmActions},
    {"statuses", kStatuses},
    {"announced_epochs", kEpochs},
    {"clock_steps", kHistory},
    {"conflicts", kHistory},
    {"frozen_volumes", kHistory},
    {"unverified_rows", kUnverifiedRows},
    {"level_rows", kLevels},
});

// From the schema alone, since a store may also have tables of its users.
std::vector<StoreTable> read_store_tables() {
  sqlite::SqliteConnection reference("a reference schema");
  sqlite::migrate_schema(reference);
  std::vector<StoreTable> tables(kTableKinds.size());
  for (TableLayout& layout : read_table_layouts(reference)) {
    const auto* entry = std::ranges::find(kTableKinds, layout.name, &TableEntry::first);
    if (entry == kTableKinds.end()) {
      throw std::logic_error(fmt::format("kTableKinds lacks the table `{}`", layout.name));
    }
    tables[entry - kTableKinds.begin()] = {std::move(layout), entry->second};
  }
  return tables;
}

SqlValue read_value(const TableLayout& table, const Row& row, int column) {
  if (row.is_null(column)) {
    return {};
  }
  if (table.is_integer(column)) {
    return row.get_integer(column);
  }
  if (table.types[column] == "REAL") {
    return row.get_real(column);
  }
  const std::span<const uint8_t> bytes = row.get_bytes(column);
  return table.types[column] == "TEXT" ? SqlValue(view_as_text(bytes)) : bytes;
}

}  // namespace

// SQLite's own rule for a column's affinity.
bool TableLayout::is_integer(size_t column_index) const {
  return types[column_index].find("INT") != std::string::npos;
}

std::vector<TableLayout> read_table_layouts(Connection& sqlite_database) {
  std::vector<TableLayout> tables;
  for (Statement query(
           sqlite_database,
           "SELECT tables.name, columns.name, columns.type, pk FROM sqlite_schema AS tables, "
           "pragma_table_info(tables.name) AS columns WHERE tables.type = 'table' AND tables.name NOT IN "
           "('record_rows', 'runs', 'run_summaries') AND tables.name NOT GLOB 'sqlite_*' ORDER BY "
           "tables.name, cid");
       query.step();) {
    if (tables.empty() || tables.back().name != query.get_text(0)) {
      tables.push_back({query.get_text(0)});
    }
    TableLayout& table = tables.back();
    if (const auto key_position = query.get<size_t>(3); key_position > 0) {
      table.key_indices.resize(std::max(table.key_indices.size(), key_position));
      table.key_indices[key_position - 1] = table.columns.size();
    }
    table.columns.push_back(query.get_text(1));
    table.types.push_back(query.get_text(2));
  }
  return tables;
}

std::span<const StoreTable> list_store_tables() {
  static const std::vector<StoreTable> kTables = read_store_tables();
  return kTables;
}

void copy_table(const TableLayout& table, Database& source, Database& target,
                std::string_view conflict_clause) {
  const std::string columns = fmt::format("\"{}\"", fmt::join(table.columns, "\", \""));
  const auto prepare_insert = [&](size_t row_count) {
    const std::string row = fmt::format("({})", fmt::join(std::string(table.columns.size(), '?'), ", "));
    return target.get_connection().prepare(fmt::format("INSERT INTO \"{}\"({}) VALUES {} {}", table.name,
                                                       columns, fmt::join(std::vector(row_count, row), ", "),
                                                       conflict_clause));
  };
  // Text and bytes last only as long as their row.
  const bool has_only_integers = std::ranges::all_of(std::views::iota(size_t{0}, table.columns.size()),
                                                     [&](size_t index) { return table.is_integer(index); });
  const size_t batch_row_count = has_only_integers ? kBatchRowCount : 1;
  const std::unique_ptr<Cursor> insert = prepare_insert(batch_row_count);
  std::vector<SqlValue> values;
  const auto insert_values = [&](Cursor& statement) {
    statement.bind(values);
    statement.run();
    values.clear();
  };
  source.get_connection().scan_query(fmt::format("SELECT {} FROM \"{}\"", columns, table.name),
                                     [&](const Row& row) {
                                       for (size_t column = 0; column < table.columns.size(); ++column) {
                                         values.push_back(read_value(table, row, static_cast<int>(column)));
                                       }
                                       if (values.size() == batch_row_count * table.columns.size()) {
                                         insert_values(*insert);
                                       }
                                     });
  if (!values.empty()) {
    insert_values(*prepare_insert(values.size() / table.columns.size()));
  }
}

}  // namespace stormmesh

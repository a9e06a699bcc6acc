#include "services/historian/integrity/table_checks.h"

#include <fmt/format.h>

#include "platform/support/input_error.h"
#include "services/historian/store/database.h"

namespace stormmesh {
namespace {

struct TableCheck {
  std::string_view table;
  std::string_view condition;  // Holds in each of its rows.
};

constexpr std::string_view kHasSite = "site_id IN (SELECT site_id FROM sites)";
constexpr std::string_view kHasActuator = "(site_id, asset_id) IN (SELECT site_id, asset_id FROM actuators)";
constexpr auto kCatalogueChecks = std::to_array<TableCheck>({
    {"sites", "site_id BETWEEN 0 AND (SELECT count(*) - 1 FROM sites)"},
    {"actuators", kHasSite},
    {"totalisers", kHasSite},
});
constexpr auto kHistoryChecks = std::to_array<TableCheck>({
    {"orders", kHasActuator},
    {"order_outcomes", kHasActuator},
    {"order_reports", kHasActuator},
    {"alarm_actions", "action IN ('acknowledge', 'shelve', 'unshelve')"},
});

std::string format_damaged_rows(const TableCheck& check) {
  return fmt::format("FROM {} WHERE ({}) IS NOT TRUE", check.table, check.condition);
}

std::optional<std::string_view> find_failed_table(Connection& connection, std::span<const TableCheck> checks,
                                                  std::string_view row_filter = "TRUE") {
  for (const TableCheck& check : checks) {
    if (query_integer(connection,
                      fmt::format("SELECT count(*) {} AND {}", format_damaged_rows(check), row_filter)) > 0) {
      return check.table;
    }
  }
  return std::nullopt;
}

void refuse_damaged_table(Connection& connection, std::optional<std::string_view> table) {
  if (table) {
    throw InputError(fmt::format("{}: a row of the table `{}` is damaged", connection.get_name(), *table));
  }
}

}  // namespace

std::optional<std::string_view> find_inconsistent_table(Connection& connection) {
  const std::optional<std::string_view> table = find_failed_table(connection, kCatalogueChecks);
  return table ? table : find_failed_table(connection, kHistoryChecks);
}

void check_tables(Connection& connection) {
  refuse_damaged_table(connection, find_inconsistent_table(connection));
}

void check_catalogue_tables(Connection& connection) {
  refuse_damaged_table(connection, find_failed_table(connection, kCatalogueChecks, "checksum = 0"));
}

std::vector<std::string_view> delete_inconsistent_rows(Connection& connection) {
  std::vector<std::string_view> tables;
  for (const TableCheck& check : kHistoryChecks) {
    if (find_failed_table(connection, {&check, 1})) {
      connection.execute("DELETE " + format_damaged_rows(check));
      tables.push_back(check.table);
    }
  }
  return tables;
}

}  // namespace stormmesh

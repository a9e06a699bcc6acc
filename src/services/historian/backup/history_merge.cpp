#include "services/historian/backup/history_merge.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <set>
#include <tuple>

#include "services/historian/integrity/checked_tables.h"
#include "services/historian/integrity/unverified_rows.h"
#include "services/historian/orders/order_table.h"
#include "services/historian/store/alarm_actions.h"
#include "services/historian/store/catalogue_table.h"
#include "services/historian/store/clock_step_table.h"
#include "services/historian/store/level_table.h"
#include "services/historian/store/status_rows.h"
#include "services/historian/store/store_identity.h"
#include "services/historian/store/store_tables.h"

namespace stormmesh {
namespace {

// The columns of `alarm_actions` without `action_id`.
using AlarmActionRow = std::tuple<int64_t, int64_t, std::string, std::string, int64_t, int64_t, std::string>;

std::vector<AlarmActionRow> read_alarm_action_rows(Database& database) {
  verify_table(database, "alarm_actions");
  std::vector<AlarmActionRow> rows;
  for (Statement query(
           database,
           "SELECT time_ms, site_id, alarm, action, raised_ms, until_ms, author FROM alarm_actions "
           "ORDER BY action_id");
       query.step();) {
    rows.emplace_back(query.get(0), query.get(1), query.get_text(2), query.get_text(3), query.get(4),
                      query.get(5), query.get_text(6));
  }
  return rows;
}

std::vector<std::string> list_key_columns(const StoreTable& table) {
  std::vector<std::string> columns;
  columns.reserve(table.key_indices.size());
  for (const size_t index : table.key_indices) {
    columns.push_back(table.columns[index]);
  }
  return columns;
}

std::vector<std::vector<std::string>> read_keys(const StoreTable& table, Database& database) {
  std::vector<std::vector<std::string>> keys;
  for (Statement query(
           database, fmt::format("SELECT {} FROM {}", fmt::join(list_key_columns(table), ", "), table.name));
       query.step();) {
    std::vector<std::string>& key = keys.emplace_back();
    for (int column = 0; const size_t index : table.key_indices) {
      key.push_back(table.is_integer(index) ? std::to_string(query.get(column)) : query.get_text(column));
      ++column;
    }
  }
  return keys;
}

// Keeps the order of `rows`.
template <typename RowType>
std::vector<RowType> subtract_rows(std::vector<RowType> rows, const std::vector<RowType>& known_rows) {
  const std::set<RowType> known(known_rows.begin(), known_rows.end());
  std::erase_if(rows, [&](const RowType& row) { return known.contains(row); });
  return rows;
}

// A row of `source` replaces that of `target` with its key if the SQL `condition` holds.
void merge_rows(const StoreTable& table, Database& source, Database& target, std::string_view condition) {
  copy_table(table, source, target,
             fmt::format("ON CONFLICT({}) DO UPDATE SET ({}) = (excluded.{}) WHERE {}",
                         fmt::join(list_key_columns(table), ", "), fmt::join(table.columns, ", "),
                         fmt::join(table.columns, ", excluded."), condition));
}

// The condition on which a row of a TableKind::kHistory table in the source replaces the target's.
std::string format_history_condition(const StoreTable& table, bool is_source_later) {
  if (table.name != "clock_steps") {
    return is_source_later ? "TRUE" : "FALSE";
  }
  // As in a running historian, a later measurement only refines a lead or clears it. The rest is drift.
  const auto format_condition = [](std::string_view later, std::string_view earlier) {
    return fmt::format("({0}.step_ms = 0 OR abs({0}.step_ms - {1}.step_ms) < {2})", later, earlier,
                       kMinClockStepMs);
  };
  return is_source_later ? format_condition("excluded", "clock_steps")
                         : "NOT " + format_condition("clock_steps", "excluded");
}

void merge_levels(Database& source, Database& target, std::span<const TimeRange> periods) {
  LevelTable levels(target);
  levels.import_status_history();
  for (const TimeRange period : periods) {
    scan_levels(
        source, [&](const LevelRow& row) { levels.insert_row(row); }, period);
  }
}

void merge_unverified_rows(MergeSource& source, Database& target) {
  UnverifiedRows rows(target);
  rows.merge_marks(source.database);
  if (source.scan.has_level_without_checksum) {
    rows.mark_levels(source.database);
  }
  if (source.scan.has_record_without_checksum) {
    rows.mark_records(source.database);
  }
}

// Of two rows of one order, the one from the operator's own request prevails, and then the later store's.
void merge_orders(Database& source, Database& target) {
  const bool is_source_later = read_heartbeat_ms(source) >= read_heartbeat_ms(target);
  const bool has_same_clock = has_same_clock_origin(source, target);
  std::map<ActuatorId, ActuatorOrders> target_actuators = read_actuator_orders(target);
  for (auto& [actuator, entry] : read_actuator_orders(source)) {
    ActuatorOrders& known = target_actuators[actuator];
    for (const auto& [key, logged] : entry.outcomes.get_outcomes()) {
      if (known.outcomes.add_outcome(logged)) {
        write_order_outcome(target, actuator, logged);
      }
    }
    if (entry.report && (!known.report || known.report->key < entry.report->key)) {
      write_order_report(target, actuator, *entry.report);
    }
    for (auto& [id, order] : entry.orders) {
      if (!has_same_clock && order.action == OrderAction::kOverride && order.state == OrderState::kPending) {
        order.state = OrderState::kUnknown;
      }
      if (const auto found = known.orders.find(id); found != known.orders.end()) {
        StoredOrder other = found->second;
        if (std::pair(order.is_authentic, is_source_later) < std::pair(other.is_authentic, true)) {
          std::swap(order, other);
        }
        order.acknowledged_ms = order.acknowledged_ms ? order.acknowledged_ms : other.acknowledged_ms;
        if (!order.is_final() && other.is_final()) {
          order.state = other.state;
          order.refusal = other.refusal;
        }
        if (have_same_row(order, found->second)) {
          continue;
        }
      }
      write_order_row(target, order);
    }
  }
}

// The action with the highest id counts, so all are numbered again.
void merge_alarm_actions(Database& source, Database& target) {
  std::vector<AlarmActionRow> rows = read_alarm_action_rows(target);
  const std::vector<AlarmActionRow> missing_rows = subtract_rows(read_alarm_action_rows(source), rows);
  if (missing_rows.empty()) {
    return;
  }
  // Each store's own order stays, since its clock may have been set back.
  auto position = rows.begin();
  for (const AlarmActionRow& row : missing_rows) {
    const auto is_later = [&](const AlarmActionRow& other) { return std::get<0>(other) > std::get<0>(row); };
    position = std::next(rows.insert(std::find_if(position, rows.end(), is_later), row));
  }
  target.execute("DELETE FROM alarm_actions");
  Statement insert(target, kInsertAlarmAction);
  for (size_t index = 0; index < rows.size(); ++index) {
    std::apply([&](const auto&... values) { insert.run_with_checksum(values..., index + 1); }, rows[index]);
  }
}

// The later store has each site's state, with the times at which its alarms were raised. The state of the log
// follows from the records of `target`.
void merge_statuses(Database& source, Database& target) {
  const bool is_source_later = read_heartbeat_ms(source) >= read_heartbeat_ms(target);
  std::vector<StatusRow> rows = read_status_rows(target);
  std::vector<StatusRow> other_rows = read_status_rows(source);
  for (size_t site = 0; site < std::min(rows.size(), other_rows.size()); ++site) {
    StatusRow& row = rows[site];
    StatusRow& other = other_rows[site];
    if (other.sampled_ms && (is_source_later || !row.sampled_ms)) {
      std::swap(row, other);
      row.final_epoch = other.final_epoch;
      row.is_complete = other.is_complete;
    }
    for (const ClearedAlarm& occurrence : other.cleared_alarms) {
      const auto known = std::ranges::find(row.cleared_alarms, occurrence.alarm, &ClearedAlarm::alarm);
      if (known == row.cleared_alarms.end()) {
        row.cleared_alarms.push_back(occurrence);
      } else if (known->cleared_ms < occurrence.cleared_ms) {
        *known = occurrence;
      }
    }
  }
  for (size_t first_site = 0; first_site < rows.size(); first_site += kBlockSiteCount) {
    write_status_rows(target, rows, first_site);
  }
}

bool has_missing_rows(const StoreTable& table, Database& part, Database& whole,
                      std::span<const TimeRange> level_periods) {
  switch (table.kind) {
    case TableKind::kHistory:
    case TableKind::kOrders:
      return !subtract_rows(read_keys(table, part), read_keys(table, whole)).empty();
    case TableKind::kAlarmActions:
      return !subtract_rows(read_alarm_action_rows(part), read_alarm_action_rows(whole)).empty();
    case TableKind::kLevels:
      return !contains_levels(whole, part, level_periods);
    default:
      return false;
  }
}

}  // namespace

void merge_history_tables(MergeSource& merge_source, Database& target, const TableScan& target_scan) {
  Database& source = merge_source.database;
  for (const StoreTable& table : list_store_tables()) {
    switch (table.kind) {
      case TableKind::kLocal:
      case TableKind::kDerived:
        break;
      case TableKind::kHistory:
        merge_rows(table, source, target,
                   format_history_condition(table, read_heartbeat_ms(source) >= read_heartbeat_ms(target)));
        break;
      case TableKind::kAlarmActions:
        merge_alarm_actions(source, target);
        break;
      case TableKind::kUnverifiedRows:
        merge_unverified_rows(merge_source, target);
        break;
      case TableKind::kLevels:
        merge_levels(source, target, list_differing_periods(merge_source.scan, target_scan));
        break;
      case TableKind::kOrders:
        merge_orders(source, target);
        break;
      case TableKind::kStatuses:
        merge_statuses(source, target);
        break;
      case TableKind::kEpochs:
        merge_rows(table, source, target, fmt::format("excluded.epoch >= {}.epoch", table.name));
        break;
    }
  }
}

std::optional<std::string_view> find_table_with_missing_rows(Database& part, Database& whole,
                                                             std::span<const TimeRange> level_periods,
                                                             TableKind last_kind) {
  for (const StoreTable& table : list_store_tables()) {
    if (table.kind <= last_kind && has_missing_rows(table, part, whole, level_periods)) {
      return table.kind == TableKind::kLevels ? "levels" : std::string_view(table.name);
    }
  }
  return std::nullopt;
}

std::optional<std::string_view> find_uncopied_table(Database& part, Database& whole) {
  const auto site_count = static_cast<size_t>(query_integer(part, "SELECT count(*) FROM sites"));
  const auto contains_keys = [](const KeySet& keys, const KeySet& other) {
    return !keys.find_missing_keys(other);
  };
  return std::ranges::equal(whole.get_records().read_key_sets(site_count),
                            part.get_records().read_key_sets(site_count), contains_keys)
             ? find_table_with_missing_rows(part, whole, std::array{TimeRange{}}, TableKind::kLevels)
             : "records";
}

}  // namespace stormmesh

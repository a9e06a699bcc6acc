#include "services/historian/store/alarm_actions.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <utility>

#include "platform/drivers/system_clock.h"
#include "platform/support/input_error.h"
#include "services/historian/backup/restore_lock.h"
#include "services/historian/integrity/checked_tables.h"
#include "services/historian/store/database.h"

namespace stormmesh {
namespace {

constexpr std::array<std::string_view, 3> kActionNames{"acknowledge", "shelve", "unshelve"};

// The argument is the rows of a site, an alarm, and the first and the last `raised_ms`.
constexpr const char* kSelectAcknowledgements = R"sql(
SELECT (SELECT action_id FROM alarm_actions
        WHERE action = 'acknowledge' AND site_id = column1 AND alarm = column2
          AND raised_ms BETWEEN column3 AND column4 ORDER BY raised_ms, action_id DESC LIMIT 1)
FROM (VALUES {}) AS patterns)sql";

// With min(action_id), a planner would scan the primary key until it finds a shelving.
constexpr const char* kSelectShelvings = R"sql(
SELECT action_id FROM alarm_actions WHERE action != 'acknowledge'
AND action_id >= (SELECT min(action_id + 0) FROM alarm_actions WHERE action = 'shelve' AND until_ms > {}))sql";

constexpr const char* kSelectLatestActions = R"sql(
SELECT action, alarm, site_id, raised_ms, author, time_ms, until_ms FROM (
  SELECT *, max(action_id) OVER (
    PARTITION BY site_id, alarm, CASE WHEN action = 'acknowledge' THEN raised_ms END) AS latest_id
  FROM alarm_actions WHERE {}) AS actions
WHERE action_id = latest_id ORDER BY action_id)sql";

// Those that start after ?1, have an id of at most ?2, and that no action has replaced.
constexpr const char* kSelectFutureShelvings = R"sql(
SELECT alarm, site_id, raised_ms FROM alarm_actions AS shelvings
WHERE action = 'shelve' AND until_ms > ?1 AND time_ms > ?1 AND action_id + 0 <= ?2 AND NOT EXISTS (
  SELECT * FROM alarm_actions WHERE action_id > shelvings.action_id AND action != 'acknowledge'
  AND site_id = shelvings.site_id AND alarm = shelvings.alarm))sql";

std::string quote_sql_text(std::string_view text) {
  std::string literal = "'";
  for (const char character : text) {
    literal.append(character == '\'' ? 2 : 1, character);
  }
  return literal + "'";
}

int64_t read_last_action_id(Database& database) {
  return query_integer(database, "SELECT max(action_id) FROM alarm_actions");
}

void insert_actions(Database& database, std::span<const AlarmAction> actions) {
  int64_t action_id = read_last_action_id(database);
  Statement insert(database, kInsertAlarmAction);
  for (const auto& [kind, occurrence, author, time_ms, until_ms] : actions) {
    insert.run_with_checksum(time_ms, occurrence.site, occurrence.alarm,
                             kActionNames.at(static_cast<size_t>(kind)), occurrence.raised_ms, until_ms,
                             author, ++action_id);
  }
}

}  // namespace

AlarmActionKind parse_alarm_action(std::string_view name) {
  const auto* const entry = std::ranges::find(kActionNames, name);
  if (entry == kActionNames.end()) {
    throw InputError(fmt::format("action is '{}'; expected one of {}", name, fmt::join(kActionNames, ", ")));
  }
  return static_cast<AlarmActionKind>(entry - kActionNames.begin());
}

void store_alarm_actions(Database& database, std::span<const AlarmAction> actions) {
  refuse_write_during_restore(database);
  Transaction transaction(database);
  insert_actions(database, actions);
  transaction.commit();
  refuse_write_during_restore(database);  // One may have begun meanwhile.
}

std::string select_current_alarm_actions(Database& database, std::span<const OccurrencePattern> patterns,
                                         int64_t now_ms) {
  std::vector<std::string> rows;
  for (const auto& [occurrence, tolerance_ms] : patterns) {
    rows.push_back(fmt::format("({}, {}, {}, {})", occurrence.site, quote_sql_text(occurrence.alarm),
                               occurrence.raised_ms - tolerance_ms, occurrence.raised_ms + tolerance_ms));
  }
  std::vector<int64_t> ids{0};
  const auto append_id = [&](const Row& row) {
    if (!row.is_null(0)) {
      ids.push_back(row.get_integer(0));
    }
  };
  if (!rows.empty()) {
    database.get_connection().scan_query(fmt::format(kSelectAcknowledgements, fmt::join(rows, ", ")),
                                         append_id);
  }
  database.get_connection().scan_query(fmt::format(kSelectShelvings, now_ms), append_id);
  return fmt::format("action_id IN ({})", fmt::join(ids, ", "));
}

std::vector<AlarmAction> read_latest_alarm_actions(Database& database, std::string_view condition) {
  verify_table(database, "alarm_actions", condition);
  std::vector<AlarmAction> actions;
  database.get_connection().scan_query(fmt::format(kSelectLatestActions, condition), [&](const Row& row) {
    actions.push_back({.kind = parse_alarm_action(row.get_text(0)),
                       .occurrence = {row.get_text(1), row.get<SiteIndex>(2), row.get(3)},
                       .author = row.get_text(4),
                       .time_ms = row.get(5),
                       .until_ms = row.get(6)});
  });
  return actions;
}

void FutureShelvingMonitor::end_future_shelvings(Database& database, int64_t now_ms) {
  constexpr int64_t kCheckPeriodMs = 10'000;
  if (now_ms < next_check_ms_) {
    return;
  }
  next_check_ms_ = now_ms + kCheckPeriodMs;
  const int64_t checked_id = std::exchange(last_action_id_, read_last_action_id(database));
  std::vector<AlarmAction> actions;
  Statement query(database, kSelectFutureShelvings);
  for (query.bind(now_ms + kMaxDateErrorMs, checked_id); query.step();) {
    actions.push_back({AlarmActionKind::kUnshelve,
                       {query.get_text(0), query.get<SiteIndex>(1), query.get(2)},
                       "historian",
                       now_ms});
  }
  if (!actions.empty()) {
    insert_actions(database, actions);
  }
}

}  // namespace stormmesh

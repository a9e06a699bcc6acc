#include "services/historian/store/alarm_actions.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "platform/support/input_error.h"
#include "services/historian/backup/restore_lock.h"
#include "services/historian/integrity/checked_tables.h"
#include "services/historian/store/database.h"

namespace stormmesh {
namespace {

constexpr std::array<std::string_view, 3> kActionNames{"acknowledge", "shelve", "unshelve"};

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
  int64_t action_id = query_integer(database, "SELECT max(action_id) FROM alarm_actions");
  Statement insert(database, kInsertAlarmAction);
  for (const auto& [kind, occurrence, author, time_ms, until_ms] : actions) {
    insert.run_with_checksum(time_ms, occurrence.site, occurrence.alarm,
                             kActionNames.at(static_cast<size_t>(kind)), occurrence.raised_ms, until_ms,
                             author, ++action_id);
  }
  transaction.commit();
  refuse_write_during_restore(database);  // One may have begun meanwhile.
}

std::vector<AlarmAction> read_latest_alarm_actions(Database& database) {
  verify_table(database, "alarm_actions");
  std::vector<AlarmAction> actions;
  for (Statement query(
           database,
           "SELECT action, alarm, site_id, raised_ms, author, time_ms, until_ms FROM alarm_actions "
           "WHERE action_id IN (SELECT max(action_id) FROM alarm_actions "
           "GROUP BY site_id, alarm, CASE WHEN action = 'acknowledge' THEN raised_ms END) ORDER BY "
           "action_id");
       query.step();) {
    actions.push_back({.kind = parse_alarm_action(query.get_text(0)),
                       .occurrence = {query.get_text(1), query.get<SiteIndex>(2), query.get(3)},
                       .author = query.get_text(4),
                       .time_ms = query.get(5),
                       .until_ms = query.get(6)});
  }
  return actions;
}

}  // namespace stormmesh

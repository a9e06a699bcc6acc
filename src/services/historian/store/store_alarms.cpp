#include "services/historian/store/store_alarms.h"

#include <algorithm>
#include <array>

#include "services/historian/store/database.h"

namespace stormmesh {
namespace {

constexpr std::array<std::string_view, 6> kNames{"no_standby",      "backup_needed",   "replica_failed",
                                                 "damaged_records", "missing_history", "historian_down"};

}  // namespace

std::string_view get_store_alarm_name(StoreAlarmKind kind) { return kNames.at(static_cast<size_t>(kind)); }

std::vector<StoreAlarm> read_latest_store_alarms(Database& database) {
  std::vector<StoreAlarm> alarms;
  for (Statement query(database,
                       "SELECT alarm, site_id, raised_ms, cleared_ms FROM store_alarms ORDER BY 3, 1, 2");
       query.step();) {
    if (const auto* name = std::ranges::find(kNames, query.get_text(0)); name != kNames.end()) {
      alarms.push_back({static_cast<StoreAlarmKind>(name - kNames.begin()), query.get<SiteIndex>(1),
                        query.get(2), query.get_optional(3)});
    }
  }
  return alarms;
}

std::vector<StoreAlarm> read_store_alarms(Database& database) {
  std::vector<StoreAlarm> alarms = read_latest_store_alarms(database);
  std::erase_if(alarms, [](const StoreAlarm& alarm) { return alarm.cleared_ms.has_value(); });
  return alarms;
}

void insert_store_alarm(Database& database, const StoreAlarm& alarm) {
  Statement(database,
            "INSERT INTO store_alarms VALUES(?, ?, ?, NULL) ON CONFLICT(alarm, site_id) DO UPDATE SET "
            "raised_ms = excluded.raised_ms, cleared_ms = NULL WHERE store_alarms.cleared_ms IS NOT NULL")
      .run(get_store_alarm_name(alarm.kind), alarm.site, alarm.raised_ms);
}

void clear_store_alarm(Database& database, StoreAlarmKind kind, SiteIndex site, int64_t now_ms) {
  Statement(database, "UPDATE store_alarms SET cleared_ms = ? WHERE alarm = ? AND site_id = ?")
      .run(now_ms, get_store_alarm_name(kind), site);
}

}  // namespace stormmesh

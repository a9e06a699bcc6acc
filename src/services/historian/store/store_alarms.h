// The alarms about the history itself, in the table `store_alarms`. docs/alarms.md says what to do about
// each.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "core/protocol/record.h"

namespace stormmesh {

class Database;

enum class StoreAlarmKind : uint8_t {
  kNoStandby,     // No PostgreSQL standby confirms the commits. It has no site.
  kBackupNeeded,  // Records that no backup or standby holds are leaving the replicas' window. It has no site.
  kReplicaFailed,   // The gateway does not answer, or cannot write its replica.
  kDamagedRecords,  // Rows of the site failed their checksums, and no copy has replaced them yet.
  kMissingHistory,  // The store lacks a part of a site's log, as after the loss of its disk. It has no
                    // site.
  kHistorianDown,   // Another historian of the deployment does not answer. It has no site.
};

std::string_view get_store_alarm_name(StoreAlarmKind kind);

struct StoreAlarm {
  StoreAlarmKind kind = StoreAlarmKind::kNoStandby;
  SiteIndex site = kNoSite;
  int64_t raised_ms = 0;
  std::optional<int64_t> cleared_ms;
};

// The alarms that are active, oldest first.
std::vector<StoreAlarm> read_store_alarms(Database& database);
// The last occurrence of each alarm, active or cleared.
std::vector<StoreAlarm> read_latest_store_alarms(Database& database);
// These two belong in a transaction. An alarm that is active keeps its `raised_ms`.
void insert_store_alarm(Database& database, const StoreAlarm& alarm);
void clear_store_alarm(Database& database, StoreAlarmKind kind, SiteIndex site, int64_t now_ms);

}  // namespace stormmesh

// Operators' acknowledgements and shelvings of alarms, in the historian's table `alarm_actions`. Rows are
// only ever added.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "core/protocol/record.h"
#include "platform/support/serialiser.h"

namespace stormmesh {

class Database;

inline constexpr const char* kInsertAlarmAction =
    "INSERT INTO alarm_actions VALUES(?, ?, ?, ?, ?, ?, ?, ?, ?)";

// For select_current_alarm_actions.
inline constexpr const char* kAlarmActionIndexes = R"sql(
CREATE INDEX IF NOT EXISTS acknowledgements_by_occurrence ON alarm_actions(site_id, alarm, raised_ms)
WHERE action = 'acknowledge';
CREATE INDEX IF NOT EXISTS shelvings_by_end ON alarm_actions(until_ms) WHERE action = 'shelve';
)sql";

enum class AlarmActionKind : uint8_t { kAcknowledge, kShelve, kUnshelve };

// Throws InputError unless `name` is "acknowledge", "shelve" or "unshelve".
AlarmActionKind parse_alarm_action(std::string_view name);

// One raising of an alarm at one site.
struct AlarmOccurrence {
  std::string alarm;
  SiteIndex site = 0;  // kNoSite for an alarm of the whole store.
  int64_t raised_ms = 0;

  static void transfer_fields(auto& archive, auto& self) {
    transfer_values(archive, self.alarm, self.site, self.raised_ms);
  }
};

// An acknowledgement covers its occurrence alone. A shelving covers every occurrence of that alarm at that
// site.
struct AlarmAction {
  AlarmActionKind kind = AlarmActionKind::kAcknowledge;
  AlarmOccurrence occurrence;
  std::string author;
  int64_t time_ms = 0;
  int64_t until_ms = 0;  // kShelve only.
};

// In one transaction. Only a historian calls it; see AlarmSubmission.
void store_alarm_actions(Database& database, std::span<const AlarmAction> actions);

// An acknowledgement matches if its `raised_ms` differs by at most `tolerance_ms`.
struct OccurrencePattern {
  AlarmOccurrence occurrence;
  int64_t tolerance_ms = 0;
};

// An SQL condition that selects an acknowledgement for each of `patterns` that has one, the shelvings that
// end after `now_ms`, and the actions that may have replaced those.
std::string select_current_alarm_actions(Database& database, std::span<const OccurrencePattern> patterns,
                                         int64_t now_ms);

// Among the rows that satisfy the SQL `condition`: the latest acknowledgement of each occurrence, and the
// latest shelving or unshelving of each site and alarm; oldest first.
std::vector<AlarmAction> read_latest_alarm_actions(Database& database, std::string_view condition = "TRUE");

// Ends each shelving that is dated in the future, as after the correction of a fast clock. It would otherwise
// take effect at that date, unseen until then.
class FutureShelvingMonitor {
 public:
  // In a transaction.
  void end_future_shelvings(Database& database, int64_t now_ms);

 private:
  int64_t next_check_ms_ = INT64_MIN;
  // At the previous check. A commit's time may precede an action that has been stored since.
  int64_t last_action_id_ = 0;
};

}  // namespace stormmesh

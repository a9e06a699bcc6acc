// The stored form of each site's latest state and recent readings.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "core/protocol/status_entry.h"
#include "services/historian/historian_reader.h"
#include "services/historian/store/database.h"

namespace stormmesh {

// A commit changes most sites, so they are stored in blocks: a row for each would cost more than the records.
inline constexpr size_t kBlockSiteCount = 128;

struct StatusRow {
  std::optional<int64_t> last_received_ms;
  std::optional<int64_t> sampled_ms;  // Of `status`. Empty if there has been none.
  Status status;                      // With the newest progress of any status.
  std::array<std::optional<int64_t>, kAlarmCodeCount> alarm_raised_ms;
  std::array<std::optional<int64_t>, kAlarmCodeCount> logged_start_ms;
  int64_t clock_lead_ms = 0;
  std::optional<int64_t> backlog_since_ms;
  std::vector<ClearedAlarm> cleared_alarms;  // At most one of each name.
  CatchUpStage catch_up_stage = CatchUpStage::kComplete;
  uint32_t final_epoch = 0;
  bool is_complete = false;
  Reachability reachability = Reachability::kReachable;
  int64_t unreachable_since_ms = 0;
  std::optional<int64_t> returned_ms;  // The end of its last outage.
  int64_t reported_ms = 0;    // Of the newest LivenessReport about the site, on the historian's clock.
  SiteIndex cause = kNoSite;  // The witness of kDown, or the site that makes it kCutOff.
  bool is_damaged = false;    // Its block could not be read. Not stored.
};

// Writes the block of `rows`, which is indexed by SiteIndex, that starts at `first_site`.
void write_status_rows(Database& database, std::span<const StatusRow> rows, size_t first_site);
// Indexed by SiteIndex. The sites of a damaged block are unknown, until they report again.
std::vector<StatusRow> read_status_rows(Database& database);
SiteStatus describe_status_row(const StatusRow& row);

// A level that is not a number is sent as 0.
inline bool has_suspect_depth(const Status& status) {
  return status.depth_mm == kUnknownDepthMm ||
         (status.condition.alarm_bits & get_alarm_bit(AlarmCode::kSuspectSensor)) != 0;
}

// `history` collects the samples of one block of sites.
void append_history_sample(std::vector<uint8_t>& history, SiteIndex site, int64_t time_ms,
                           const Status& status, bool is_fast);
void write_history(Database& database, int64_t now_ms, size_t first_site, std::span<const uint8_t> history);
void delete_history_before(Database& database, int64_t time_ms);
// Oldest first.
std::vector<StatusSample> read_history(Database& database, SiteIndex site, int64_t from_ms);

}  // namespace stormmesh

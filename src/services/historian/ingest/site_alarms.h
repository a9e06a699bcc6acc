// The occurrences of one site's alarms. Its statuses say which alarms are raised. Its log, which is slower
// but loses nothing, adds the occurrences and the starts that no status has shown.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "services/historian/store/status_rows.h"

namespace stormmesh {

// Replaces the last occurrence of that alarm.
void add_cleared_alarm(StatusRow& row, const ClearedAlarm& occurrence);
// Sets `raised_ms` when the alarm is raised, and moves it to the cleared alarms when it clears.
void update_alarm(StatusRow& row, const char* alarm, std::optional<int64_t>& raised_ms, bool is_raised,
                  int64_t time_ms);
// For a status that is older than that of `row`. It may be the only one that showed a short alarm.
void add_overtaken_alarms(StatusRow& row, AlarmBits alarm_bits, int64_t sampled_ms);
// For a step of unknown volume, which only the historian sees if the controller was down. Unless the site's
// own `meter_fault` covers it, adds a cleared one whose end may lie in the future.
void add_meter_alarm(StatusRow& row, int64_t step_ms);

// A controller that has booted or was frozen needs some samples to raise its alarms again. So one that is
// missing from its first status, and returns soon, is still the occurrence that an operator may have
// acknowledged.
class ReportedAlarms {
 public:
  // For a status that is about to replace that of `row`.
  void add_status(AlarmBits alarm_bits, int64_t sampled_ms, bool follows_outage, StatusRow& row);

 private:
  AlarmBits interrupted_bits_ = 0;  // Those that were cleared by the first status after an outage.
};

class LoggedAlarms {
 public:
  // In the order of the log. `time_ms` is the record's corrected date.
  void add_record(const Record& record, int64_t time_ms, const CatalogueSite& site, StatusRow& row);

 private:
  struct Occurrence {
    std::vector<uint16_t> assets;  // Those that keep it raised.
    std::optional<int64_t> start_ms;
    std::optional<int64_t> previous_end_ms;
  };

  void add_level_reading(bool is_over_crest, int64_t time_ms, StatusRow& row);
  void set_alarm(AlarmCode code, uint16_t asset, bool is_raised, int64_t time_ms, StatusRow& row);
  void begin_occurrence(AlarmCode code, int64_t time_ms, StatusRow& row);
  void end_occurrence(AlarmCode code, int64_t time_ms, StatusRow& row);

  std::array<Occurrence, kAlarmCodeCount> occurrences_;
  std::optional<int64_t> level_spill_start_ms_;  // Of the last level reading that was not over the crest.
};

// A log may arrive before any status has measured its site's clock, as from a replica. Its alarms then get
// dates that are too late if that clock is ahead.
class UnmeasuredAlarms {
 public:
  // For each record that LoggedAlarms gets before the measurement.
  void add_record(const Record& record, const CatalogueSite& site) {
    alarms_.add_record(record, record.time_ms, site, site_dated_row_);
  }
  // Corrects the occurrences of `row` that those records have dated. The clock is ahead by `lead_ms`.
  void correct_dates(int64_t lead_ms, StatusRow& row) const;

 private:
  LoggedAlarms alarms_;
  StatusRow site_dated_row_;
};

}  // namespace stormmesh

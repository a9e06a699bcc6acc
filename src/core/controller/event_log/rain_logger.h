// Logs the rain that a site's gauge has counted since the boot. The amount is cumulative, so a skipped or
// lost record delays rain but neither loses nor doubles it.
//
// Fault model: the counter may restart, wrap, jump, read low for a while or high for a moment, or give no
// reading.
#pragma once

#include <cstdint>

#include "core/controller/event_log/event_log.h"
#include "core/protocol/rain_log.h"

namespace stormmesh {

class RainLogger {
 public:
  // Appends the record that is due. The caller commits.
  void observe(const Sample& sample, EventLog& log);
  // Replaces observe() at a decommissioned site. Only its first call may append a record.
  void log_final_reading(const Sample& sample, EventLog& log);
  // The readings stop after `time_ms`. Logs that the gauge was read until then, which in dry weather no
  // record of up to an hour shows.
  void log_last_reading(int64_t time_ms, EventLog& log);

  // For AlarmCode::kRainGaugeFault.
  bool is_dead() const { return missing_count_ == kMaxMissingCount; }

 private:
  static constexpr uint8_t kMaxMissingCount = 12;  // A minute of samples.

  void count_rain(const Sample& sample, const EventLog& log);
  void append_record(int64_t time_ms, EventLog& log);

  int64_t reading_um_ = kNoRainReading;      // The last one,
  int64_t reading_ms_ = 0;                   // and its time.
  int64_t before_fall_um_ = kNoRainReading;  // The reading before the counter fell, until it next rises.
  int64_t counted_um_ = 0;
  int64_t last_step_um_ = 0;          // The last step, while it may be a blip and no record has it,
  int64_t rise_ms_ = kNeverMs;        // and its time.
  bool is_step_sudden_ = false;       // It delays the next record.
  int64_t zero_since_ms_ = kNeverMs;  // Of a reboot's first reading, if that and all since are 0.
  int64_t checked_ms_ = kNeverMs;     // When it last considered a record.
  int64_t logged_ms_ = kNeverMs;      // When it last appended one.
  uint8_t missing_count_ = 0;         // Consecutive samples without a reading.
  bool has_new_rain_ = false;         // These two are since the last record.
  bool is_complete_ = false;
  bool has_logged_death_ = false;
  bool is_closed_ = false;
};

}  // namespace stormmesh

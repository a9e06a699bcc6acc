// P3: logs the confirmed readings of one meter, and its faults.
#pragma once

#include <cstdint>

#include "core/controller/event_log/crest_monitor.h"
#include "core/controller/event_log/meter_tracker.h"
#include "core/controller/event_log/spill_readings.h"
#include "core/protocol/reading_context.h"

namespace stormmesh {

class MeterLogger {
 public:
  // Both configurations outlive the logger. If `site` lists no meters, the caller may omit unchanged samples.
  MeterLogger(const MeterConfig& config, const SiteConfig& site, uint16_t totaliser_index)
      : tracker_(config), totaliser_index_(totaliser_index), site_(site) {}

  // Takes a sample of the whole site. The first reading from `final_ms` on is logged as the final one, and
  // ends the logging. Returns whether it has logged, late, the start of a spill after a dry spell, or a
  // doubt.
  bool add_sample(const Sample& site_sample, int64_t final_ms, LevelEvidence level, EventLog& log);

  // For each attempt that a failed PLC leaves without a sample.
  void add_missing_sample(int64_t time_ms, EventLog& log);

  uint16_t get_totaliser_index() const { return totaliser_index_; }
  // These three are as of the last sample. The outfall spills by its count, or by its level if the meter has
  // failed.
  bool is_spilling() const { return is_spilling_; }
  // See SpillDoubts.
  bool is_unobserved() const { return is_unobserved_; }
  bool has_unresolved_spill() const { return has_unresolved_spill_; }
  void resolve_spill() { has_unresolved_spill_ = false; }
  bool has_alarm() const { return has_alarm_; }
  bool has_final_reading() const { return has_final_reading_; }
  // Whether an unchanged sample would do nothing before the next idle reading.
  bool is_settled() const {
    return !sees_every_sample() && !tracker_.has_pending_samples() && !is_spill_open_ && !has_alarm_ &&
           !has_refused_reading();
  }

 private:
  bool sees_every_sample() const { return !site_.meters.empty(); }
  bool is_real_meter() const { return sees_every_sample() && !site_.has_exact_meters; }
  bool reports_outages() const { return is_real_meter() && logs_when_idle(); }
  bool has_refused_reading() const { return !has_logged_ || has_unlogged_jump_; }
  bool logs_when_idle() const { return site_.log.is_river_totaliser[get_totaliser_index()]; }
  SpillPhase get_ongoing_phase() const {
    return is_spill_open_ ? SpillPhase::kContinue : is_at_crest_ ? SpillPhase::kAtCrest : SpillPhase::kIdle;
  }
  int64_t compute_stop_delay_ms() const;
  MeterReading check_quality(const Sample& site_sample, EventLog& log);
  bool log_report(int64_t time_ms, MeterReport report, float value, int64_t reading_ml, EventLog& log) const;
  void report_unobserved(int64_t time_ms, EventLog& log);
  bool log_description(int64_t reading_ml, EventLog& log);
  void update_alarm(int64_t time_ms, bool is_healthy, EventLog& log);
  bool has_recent_rise() const { return now_ms_ - tracker_.get_last_rise_ms() < compute_stop_delay_ms(); }
  bool has_counted_without_level(const LevelEvidence& level) const;
  void assess_spill(const LevelEvidence& level);
  void report_missing_numbers(MeterReading sample, EventLog& log);
  bool can_be_placeholder(const MeterReading& reading) const;
  bool has_small_range() const;
  bool has_stood_still(int64_t start_ms) const;
  bool contradicts_level(MeterReading previous, MeterReading reading, int64_t dry_start_ms) const;
  void add_flag(ReadingFlag flag, bool is_set) { unlogged_flags_ |= get_flag_bit(flag, is_set); }
  void log_new_count(MeterReading previous, const ConfirmedReading& confirmed, EventLog& log);
  ReadingFlags classify_gap(MeterReading previous, const ConfirmedReading& confirmed) const;
  void log_step(MeterReading previous, MeterReading reading, ReadingFlags gap_flags, EventLog& log);
  void close_spill(int64_t reading_ml, EventLog& log);
  bool log_reading(MeterReading reading, SpillPhase phase, EventLog& log);

  // The three bytes of flags that follow fill its padding, because a site has up to kMaxMeters of these.
  [[no_unique_address]] MeterTracker tracker_;
  ReadingFlags unlogged_flags_ = 0;  // For the next record.
  uint8_t missing_count_ = 0;        // Samples in a row without a usable number, up to one more than a blip.
  bool is_spill_open_ : 1 = false;
  bool has_alarm_ : 1 = false;
  bool has_stall_ : 1 = false;
  bool is_at_crest_ : 1 = false;        // The count stands still, and the level cannot rule a spill out.
  bool has_logged_ : 1 = false;         // In this boot.
  bool has_unlogged_jump_ : 1 = false;  // The next record must not be taken for a continuation of the last.
  bool has_final_reading_ : 1 = false;
  bool has_logged_unobserved_ : 1 = false;  // Since the last reading.
  uint16_t totaliser_index_;                // Ideal meters share one MeterConfig.
  uint16_t reset_count_ = 0;                // Of the last sample.
  bool has_logged_fault_ : 1 = false;       // Since the last MeterReport::kGood.
  bool has_device_event_ : 1 = false;       // A fault or a reset since the last confirmed reading.
  bool needs_description_ : 1 = false;      // Before the next reading.
  bool has_unlogged_stop_ : 1 = false;      // See Sample::may_follow_stop.
  bool is_spilling_ : 1 = false;
  bool is_unobserved_ : 1 = false;
  bool has_unresolved_spill_ : 1 = true;  // An earlier boot may have reported one.
  bool is_rise_undated_ : 1 = false;      // The last rise is that of an outage that began in a spill.
  uint8_t usable_count_ = 0;  // Samples in a row at which the meter has had a confirmed count. Saturates.
  const SiteConfig& site_;
  int64_t now_ms_ = 0;
  int64_t last_move_ms_ = kNeverMs;  // Among the confirmed readings.
  int64_t last_fault_ms_ = kNeverMs;
  int64_t unread_ms_ = INT64_MAX;  // Of the report of missing numbers, until a later reading is logged.
};

}  // namespace stormmesh

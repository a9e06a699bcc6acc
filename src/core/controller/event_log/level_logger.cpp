#include "core/controller/event_log/level_logger.h"

#include <algorithm>

#include "core/controller/event_log/spill_readings.h"

namespace stormmesh {
namespace {

SpillPhase select_phase(const CrestMonitor& monitor) {
  const CrestLevel level = monitor.get_level();
  if (level == CrestLevel::kOver) {
    return SpillPhase::kOverCrest;
  }
  return level == CrestLevel::kBelow && !monitor.get_crest().has_other_source ? SpillPhase::kBelowCrest
                                                                              : SpillPhase::kNoLevel;
}

}  // namespace

bool LevelLogger::log_level(const CrestMonitor& monitor, int64_t now_ms, EventLog& log) {
  const SpillPhase phase = select_phase(monitor);
  logged_ms_ = logged_ms_ == kNeverMs ? now_ms : logged_ms_;
  const int64_t period_ms = phase_ == SpillPhase::kOverCrest ? kSpillReadingPeriodMs : kIdleReadingPeriodMs;
  if (phase == phase_ && now_ms < get_next_reading_ms(logged_ms_, period_ms)) {
    return false;
  }
  // The monitor's level is late by its confirmation. After an outage, the old level holds only up to its
  // start.
  const int64_t known_until_ms =
      phase_ == SpillPhase::kNoLevel
          ? now_ms
          : std::min(now_ms - kMeterConfirmation.count(), monitor.get_previous_depth_ms());
  const int64_t reading_ms = std::max(reading_ms_, known_until_ms);
  Record record = make_overflow_record(now_ms, monitor.get_crest().totaliser_index, phase_, 0);
  record.value = encode_reading_context({.age_ms = now_ms - reading_ms});
  const bool can_date_reading = now_ms - reading_ms <= get_max_encoded_age_ms(0);
  if (!can_date_reading || !append_reading(record, log)) {
    phase_ = SpillPhase::kNoLevel;
    return false;
  }
  const bool starts_spill = phase == SpillPhase::kOverCrest && phase_ != phase;
  reading_ms_ = reading_ms;
  logged_ms_ = now_ms;
  phase_ = phase;
  return starts_spill;
}

}  // namespace stormmesh

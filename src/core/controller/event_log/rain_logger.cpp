#include "core/controller/event_log/rain_logger.h"

#include <algorithm>
#include <utility>

#include "core/controller/event_log/spill_readings.h"

namespace stormmesh {
namespace {

// Dry records are the evidence that the gauge was read.
constexpr int64_t kDryReadingPeriodMs = 3'600'000;
// Limits the records of a gauge or a PLC that misses samples all day.
constexpr int64_t kMinUnloggedMs = 180'000;
// 600 mm/h, which is far above any design storm.
constexpr int64_t kMaxRainUmPerPeriod = 10'000;
// After a longer silence, a larger step may as well come from another counter.
constexpr int64_t kMaxStepPeriodCount = 10;

// 180 mm/h. Rain seldom starts at that rate, so such a step after a dry spell is logged only once it has
// lasted.
constexpr int64_t kMinSuddenStepUm = 250;
constexpr int64_t kDrySpellMs = 600'000;
// After a power cut, a PLC may serve 0 for this long before it has loaded its retained count.
constexpr int64_t kMaxLoadTimeMs = 120'000;

// One period more than has passed, for a PLC that refreshes its register once a minute.
int64_t compute_max_step_um(int64_t elapsed_ms) {
  return kMaxRainUmPerPeriod * std::min(1 + elapsed_ms / kRainReadingPeriodMs, kMaxStepPeriodCount);
}

}  // namespace

void RainLogger::observe(const Sample& sample, EventLog& log) {
  if (sample.rain_um == kNoRainReading) {
    log_last_reading(sample.time_ms, log);
  }
  count_rain(sample, log);
  const auto is_due = [&](int64_t period_ms) {
    return sample.time_ms >= get_next_reading_ms(checked_ms_, period_ms);
  };
  if (!is_due(kRainReadingPeriodMs) || (missing_count_ > 0 && !is_dead()) ||
      (last_step_um_ > 0 && is_step_sudden_)) {
    return;
  }
  if (has_new_rain_ || (is_dead() ? !has_logged_death_ : !is_complete_) || is_due(kDryReadingPeriodMs)) {
    append_record(sample.time_ms, log);
  }
  checked_ms_ = sample.time_ms;
}

void RainLogger::log_final_reading(const Sample& sample, EventLog& log) {
  if (!std::exchange(is_closed_, true) && reading_um_ != kNoRainReading) {
    count_rain(sample, log);
    append_record(sample.time_ms, log);
  }
}

void RainLogger::log_last_reading(int64_t time_ms, EventLog& log) {
  if (is_complete_ && !is_closed_ && time_ms <= reading_ms_ + kSamplePeriod.count() &&
      time_ms >= logged_ms_ + kMinUnloggedMs) {
    append_record(time_ms, log);
  }
}

void RainLogger::count_rain(const Sample& sample, const EventLog& log) {
  last_step_um_ = sample.time_ms - rise_ms_ <= kMeterConfirmation.count() ? last_step_um_ : 0;
  if (sample.rain_um == kNoRainReading) {
    missing_count_ += is_dead() ? 0 : 1;
    is_complete_ = is_complete_ && !is_dead();
    return;
  }
  missing_count_ = 0;
  const int64_t elapsed_ms = sample.time_ms - std::exchange(reading_ms_, sample.time_ms);
  int64_t base_um = std::exchange(reading_um_, sample.rain_um);
  if (base_um == kNoRainReading) {
    zero_since_ms_ = sample.rain_um == 0 && log.get_last_key().epoch > 1 ? sample.time_ms : kNeverMs;
    return;
  }
  is_complete_ = is_complete_ && elapsed_ms <= kRainReadingPeriodMs;
  if (const int64_t fall_um = base_um - sample.rain_um; fall_um > 0 && fall_um <= last_step_um_) {
    counted_um_ -= fall_um;
    last_step_um_ = 0;
    rise_ms_ = kNeverMs;
  } else if (fall_um > 0) {
    before_fall_um_ = std::max(before_fall_um_, base_um);
    is_complete_ = false;
  } else if (sample.rain_um > base_um) {
    // A counter that returns to its earlier reading has not counted that rain again.
    if (const int64_t earlier_um = std::exchange(before_fall_um_, kNoRainReading);
        earlier_um != kNoRainReading && sample.rain_um >= earlier_um) {
      base_um = earlier_um;
      is_complete_ = false;
    }
    const bool may_be_loading = sample.time_ms - std::exchange(zero_since_ms_, kNeverMs) <= kMaxLoadTimeMs;
    if (const int64_t step_um = sample.rain_um - base_um;
        step_um > (may_be_loading ? kMinSuddenStepUm : compute_max_step_um(elapsed_ms))) {
      is_complete_ = false;
    } else if (step_um > 0) {
      last_step_um_ = step_um;
      is_step_sudden_ = step_um > kMinSuddenStepUm && elapsed_ms <= kMeterConfirmation.count() &&
                        sample.time_ms - rise_ms_ > kDrySpellMs;
      rise_ms_ = sample.time_ms;
      counted_um_ += step_um;
      has_new_rain_ = true;
    }
  }
}

void RainLogger::append_record(int64_t time_ms, EventLog& log) {
  const RainCoverage live_coverage = is_complete_ ? RainCoverage::kComplete : RainCoverage::kPartial;
  if (append_reading(make_rain_reading_record(time_ms, is_dead() ? RainCoverage::kNoReading : live_coverage,
                                              counted_um_, is_dead() ? kNoRainReading : reading_um_),
                     log)) {
    logged_ms_ = time_ms;
    last_step_um_ = 0;
    has_new_rain_ = false;
    has_logged_death_ = is_dead();
    is_complete_ = !is_dead();
  }
}

}  // namespace stormmesh

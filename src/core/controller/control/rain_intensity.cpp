#include "core/controller/control/rain_intensity.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/controller/control/reach_estimator.h"

// journal/rain-permits.md has the measurements behind these constants.
namespace stormmesh {
namespace {

constexpr float kFilterTimeS = 60;
// This much of a step counts as having just fallen, so that an onset shows at once. The rest fell evenly
// since the previous tip, so that one tip of a coarse bucket is no cloudburst.
constexpr int64_t kMaxSuddenUm = 200;
// A gauge that has not tipped for this long may be blocked.
constexpr float kDryTimeS = 3 * 3600;
// A step above this intensity is a counter that was set.
constexpr float kMaxIntensityMmPerH = 1000;
// A PLC may refresh its counter only this often, so a step may hold the rain of as long.
constexpr float kMaxRefreshPeriodS = 60;
// A larger step is several tips, which fell within one refresh period.
constexpr int64_t kMaxTipsUm = 2000;
constexpr float kMmPerHPerUmPerS = 3.6F;

float convert_to_mm_per_h(int64_t depth_um, float duration_s) {
  return kMmPerHPerUmPerS * static_cast<float>(depth_um) / duration_s;
}

}  // namespace

// A counter that returns to its earlier reading has not counted that rain again.
int64_t RainIntensity::measure_step_um(int64_t reading_um) {
  const int64_t previous_um = std::exchange(rain_um_, reading_um);
  if (reading_um <= previous_um) {
    before_fall_um_ = reading_um < previous_um ? std::max(before_fall_um_, previous_um) : before_fall_um_;
    return 0;
  }
  const int64_t earlier_um = std::exchange(before_fall_um_, kNoRainReading);
  return reading_um - (reading_um >= earlier_um ? std::max(earlier_um, previous_um) : previous_um);
}

RainLevel RainIntensity::update_level(const Sample& sample) {
  if (sample.rain_um == kNoRainReading) {
    return kUnknownRain;
  }
  const int64_t step_um = measure_step_um(sample.rain_um);
  const Duration elapsed(sample.time_ms - std::exchange(last_reading_ms_, sample.time_ms));
  // A mean over a longer gap would hide a cloudburst that has just begun.
  if (elapsed > kMaxDownstreamStateAge || elapsed <= Duration(0)) {
    age_s_ = 0;
    return kUnknownRain;
  }
  const float elapsed_s = convert_to_seconds(elapsed);
  age_s_ += elapsed_s;
  dry_time_s_ += elapsed_s;
  const float refresh_s = std::min(dry_time_s_, kMaxRefreshPeriodS);
  const bool has_tipped = step_um > 0 && (step_um <= kMaxTipsUm ||
                                          convert_to_mm_per_h(step_um, refresh_s) <= kMaxIntensityMmPerH);
  has_tipped_ |= has_tipped;
  const int64_t sudden_um = has_tipped ? std::min(step_um, kMaxSuddenUm) : 0;
  smooth_value(intensity_mm_per_h_, convert_to_mm_per_h(sudden_um, elapsed_s), elapsed_s, kFilterTimeS);
  if (has_tipped) {
    const float interval_s = step_um > kMaxTipsUm ? refresh_s : dry_time_s_;
    dry_time_s_ = 0;
    intensity_mm_per_h_ +=
        convert_to_mm_per_h(step_um - sudden_um, interval_s) * (1 - std::exp(-interval_s / kFilterTimeS));
  }
  if (age_s_ < kFilterTimeS) {
    return kUnknownRain;
  }
  if (dry_time_s_ > kDryTimeS) {
    return kNoRain;
  }
  if (!has_tipped_) {
    return kNoRainSinceBoot;
  }
  return convert_to_rain_level(intensity_mm_per_h_);
}

}  // namespace stormmesh

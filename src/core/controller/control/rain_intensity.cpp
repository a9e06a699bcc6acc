#include "core/controller/control/rain_intensity.h"

#include <algorithm>
#include <utility>

#include "core/controller/control/reach_estimator.h"

// journal/rain-permits.md has the measurements behind these constants.
namespace stormmesh {
namespace {

// The time constants of the two filters.
constexpr float kRecentTimeS = 60;
constexpr float kEarlierTimeS = 300;
// A gauge that has not tipped for this long may be blocked.
constexpr float kDryTimeS = 3 * 3600;
// A step above this intensity, and above the largest tips, is a counter that was set.
constexpr float kMaxIntensityMmPerH = 1000;
constexpr int64_t kMaxTipsUm = 2000;
constexpr float kMmPerHPerUmPerS = 3.6F;

}  // namespace

RainLevel RainIntensity::update_level(const Sample& sample) {
  if (sample.rain_um == kNoRainReading) {
    return kUnknownRain;
  }
  const int64_t step_um = sample.rain_um - std::exchange(rain_um_, sample.rain_um);
  const Duration elapsed(sample.time_ms - std::exchange(last_reading_ms_, sample.time_ms));
  // A mean over a longer gap would hide a cloudburst that has just begun.
  if (elapsed > kMaxDownstreamStateAge || elapsed <= Duration(0)) {
    age_s_ = 0;
    return kUnknownRain;
  }
  const float elapsed_s = convert_to_seconds(elapsed);
  const float step_mm_per_h = kMmPerHPerUmPerS * static_cast<float>(step_um) / elapsed_s;
  const bool has_tipped = step_um > 0 && (step_um <= kMaxTipsUm || step_mm_per_h <= kMaxIntensityMmPerH);
  has_tipped_ |= has_tipped;
  age_s_ += elapsed_s;
  dry_time_s_ = has_tipped ? 0 : dry_time_s_ + elapsed_s;
  smooth_value(recent_mm_per_h_, has_tipped ? step_mm_per_h : 0, elapsed_s, kRecentTimeS);
  smooth_value(earlier_mm_per_h_, has_tipped ? step_mm_per_h : 0, elapsed_s, kEarlierTimeS);
  if (age_s_ < kRecentTimeS) {
    return kUnknownRain;
  }
  if (dry_time_s_ > kDryTimeS) {
    return kNoRain;
  }
  if (!has_tipped_) {
    return kNoRainSinceBoot;
  }
  return convert_to_rain_level(recent_mm_per_h_ + std::max(0.0F, recent_mm_per_h_ - earlier_mm_per_h_));
}

}  // namespace stormmesh

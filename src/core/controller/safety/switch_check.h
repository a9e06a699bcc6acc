// P1: compares the level sensor with the I/O module's level switches. They are the only witnesses of a gauge
// that drifts in a wet well, above a gate or in a storm.
#pragma once

#include <cstdint>

#include "core/protocol/site_config.h"
#include "core/protocol/site_io.h"

namespace stormmesh {

class SwitchCheck {
 public:
  // For a reading that is plausible by itself. Returns whether the guard may act on it.
  bool check_sample(const SiteConfig& config, const Sample& sample) {
    const bool is_contradicted = has_contradiction(config, sample);
    // A frozen reading does not count, because its end shows without a switch.
    if (is_contradicted && sample.depth_m != contradicted_m_) [[unlikely]] {
      is_confirmed_ = sample.time_ms < expiry_ms_;
      expiry_ms_ = sample.time_ms + kSuspicionTime.count();
      contradicted_m_ = sample.depth_m;
    }
    return !is_contradicted && !(is_confirmed_ && sample.time_ms < expiry_ms_);
  }

 private:
  // The offset of a gauge shows only while a switch is active, so nothing but time can clear the suspicion.
  static constexpr Duration kSuspicionTime = std::chrono::hours(1);
  // Covers the hysteresis of a switch and the damping of a gauge.
  static constexpr float kCutOutToleranceM = 0.2F;
  static constexpr float kNoiseFactor = 5;

  static bool has_contradiction(const SiteConfig& config, const Sample& sample) {
    const float noise_m = kNoiseFactor * config.sensor_noise_m;
    for (size_t index = 0; index < sample.actuators.size(); ++index) {
      const LevelSwitch active = sample.actuators[index].level_switch;
      if ((active == LevelSwitch::kFloat && sample.depth_m + noise_m < config.max_depth_m) ||
          (active == LevelSwitch::kCutOut &&
           sample.depth_m - noise_m > config.actuators[index].limits.dry_run_depth_m + kCutOutToleranceM)) {
        return true;
      }
    }
    return false;
  }

  int64_t expiry_ms_ = kNeverMs;
  float contradicted_m_ = -1;  // The last reading that a switch contradicted.
  bool is_confirmed_ = false;  // Two different readings were contradicted within kSuspicionTime.
};

}  // namespace stormmesh

// P1: compares the level sensor with the I/O module's level switches. They are the only witnesses of a gauge
// that drifts in a wet well, above a gate or in a storm.
#pragma once

#include <algorithm>
#include <cstdint>

#include "core/protocol/site_config.h"
#include "core/protocol/site_io.h"

namespace stormmesh {

enum class SwitchVerdict : uint8_t {
  kNone,
  kContradicted,
  kConfirmed,  // Two different readings were contradicted within an hour.
};

class SwitchCheck {
 public:
  SwitchVerdict get_verdict() const { return verdict_; }
  // The verdict of an earlier boot runs anew from the next plausible reading, because no clock is known to
  // have run meanwhile.
  void restore_verdict(SwitchVerdict verdict) { verdict_ = verdict; }

  // For a reading that is plausible by itself. Returns whether the guard may act on it.
  bool check_sample(const SiteConfig& config, const Sample& sample) {
    const bool is_contradicted = has_contradiction(config, sample);
    if (verdict_ != SwitchVerdict::kNone) [[unlikely]] {
      expiry_ms_ = std::min(expiry_ms_, sample.time_ms + kSuspicionTime.count());
      verdict_ = sample.time_ms < expiry_ms_ ? verdict_ : SwitchVerdict::kNone;
    }
    // A frozen reading does not count, because its end shows without a switch.
    if (is_contradicted && sample.depth_m != contradicted_m_) [[unlikely]] {
      verdict_ = verdict_ == SwitchVerdict::kNone ? SwitchVerdict::kContradicted : SwitchVerdict::kConfirmed;
      expiry_ms_ = sample.time_ms + kSuspicionTime.count();
      contradicted_m_ = sample.depth_m;
    }
    return !is_contradicted && verdict_ != SwitchVerdict::kConfirmed;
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

  int64_t expiry_ms_ = INT64_MAX;
  float contradicted_m_ = -1;  // The last reading that a switch contradicted.
  SwitchVerdict verdict_ = SwitchVerdict::kNone;
};

}  // namespace stormmesh

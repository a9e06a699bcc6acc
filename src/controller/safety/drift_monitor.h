// P1: finds a sensor that drifts upward, which no single reading reveals. Water that stands high at one site
// must show at a neighbour, so a reading that stays high while all of theirs are dry is false.
#pragma once

#include <algorithm>
#include <cstdint>

#include "protocol/control_frame.h"
#include "protocol/site_config.h"

namespace stormmesh {

class DriftMonitor {
 public:
  int64_t get_next_check_ms() const { return next_check_ms_; }
  // Until the reading is back at its dry-weather level.
  bool has_drifted() const { return has_drifted_; }

  // `has_dry_inflow` is false if the site knows of more than its dry-weather flow. `are_all_peers_dry` is the
  // neighbours' answer to the requests so far. Returns what to tell and ask them until the next check.
  FrameSensorCheck check_sample(const SiteConfig& config, const Sample& sample, bool has_dry_inflow,
                                bool are_all_peers_dry) {
    next_check_ms_ = sample.time_ms + kCheckPeriodMs;
    // An actuator may hold the level above it high for good reason, but not the one below it.
    const float outlet_m = sample.actuators.empty() ? sample.depth_m : sample.actuators[0].downstream_depth_m;
    const float excess_m = outlet_m - config.reach.dry_outlet_depth_m;
    const float noise_m = kNoiseFactor * config.sensor_noise_m;
    const bool is_high =
        config.reach.can_detect_drift && excess_m > kMinDriftM + noise_m && outlet_m >= peak_m_ - noise_m;
    high_count_ = is_high ? std::min(high_count_ + 1, kSuspectCheckCount) : 0;
    peak_m_ = is_high ? std::max(peak_m_, outlet_m) : 0;
    const bool is_suspect = high_count_ == kSuspectCheckCount;
    has_drifted_ = has_drifted_ ? excess_m > kMinDriftM / 2 : is_suspect && are_all_peers_dry;

    const bool is_inlet_dry = has_dry_inflow && sample.depth_m <= config.reach.dry_depth_m;
    // A pump's run may raise one reading, so the outlet counts as dry for one more check.
    const bool is_outlet_dry = excess_m <= 0 || was_outlet_dry_;
    was_outlet_dry_ = excess_m <= 0;
    return {{is_inlet_dry, has_dry_inflow && is_outlet_dry}, is_suspect && !has_drifted_};
  }

 private:
  static constexpr int64_t kCheckPeriodMs = 300'000;
  static constexpr int kSuspectCheckCount = 9;
  static constexpr float kMinDriftM = 0.2F;
  static constexpr float kNoiseFactor = 5;

  int64_t next_check_ms_ = kNeverMs;
  float peak_m_ = 0;  // Of the present run of high readings. Water that drains falls below it.
  int high_count_ = 0;
  bool was_outlet_dry_ = false;
  bool has_drifted_ = false;
};

}  // namespace stormmesh

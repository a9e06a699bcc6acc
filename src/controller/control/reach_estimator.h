// Estimates the state of a reach from one noisy depth and the rated outflow, on two time scales.
//
// Over minutes the reach is a level pool, and continuity gives its inflow. Over seconds it is not:
// the water in a full pipe swings against the chamber, so the depth and its rate of change are
// tracked with no model at all.
#pragma once

#include <algorithm>
#include <cstdint>

#include "controller/control/actuator_drive.h"
#include "protocol/site_config.h"
#include "protocol/site_io.h"

namespace stormmesh {

struct ReachState {
  float depth_m = 0;
  float rise_mps = 0;
  float area_m2 = 1;
  float volume_m3 = 0;
  float full_volume_m3 = 1;
  float outflow_m3s = 0;  // Through the site's actuators.
  // Inflows are net of what leaves by links that the site does not drive, so they may be negative.
  float inflow_m3s = 0;
  float mean_inflow_m3s = 0;  // These two are averaged over ControlTuning::trend_time_s.
  float mean_outflow_m3s = 0;

  float get_fill() const { return volume_m3 / full_volume_m3; }
  float get_room_m3() const { return std::max(0.0F, full_volume_m3 - volume_m3); }
};

class ReachEstimator {
 public:
  // After a longer gap between samples the estimate starts afresh.
  static constexpr float kMaxSampleGapS = 60;

  // Ignores a sample that is no newer than the last.
  void update(const SiteConfig& config, const Sample& sample);

  const ReachState& get_state() const { return state_; }
  int64_t get_time_ms() const { return time_ms_; }

 private:
  int64_t time_ms_ = kNeverMs;
  float age_s_ = 0;  // Since the estimate started afresh, up to ControlTuning::inflow_time_s.
  ReachState state_;
};

// The area of the pool at `depth_m`, never zero.
inline float get_pool_area_m2(const ReachConfig& reach, float depth_m) {
  constexpr float kMinAreaM2 = 0.5F;
  return std::max(reach.volumes_m3.get_slope(depth_m), kMinAreaM2);
}

// The rated flow through `actuators`.
float compute_outflow_m3s(const SiteConfig& config, const Sample& sample, ActuatorMask actuators);

}  // namespace stormmesh

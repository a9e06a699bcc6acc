// Estimates the state of a reach from one noisy depth and the rated outflow, on two time scales.
//
// Over minutes the reach is a level pool, and continuity gives its inflow. Over seconds it is not:
// the water in a full pipe swings against the chamber, so the depth and its rate of change are
// tracked with no model at all.
#pragma once

#include <cstdint>

#include "controller/control/actuator_drive.h"
#include "controller/control/reach_constants.h"
#include "protocol/site_io.h"

namespace stormmesh {

struct ReachState {
  float depth_m = 0;
  float rise_mps = 0;
  float area_m2 = 1;
  float volume_m3 = 0;
  float fill = 0;                 // 1 at ReachConfig::full_depth_m, and not limited above.
  float free_volume_m3 = 0;       // Up to that depth; never negative.
  float hold_free_volume_m3 = 0;  // Up to the highest level that the law holds; negative above it.
  float outflow_m3s = 0;          // Through the site's actuators.
  // Inflows are net of what leaves by links that the site does not drive, so they may be negative.
  float inflow_m3s = 0;
  float mean_inflow_m3s = 0;  // These two are averaged over ControlTuning::trend_time_s.
  float mean_outflow_m3s = 0;
};

class ReachEstimator {
 public:
  // After a longer gap between samples the estimate starts afresh.
  static constexpr float kMaxSampleGapS = 60;

  // Ignores a sample that is no newer than the last.
  void update(const ReachConstants& reach, const Sample& sample);

  const ReachState& get_state() const { return state_; }
  int64_t get_time_ms() const { return time_ms_; }

 private:
  void measure_pool(const ReachConstants& reach);
  void measure_hold_free_volume(const ReachConstants& reach);

  int64_t time_ms_ = kNeverMs;
  float age_s_ = 0;  // Since the estimate started afresh, up to ControlTuning::inflow_time_s.
  ReachState state_;
  TableCursor pool_volume_;
  TableCursor hold_volume_;
};

// The rated flow through `actuators`.
inline float compute_outflow_m3s(const ReachConstants& reach, const Sample& sample, ActuatorMask actuators) {
  float flow_m3s = 0;
  visit_actuators(actuators, [&](size_t index) {
    const ActuatorReading& reading = sample.actuators[index];
    if (reading.position > 0) {
      flow_m3s += reach.ratings[index]->compute_flow_m3s(reading.position, sample.depth_m,
                                                         reading.downstream_depth_m);
    }
  });
  return flow_m3s;
}

}  // namespace stormmesh

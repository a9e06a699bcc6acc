// Estimates the state of a reach from its noisy depths and the releases that its branches report.
//
// Over minutes the reach is a level pool, and continuity gives the inflow that nobody has reported. Over
// seconds it is not: the water in a full pipe swings against the chamber, so the depth and its rate of change
// are tracked with no model at all.
#pragma once

#include <array>
#include <cstdint>

#include "core/controller/control/actuator_drive.h"
#include "core/controller/control/reach_constants.h"
#include "core/protocol/demand_curve.h"
#include "core/protocol/site_io.h"

namespace stormmesh {

// A first-order filter. The offset ends a decay before the arithmetic becomes subnormal.
inline void smooth_value(float& value, float input, float elapsed_s, float time_constant_s) {
  value += (input + kMinCodedFlowM3s - value) * elapsed_s / (time_constant_s + elapsed_s);
}

struct ReachState {
  // How far the pumps upstream lag behind their mean flow: the volume of the next pulse.
  float backlog_m3 = 0;
  bool is_settling = false;  // The estimate of the inflow still depends on where it started.
  float depth_m = 0;
  float rise_mps = 0;
  float steady_depth_m = 0;  // With less noise and more lag.
  // What to subtract from a downstream reading to remove its noise, and its swings of up to a minute as well.
  float outlet_noise_m = 0;
  float outlet_swing_m = 0;
  float area_m2 = 1;
  float volume_m3 = 0;
  float drawdown_m3s = 0;          // The rate at which the volume falls.
  float certain_drawdown_m3s = 0;  // The part of a slow or a quick fall that exceeds sensor noise.
  float outflow_m3s = 0;  // Through the actuators of a site that takes grants, or else through all outlets.
  // The part of that which a noisy head loss may feign, plus any backflow, which `outflow_m3s` leaves out.
  float outflow_error_m3s = 0;
  // The same with the gauges' errors, for as long as it affects `local_inflow_m3s`.
  float max_outflow_error_m3s = 0;
  // Rain and sewage, net of what leaves by other links, so it may be negative.
  float local_inflow_m3s = 0;
  float inflow_m3s = 0;  // With the branches' mean releases; never negative.
  // The same two with a longer memory, as a forecast.
  float trend_local_inflow_m3s = 0;
  float trend_inflow_m3s = 0;
};

class ReachEstimator {
 public:
  // After a longer gap between samples the estimate starts afresh.
  static constexpr float kMaxSampleGapS = 60;

  // Ignores a sample that is no newer than the last.
  void update(const ReachConstants& reach, const Sample& sample, const BranchFlows& upstream);

  const ReachState& get_state() const { return state_; }

 private:
  void absorb_gauge_step(const ReachConstants& reach, float depth_m, float elapsed_s);
  void filter_depths(const Sample& sample, float elapsed_s);
  void measure_pool(const ReachConstants& reach, const Sample& sample);
  void attribute_inflow(const BranchFlows& upstream);
  void balance_volume(const ReachConstants& reach, const BranchFlows& upstream, float elapsed_s);

  int64_t time_ms_ = kNeverMs;
  int64_t reports_due_ms_ = kNeverMs;
  float age_s_ = 0;  // Since the estimate started afresh, up to ControlTuning::inflow_time_s.
  float depth_difference_m_ = 0;
  float mean_depth_difference_m_ = 0;
  float model_volume_m3_ = 0;
  float mean_volume_m3_ = 0;
  float slow_volume_m3_ = 0;
  float arrival_m3s_ = 0;  // The branches' releases, delayed by their travel time.
  float reported_mean_m3s_ = 0;
  float mean_arrival_m3s_ = 0;
  std::array<float, 2> lagged_errors_m3s_{};
  ReachState state_;
  TableCursor pool_volume_;
};

// The rated flow through `actuators` at `depth_m`, with `outlet_offset_m` taken from the downstream readings.
// `get_setting` maps an ActuatorReading to a setting.
template <typename Function>
float sum_rated_flows_m3s(const ReachConstants& reach, const Sample& sample, ActuatorMask actuators,
                          float depth_m, float outlet_offset_m, Function get_setting) {
  float flow_m3s = 0;
  visit_actuators(actuators, [&](size_t index) {
    const ActuatorReading& reading = sample.actuators[index];
    if (const float setting = get_setting(reading); setting > 0) {
      flow_m3s += reach.config.actuators[index].rating.compute_flow_m3s(
          setting, depth_m, reading.downstream_depth_m - outlet_offset_m);
    }
  });
  return flow_m3s;
}

inline float compute_outflow_m3s(const ReachConstants& reach, const Sample& sample, const ReachState& state,
                                 ActuatorMask actuators) {
  return sum_rated_flows_m3s(reach, sample, actuators, state.depth_m, state.outlet_noise_m,
                             [](const ActuatorReading& reading) { return reading.position; });
}

}  // namespace stormmesh

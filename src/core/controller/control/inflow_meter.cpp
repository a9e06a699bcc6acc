#include "core/controller/control/inflow_meter.h"

#include <algorithm>
#include <utility>

namespace stormmesh {
namespace {

constexpr float kMemoryS = InflowMeter::kMeteringTimeS / 2;
// Noise leaves the estimate within the flow that moves the level by this many standard deviations in a
// minute.
constexpr float kErrorNoiseFactor = 1.5F;
// Two readings of one level differ by less than this many standard deviations.
constexpr float kStepNoiseFactor = 5;
// From one decision to the next, an inflow or a rise grows by less than this factor.
constexpr float kMaxGrowthFactor = 2;
// The estimate of the depth follows a step within this many decisions.
constexpr int kStepDecisionCount = 2;

}  // namespace

void InflowMeter::update(const DriveInput& input, float flow_m3s) {
  const bool is_restart = volume_m3_ < 0 || input.is_taking_over;
  const float previous_m3 = volume_m3_;
  volume_m3_ = pool_.extrapolate(input.reach.connected_volumes_m3, input.state.depth_m);
  noise_m3_ = input.reach.config.sensor_noise_m * pool_.get_slope();
  detect_level_step(input, flow_m3s);
  if (has_level_step()) {
    mean_volume_m3_ += volume_m3_ - previous_m3;
  }
  if (is_restart) {
    mean_volume_m3_ = volume_m3_;
    mean_flow_m3s_ = inflow_m3s_ = flow_m3s;
  }
  smooth_value(mean_flow_m3s_, flow_m3s, input.elapsed_s, kMemoryS);
  smooth_value(mean_volume_m3_, volume_m3_, input.elapsed_s, kMemoryS);
  smooth_value(inflow_m3s_, mean_flow_m3s_ + get_fill_rate_m3s(), input.elapsed_s, kMemoryS);
}

// A rise that goes on is water, so only its start can count as a step.
void InflowMeter::detect_level_step(const DriveInput& input, float flow_m3s) {
  const SiteConfig& config = input.reach.config;
  const float rise_m = std::max(0.0F, input.sample.depth_m - std::exchange(reading_m_, input.sample.depth_m));
  const float step_m =
      rise_m - kMaxGrowthFactor * std::exchange(rise_m_, rise_m) - kStepNoiseFactor * config.sensor_noise_m;
  const float max_inflow_m3s =
      kMaxGrowthFactor * std::max(inflow_m3s_, flow_m3s) + config.reach.pump_flow_m3s;
  step_decision_count_ = step_m * pool_.get_slope() > max_inflow_m3s * input.elapsed_s
                             ? kStepDecisionCount
                             : std::max(0, step_decision_count_ - 1);
}

// The fill rate has passed one filter less than the inflow, and has twice its noise.
float InflowMeter::compute_passed_flow_m3s(float flow_m3s, float inflow_m3s) const {
  const float present_m3s = flow_m3s + get_fill_rate_m3s();
  const float error_m3s = 2 * get_error_m3s();
  return std::min(flow_m3s, std::clamp(inflow_m3s, present_m3s - error_m3s, present_m3s + error_m3s));
}

float InflowMeter::get_error_m3s() const { return kErrorNoiseFactor * noise_m3_ / kMeteringTimeS; }

float InflowMeter::get_fill_rate_m3s() const { return (volume_m3_ - mean_volume_m3_) / kMemoryS; }

}  // namespace stormmesh

#include "controller/control/reach_estimator.h"

namespace stormmesh {
namespace {

constexpr float kMinFullVolumeM3 = 1e-3F;

// One step of a first-order low-pass filter of a flow, from the volume that passed in `elapsed_s`.
void smooth_flow(float& flow_m3s, float volume_m3, float elapsed_s, float time_constant_s) {
  flow_m3s += (volume_m3 - flow_m3s * elapsed_s) / (time_constant_s + elapsed_s);
}

}  // namespace

float compute_outflow_m3s(const SiteConfig& config, const Sample& sample, ActuatorMask actuators) {
  float flow_m3s = 0;
  visit_actuators(actuators, [&](size_t index) {
    const ActuatorReading& reading = sample.actuators[index];
    if (reading.position > 0) {
      flow_m3s += config.actuators[index].rating.compute_flow_m3s(reading.position, sample.depth_m,
                                                                  reading.downstream_depth_m);
    }
  });
  return flow_m3s;
}

void ReachEstimator::update(const SiteConfig& config, const Sample& sample) {
  const float elapsed_s = convert_to_seconds(Duration(sample.time_ms - time_ms_));
  if (elapsed_s <= 0) {
    return;
  }
  time_ms_ = sample.time_ms;
  const UniformTable& volumes_m3 = config.reach.volumes_m3;
  const float outflow_m3s = compute_outflow_m3s(config, sample, (1U << sample.actuators.size()) - 1);
  if (elapsed_s > kMaxSampleGapS) {
    state_ = {.depth_m = sample.depth_m,
              .volume_m3 = volumes_m3.extrapolate(sample.depth_m),
              .full_volume_m3 = std::max(volumes_m3.extrapolate(config.reach.full_depth_m), kMinFullVolumeM3),
              .inflow_m3s = outflow_m3s};
    age_s_ = 0;
  } else {
    // An alpha-beta filter whose two poles lie at the same fading factor.
    const ControlTuning& tuning = config.tuning;
    const float fading = tuning.level_time_s / (tuning.level_time_s + elapsed_s);
    const float error_m = sample.depth_m - (state_.depth_m + state_.rise_mps * elapsed_s);
    state_.depth_m = sample.depth_m - fading * fading * error_m;
    state_.rise_mps += (1 - fading) * (1 - fading) * error_m / elapsed_s;

    const float volume_m3 = volumes_m3.extrapolate(state_.depth_m);
    const float outflow_m3 = outflow_m3s * elapsed_s;
    const float inflow_m3 = volume_m3 - state_.volume_m3 + outflow_m3;
    state_.volume_m3 = volume_m3;
    // Until the memory has filled, this is the mean since the start.
    age_s_ = std::min(age_s_ + elapsed_s, tuning.inflow_time_s);
    smooth_flow(state_.inflow_m3s, inflow_m3, elapsed_s, age_s_);
    smooth_flow(state_.mean_inflow_m3s, inflow_m3, elapsed_s, tuning.trend_time_s);
    smooth_flow(state_.mean_outflow_m3s, outflow_m3, elapsed_s, tuning.trend_time_s);
  }
  state_.outflow_m3s = outflow_m3s;
  state_.area_m2 = get_pool_area_m2(config.reach, state_.depth_m);
}

}  // namespace stormmesh

#include "controller/control/reach_estimator.h"

#include <algorithm>

namespace stormmesh {
namespace {

// One step of a first-order low-pass filter of a flow, from the volume that passed in `elapsed_s`.
// `rate_per_s` is 1 / (time constant + `elapsed_s`).
void smooth_flow(float& flow_m3s, float volume_m3, float elapsed_s, float rate_per_s) {
  flow_m3s += (volume_m3 - flow_m3s * elapsed_s) * rate_per_s;
}

}  // namespace

void ReachEstimator::update(const ReachConstants& reach, const Sample& sample) {
  if (sample.time_ms <= time_ms_) {
    return;
  }
  const float elapsed_s = convert_to_seconds(Duration(sample.time_ms - time_ms_));
  time_ms_ = sample.time_ms;
  const float outflow_m3s = compute_outflow_m3s(reach, sample, (1U << sample.actuators.size()) - 1);
  if (elapsed_s > kMaxSampleGapS) [[unlikely]] {
    state_ = {.depth_m = sample.depth_m, .inflow_m3s = outflow_m3s};
    age_s_ = 0;
    measure_pool(reach);
  } else {
    // An alpha-beta filter whose two poles lie at the same fading factor.
    const ControlTuning& tuning = reach.tuning;
    const float level_rate_per_s = 1 / (tuning.level_time_s + elapsed_s);
    const float fading = tuning.level_time_s * level_rate_per_s;
    const float error_m = sample.depth_m - (state_.depth_m + state_.rise_mps * elapsed_s);
    state_.depth_m = sample.depth_m - fading * fading * error_m;
    state_.rise_mps += (1 - fading) * level_rate_per_s * error_m;

    const float previous_volume_m3 = state_.volume_m3;
    measure_pool(reach);
    const float outflow_m3 = outflow_m3s * elapsed_s;
    const float inflow_m3 = state_.volume_m3 - previous_volume_m3 + outflow_m3;
    // Until the memory has filled, this is the mean since the start.
    age_s_ = std::min(age_s_ + elapsed_s, tuning.inflow_time_s);
    smooth_flow(state_.inflow_m3s, inflow_m3, elapsed_s, 1 / (age_s_ + elapsed_s));
    const float trend_rate_per_s = 1 / (tuning.trend_time_s + elapsed_s);
    smooth_flow(state_.mean_inflow_m3s, inflow_m3, elapsed_s, trend_rate_per_s);
    smooth_flow(state_.mean_outflow_m3s, outflow_m3, elapsed_s, trend_rate_per_s);
  }
  state_.outflow_m3s = outflow_m3s;
  measure_hold_free_volume(reach);
}

void ReachEstimator::measure_pool(const ReachConstants& reach) {
  state_.volume_m3 = pool_volume_.extrapolate(reach.config.reach.volumes_m3, std::max(0.0F, state_.depth_m));
  state_.area_m2 = std::max(pool_volume_.get_slope(), kMinPoolAreaM2);
  state_.fill = state_.volume_m3 * reach.fill_per_m3;
  state_.free_volume_m3 = std::max(0.0F, reach.full_volume_m3 - state_.volume_m3);
}

void ReachEstimator::measure_hold_free_volume(const ReachConstants& reach) {
  const float depth_m = reach.dry_hold_depth_m - reach.hold_drop_s_per_m2 * std::max(0.0F, state_.inflow_m3s);
  const float hold_depth_m = std::max(std::min(depth_m, reach.max_hold_depth_m), reach.min_hold_depth_m);
  state_.hold_free_volume_m3 =
      hold_volume_.extrapolate(reach.config.reach.volumes_m3, hold_depth_m) - state_.volume_m3;
}

}  // namespace stormmesh

#include "core/controller/control/reach_estimator.h"

#include <algorithm>

namespace stormmesh {
namespace {

// The memories of the filters for the depth, and for the difference of depths across the actuators.
constexpr float kDepthTimeS = 5;
constexpr float kSteadyTimeS = 20;
constexpr float kDifferenceTimeS = 20;
constexpr float kSwingTimeS = 30;
// A larger change of the downstream level is no swing.
constexpr float kMaxSwingM = 0.3F;
// The memory of the forecast at a site that moves actuators by it, as a multiple of that of the inflow.
constexpr float kTrendFactor = 3;
// Every live branch has reported within this time of a boot.
constexpr int64_t kFirstReportTimeMs = 120'000;
constexpr float kDrawdownTimeS = 40;
constexpr float kSlowDrawdownTimeS = 300;
constexpr float kDrawdownNoiseFactor = 2;
// The backlog fades with this time constant, and is at most this run of the largest pump upstream.
constexpr float kBacklogTimeS = 900;
constexpr float kMaxBacklogS = 180;
// A change of flow reaches a pool that actuators hold in this part of the water's travel time.
constexpr float kTravelFraction = 0.3F;
// The estimate of the local inflow averages the errors of a pump's pulses over this much longer.
constexpr float kPulsedInflowTimeS = 60;
// Each metre of head over a crest is taken to spill this multiple of the outlet's capacity.
constexpr float kSpillFactorPerM = 3;
// A smaller reading below a gate may be an empty pipe.
constexpr float kMinBackflowDepthM = 0.2F;
// Noise explains a difference of this many standard deviations between a reading and the estimate.
constexpr float kStepNoiseFactor = 8;

float measure_depth_difference_m(const Sample& sample) {
  return sample.actuators.empty() ? 0 : sample.depth_m - sample.actuators[0].downstream_depth_m;
}

// A drowned gate loses millimetres of head. Its rating is never negative, so it turns noise and swings of
// either sign into a steady outflow. Each gauge may also be off by `gauge_error_m`.
float estimate_outflow_error_m3s(const ReachConstants& reach, const Sample& sample, const ReachState& state,
                                 float gauge_error_m) {
  const float depth_m = state.depth_m - gauge_error_m;
  float error_m3s = state.outflow_m3s;
  for (size_t index = 0; index < sample.actuators.size(); ++index) {
    const ActuatorConfig& actuator = reach.config.actuators[index];
    const Rating& rating = actuator.rating;
    const float position = sample.actuators[index].position;
    const float downstream_m =
        sample.actuators[index].downstream_depth_m - state.outlet_noise_m + gauge_error_m;
    const bool is_pump = actuator.limits.kind == ActuatorKind::kPump;
    // A pump in an empty well passes only the inflow, whatever its rating.
    if (position <= 0 || (is_pump && depth_m < actuator.limits.dry_run_depth_m)) {
      continue;
    }
    error_m3s -= rating.compute_flow_m3s(position, depth_m, downstream_m + reach.config.sensor_noise_m);
    if (!is_pump && downstream_m > kMinBackflowDepthM) {
      error_m3s += rating.compute_flow_m3s(position, downstream_m + rating.downstream_invert_m,
                                           depth_m - rating.downstream_invert_m);
    }
  }
  return error_m3s;
}

}  // namespace

void ReachEstimator::update(const ReachConstants& reach, const Sample& sample, const BranchFlows& upstream) {
  if (sample.time_ms <= time_ms_) {
    return;
  }
  const float elapsed_s = convert_to_seconds(Duration(sample.time_ms - time_ms_));
  time_ms_ = sample.time_ms;
  if (elapsed_s > kMaxSampleGapS) [[unlikely]] {
    state_ = {.depth_m = sample.depth_m, .steady_depth_m = sample.depth_m};
    measure_pool(reach, sample);
    age_s_ = 0;
    reports_due_ms_ = sample.time_ms + kFirstReportTimeMs;
    depth_difference_m_ = mean_depth_difference_m_ = measure_depth_difference_m(sample);
    model_volume_m3_ = mean_volume_m3_ = slow_volume_m3_ = state_.volume_m3;
    arrival_m3s_ = mean_arrival_m3s_ = reported_mean_m3s_ = upstream.mean_release_m3s;
    state_.local_inflow_m3s = state_.outflow_m3s - arrival_m3s_;
    lagged_errors_m3s_.fill(state_.max_outflow_error_m3s);
  } else {
    absorb_gauge_step(reach, sample.depth_m, elapsed_s);
    filter_depths(sample, elapsed_s);
    measure_pool(reach, sample);
    if (sample.time_ms < reports_due_ms_) [[unlikely]] {
      attribute_inflow(upstream);
    }
    balance_volume(reach, upstream, elapsed_s);
  }
  state_.is_settling = sample.time_ms < reports_due_ms_ + kFirstReportTimeMs;
  state_.inflow_m3s = std::max(0.0F, state_.local_inflow_m3s + mean_arrival_m3s_);
  smooth_value(state_.trend_local_inflow_m3s, state_.local_inflow_m3s, elapsed_s,
               (reach.takes_grants ? kTrendFactor : 1) * reach.tuning.inflow_time_s);
  state_.trend_inflow_m3s = std::max(0.0F, state_.trend_local_inflow_m3s + mean_arrival_m3s_);
}

// After a boot all inflow counts as local until the branches report it, and must not then count twice.
void ReachEstimator::attribute_inflow(const BranchFlows& upstream) {
  const float flow_m3s = std::min(upstream.mean_release_m3s - reported_mean_m3s_, state_.local_inflow_m3s);
  if (flow_m3s > 0) {
    arrival_m3s_ += flow_m3s;
    reported_mean_m3s_ += flow_m3s;
    state_.local_inflow_m3s -= flow_m3s;
    state_.trend_local_inflow_m3s = std::min(state_.trend_local_inflow_m3s, state_.local_inflow_m3s);
  }
}

// No inflow grows by the whole flood flow from one sample to the next. A level that says so has a gauge that
// was repaired or has failed, so the filters move with it.
void ReachEstimator::absorb_gauge_step(const ReachConstants& reach, float depth_m, float elapsed_s) {
  const ReachConfig& config = reach.config.reach;
  const float certain_depth_m = depth_m - kStepNoiseFactor * reach.config.sensor_noise_m;
  if (certain_depth_m <= std::max(0.0F, state_.depth_m) || config.flood_flow_m3s == 0 ||
      pool_volume_.extrapolate(config.volumes_m3, certain_depth_m) - state_.volume_m3 <=
          (state_.inflow_m3s + config.flood_flow_m3s) * elapsed_s) {
    return;
  }
  const float step_m3 = pool_volume_.extrapolate(config.volumes_m3, depth_m) - state_.volume_m3;
  state_.steady_depth_m += depth_m - state_.depth_m;
  state_.depth_m = depth_m;
  model_volume_m3_ += step_m3;
  mean_volume_m3_ += step_m3;
  slow_volume_m3_ += step_m3;
}

// An alpha-beta filter whose two poles lie at the same fading factor.
void ReachEstimator::filter_depths(const Sample& sample, float elapsed_s) {
  const float rate_per_s = 1 / (kDepthTimeS + elapsed_s);
  const float fading = kDepthTimeS * rate_per_s;
  const float error_m = sample.depth_m - (state_.depth_m + state_.rise_mps * elapsed_s);
  state_.depth_m = sample.depth_m - fading * fading * error_m;
  state_.rise_mps += (1 - fading) * rate_per_s * error_m;
  smooth_value(state_.steady_depth_m, sample.depth_m, elapsed_s, kSteadyTimeS);

  const float difference_m = measure_depth_difference_m(sample);
  smooth_value(depth_difference_m_, difference_m, elapsed_s, kDifferenceTimeS);
  smooth_value(mean_depth_difference_m_, difference_m, elapsed_s, kSwingTimeS);
  const float raw_difference_m = difference_m - sample.depth_m + state_.depth_m;
  state_.outlet_noise_m = depth_difference_m_ - raw_difference_m;
  state_.outlet_swing_m = std::clamp(mean_depth_difference_m_ - raw_difference_m, -kMaxSwingM, kMaxSwingM);
}

void ReachEstimator::measure_pool(const ReachConstants& reach, const Sample& sample) {
  const ReachConfig& config = reach.config.reach;
  state_.volume_m3 = pool_volume_.extrapolate(config.volumes_m3, std::max(0.0F, state_.depth_m));
  state_.area_m2 = std::max(pool_volume_.get_slope(), kMinPoolAreaM2);
  if (reach.takes_grants) {
    const float max_noise_m = 4 * reach.config.sensor_noise_m;
    state_.outlet_noise_m = std::clamp(state_.outlet_noise_m, -max_noise_m, max_noise_m);
    state_.outflow_m3s = compute_outflow_m3s(reach, sample, state_, (1U << sample.actuators.size()) - 1);
    state_.outflow_error_m3s = estimate_outflow_error_m3s(reach, sample, state_, 0);
    state_.max_outflow_error_m3s = estimate_outflow_error_m3s(reach, sample, state_, kMaxGaugeErrorM);
  } else {
    const float head_m = std::max(0.0F, state_.depth_m - reach.full.depth_m);
    state_.outflow_m3s =
        config.outflows_m3s.interpolate(state_.depth_m) + kSpillFactorPerM * head_m * config.outlet_flow_m3s;
  }
}

// The same filter on the volume, with the known flows as inputs. Its memory grows from the start.
void ReachEstimator::balance_volume(const ReachConstants& reach, const BranchFlows& upstream,
                                    float elapsed_s) {
  const float travel_time_s = (reach.takes_grants ? kTravelFraction : 1) * reach.config.reach.travel_time_s;
  smooth_value(arrival_m3s_, upstream.release_m3s, elapsed_s, travel_time_s);
  smooth_value(reported_mean_m3s_, upstream.mean_release_m3s, elapsed_s,
               travel_time_s + convert_to_seconds(kActionPeriod));
  // The reported mean counts only as far as the actual releases bear it out.
  const float max_backlog_m3 = kMaxBacklogS * reach.config.reach.pump_flow_m3s;
  const float backlog_m3 = std::clamp(state_.backlog_m3 + (reported_mean_m3s_ + kMinCodedFlowM3s -
                                                           arrival_m3s_ - state_.backlog_m3 / kBacklogTimeS) *
                                                              elapsed_s,
                                      -max_backlog_m3, max_backlog_m3);
  mean_arrival_m3s_ = arrival_m3s_ + (backlog_m3 - state_.backlog_m3) / elapsed_s;
  state_.backlog_m3 = backlog_m3;
  model_volume_m3_ += (state_.local_inflow_m3s + arrival_m3s_ - state_.outflow_m3s) * elapsed_s;

  age_s_ = std::min(age_s_ + elapsed_s, reach.tuning.inflow_time_s + travel_time_s +
                                            (reach.config.reach.pump_flow_m3s > 0 ? kPulsedInflowTimeS : 0));
  const float rate_per_s = 1 / (age_s_ + elapsed_s);
  const float fading = age_s_ * rate_per_s;
  const float error_m3 = state_.volume_m3 - model_volume_m3_;
  model_volume_m3_ = state_.volume_m3 - fading * fading * error_m3;
  state_.local_inflow_m3s += (1 - fading) * rate_per_s * error_m3;

  // An error of the outflow leaves the local inflow through the same two poles.
  smooth_value(lagged_errors_m3s_[0], state_.max_outflow_error_m3s, elapsed_s, age_s_);
  smooth_value(lagged_errors_m3s_[1], lagged_errors_m3s_[0], elapsed_s, age_s_);
  state_.max_outflow_error_m3s = std::max(state_.max_outflow_error_m3s, lagged_errors_m3s_[1]);

  smooth_value(mean_volume_m3_, state_.volume_m3, elapsed_s, kDrawdownTimeS);
  const float noise_m3 = kDrawdownNoiseFactor * reach.config.sensor_noise_m * state_.area_m2;
  const float fall_m3 = mean_volume_m3_ - state_.volume_m3;
  smooth_value(slow_volume_m3_, state_.volume_m3, elapsed_s, kSlowDrawdownTimeS);
  const float slow_drawdown_m3s = (slow_volume_m3_ - mean_volume_m3_) / (kSlowDrawdownTimeS - kDrawdownTimeS);
  state_.drawdown_m3s =
      std::clamp(std::max(slow_drawdown_m3s, state_.outflow_m3s - state_.local_inflow_m3s - arrival_m3s_),
                 (fall_m3 - noise_m3) / kDrawdownTimeS, (fall_m3 + noise_m3) / kDrawdownTimeS);

  state_.certain_drawdown_m3s =
      std::max((fall_m3 - noise_m3) / kDrawdownTimeS,
               slow_drawdown_m3s - noise_m3 / 4 / (kSlowDrawdownTimeS - kDrawdownTimeS));
}

}  // namespace stormmesh

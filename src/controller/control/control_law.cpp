#include "controller/control/control_law.h"

#include <algorithm>

#include "controller/control/pressure.h"
#include "protocol/planted_bug.h"

namespace stormmesh {
namespace {

// After a longer gap between samples the estimate starts afresh.
constexpr float kMaxSampleGapS = 60;
// The least error of a level pool as a model of a reach, which also covers a noiseless sensor.
constexpr float kMinDepthErrorM = 0.005F;
constexpr float kMinAreaM2 = 0.5F;
constexpr float kMinFlowScaleM3s = 0.005F;
constexpr float kQuietNoiseFactor = 4;
constexpr int kPressureDeadband = 2;
constexpr Pressure kUrgentPressure = kFullPressure / 10;
// Inflow above this multiple of the peak dry-weather flow is taken for rain.
constexpr float kStormFlowFactor = 2;
constexpr float kRatingError = 0.1F;
// A relay reports pressure from this fraction of its safety limit.
constexpr float kRelayOnsetFraction = 0.85F;
// An open diversion shuts again below this fraction of the safety limit.
constexpr float kDiversionCloseFraction = 0.9F;
// The margin under the safety limit is at most this fraction of it.
constexpr float kMaxMarginFraction = 0.3F;
// Offers and demands are republished when they leave a band of this ratio, which bounds lease traffic.
constexpr float kFlowHysteresis = 1.25F;
constexpr float kSecondsPerHour = 3600;

float compute_elapsed_s(int64_t start_ms, int64_t end_ms) {
  return static_cast<float>(end_ms - start_ms) / 1000;
}

// Keeps `published_mlps` between `flow_m3s` times `low` and `flow_m3s` times `high`.
void follow_flow(uint32_t& published_mlps, float flow_m3s, float low, float high) {
  const float published_m3s = convert_to_m3s(published_mlps);
  if (published_m3s < flow_m3s * low || published_m3s > flow_m3s * high) {
    published_mlps = convert_to_mlps(flow_m3s * (low + high) / 2);
  }
}

}  // namespace

ControlLaw::ControlLaw(const SiteConfig& config, Instant /*now*/)
    : config_(config), full_volume_m3_(std::max(compute_volume_m3(config.reach.full_depth_m), 1e-3F)) {
  publication_.offer_mlps = config.reach.standing_offer_mlps;
  for (size_t index = 0; index < config.actuators.size(); ++index) {
    const ActuatorConfig& actuator = config.actuators[index];
    ActuatorMask& mask = actuator.is_diversion                         ? diversions_
                         : actuator.limits.kind == ActuatorKind::kPump ? pumps_
                                                                       : gates_;
    mask |= 1U << index;
  }
}

void ControlLaw::update_figures(const Sample& sample, bool is_suspect, const MeshView& view) {
  is_suspect_ = is_suspect;
  if (is_suspect) {
    withdraw_room();
  } else if (!config_.is_owner) {
    update_relay_pressure(sample.depth_m);
  } else {
    update_estimate(sample);
    publish_reach(view);
  }
}

// P1: a suspect sensor offers no room beyond the shares. It claims no pressure either, which would
// hold every site upstream on no evidence.
void ControlLaw::withdraw_room() {
  publication_.offer_mlps = config_.reach.standing_offer_mlps;
  publication_.demand_mlps = config_.actuators.empty() ? 0 : config_.share_mlps;
  publication_.pressure = 0;
  publication_.sums = {};
  quiet_high_m_ = -INFINITY;
}

void ControlLaw::update_relay_pressure(float depth_m) {
  const float onset_m = kRelayOnsetFraction * config_.max_depth_m;
  publish_pressure(compute_ramp(depth_m, onset_m, config_.max_depth_m));
  const float band_m = kQuietNoiseFactor * config_.sensor_noise_m;
  quiet_low_m_ = depth_m <= onset_m ? -INFINITY : depth_m - band_m;
  quiet_high_m_ = depth_m <= onset_m ? onset_m : depth_m + band_m;
}

float ControlLaw::compute_volume_m3(float depth_m) const {
  return config_.reach.volumes_m3.extrapolate(depth_m);
}

void ControlLaw::update_estimate(const Sample& sample) {
  const float elapsed_s = compute_elapsed_s(estimated_at_ms_, sample.time_ms);
  if (elapsed_s <= 0) {
    return;
  }
  estimated_at_ms_ = sample.time_ms;
  float outflow_m3s = 0;
  for (size_t index = 0; index < sample.actuators.size(); ++index) {
    const ActuatorReading& reading = sample.actuators[index];
    if (reading.position == 0) {
      continue;
    }
    outflow_m3s += config_.actuators[index].rating.compute_flow_m3s(reading.position, sample.depth_m,
                                                                    reading.downstream_depth_m);
  }
  if (elapsed_s > kMaxSampleGapS) {
    estimate_.reset(config_.reach, sample.depth_m, outflow_m3s);
  } else {
    estimate_.update(config_, elapsed_s, sample.depth_m, outflow_m3s);
  }
  // An actuator site also updates at each decision. An owner without one updates at every sample.
  const float band_m =
      config_.actuators.empty() ? 0 : kQuietNoiseFactor * std::max(config_.sensor_noise_m, kMinDepthErrorM);
  quiet_low_m_ = estimate_.get_depth_m() - band_m;
  quiet_high_m_ = estimate_.get_depth_m() + band_m;
}

void ControlLaw::publish_reach(const MeshView& view) {
  const ControlTuning& tuning = config_.tuning;

  const float fill = estimate_.get_volume_m3() / full_volume_m3_;
  if (config_.actuators.empty()) {
    const float depth_m =
        estimate_.get_depth_m() + tuning.prediction_time_s * estimate_.get_inflow_m3s() / get_area_m2();
    publish_pressure(
        compute_ramp(depth_m / config_.reach.full_depth_m, tuning.overflow_onset, tuning.overflow_full));
  } else if (config_.role == SiteRole::kHolder) {
    publish_pressure(fill);
  } else {
    publish_pressure(compute_ramp(fill, tuning.regulator_onset, tuning.regulator_full));
  }
  publish_offer(view);
  publication_.is_urgent = detect_storm();
  if (((gates_ | pumps_) & ~unavailable_) == 0) {
    publication_.sums = {};
    return;
  }
  const float room_m3 =
      std::clamp(full_volume_m3_ - estimate_.get_volume_m3(), 0.0F, static_cast<float>(kMaxRoomM3));
  BranchSums& sums = publication_.sums;
  if (std::fabs(room_m3 - static_cast<float>(sums.room_m3)) > 0.02F * full_volume_m3_ + 1) {
    sums.room_m3 = static_cast<uint32_t>(room_m3);
  }
  const float fill_rate_lps =
      std::clamp(estimate_.get_mean_inflow_m3s() - estimate_.get_mean_outflow_m3s(), -1e3F, 1e3F) * 1000;
  if (std::fabs(fill_rate_lps - static_cast<float>(sums.fill_rate_lps)) >
      0.1F * std::fabs(fill_rate_lps) + 2) {
    sums.fill_rate_lps = static_cast<int32_t>(fill_rate_lps);
  }
}

// Pumps upstream make pulses that look like rain, so only the first actuator of a branch goes by flow.
bool ControlLaw::detect_storm() const {
  const ReachConfig& reach = config_.reach;
  if (config_.role != SiteRole::kHolder && publication_.pressure > kUrgentPressure) {
    return true;
  }
  const float meter_error_m3s = kMinFlowScaleM3s + kRatingError * estimate_.get_mean_outflow_m3s();
  return reach.standing_offer_mlps == 0 &&
         estimate_.get_mean_inflow_m3s() > kStormFlowFactor * reach.dry_flow_m3s + meter_error_m3s;
}

void ControlLaw::publish_pressure(float pressure) {
  const int code = static_cast<int>(std::clamp(pressure * kFullPressure, 0.0F, float{UINT8_MAX}));
  if (code == 0 || std::abs(code - publication_.pressure) > kPressureDeadband) {
    publication_.pressure = static_cast<Pressure>(code);
  }
}

// What is already granted keeps arriving for as long as news, a gate's stroke and the water take, so
// the room that it will use is not offered again.
void ControlLaw::publish_offer(const MeshView& view) {
  const ReachConfig& reach = config_.reach;
  if (reach.standing_offer_mlps == 0) {
    return;
  }
  const ControlTuning& tuning = config_.tuning;
  const float outlet_m3s = config_.actuators.empty()
                               ? reach.outlet_flow_m3s
                               : std::min(estimate_.get_mean_outflow_m3s(), reach.outlet_flow_m3s);
  const float room_m3 = std::max(0.0F, full_volume_m3_ - estimate_.get_volume_m3());
  const float capacity_m3s =
      outlet_m3s + room_m3 / (tuning.offer_horizon_s + tuning.transit_weight * reach.travel_time_s);
  const float useful_m3s = 2 * convert_to_m3s(view.upstream_demand_mlps);
  uint32_t loan_mlps = publication_.offer_mlps - reach.standing_offer_mlps;
  follow_flow(loan_mlps,
              std::max(0.0F, std::min(capacity_m3s, useful_m3s) - convert_to_m3s(reach.standing_offer_mlps)),
              1 / (kFlowHysteresis * kFlowHysteresis), 1);
  publication_.offer_mlps = reach.standing_offer_mlps + loan_mlps;
}

float ControlLaw::get_area_m2() const {
  return std::max(config_.reach.volumes_m3.get_slope(estimate_.get_depth_m()), kMinAreaM2);
}

// The margin grows with the flows that can change before the next decision takes effect.
float ControlLaw::compute_room_to_limit_m3() const {
  const ControlTuning& tuning = config_.tuning;
  const float top_area_m2 = std::max(config_.reach.volumes_m3.get_slope(config_.max_depth_m), kMinAreaM2);
  const float surge_m3 = tuning.inflow_margin_s * std::max(estimate_.get_inflow_m3s(), 0.0F) +
                         tuning.surge_margin_s * config_.reach.surge_flow_m3s;
  const float margin_m = tuning.margin_m + 3 * config_.sensor_noise_m + surge_m3 / top_area_m2;
  return compute_volume_m3(config_.max_depth_m -
                           std::min(margin_m, kMaxMarginFraction * config_.max_depth_m)) -
         estimate_.get_volume_m3();
}

// How urgently the site needs to release, on the scale of a filling degree.
float ControlLaw::compute_priority(const MeshView& view) const {
  const ControlTuning& tuning = config_.tuning;
  const float branch_volume_m3 = config_.reach.branch_volume_m3 + full_volume_m3_;
  const float fill = std::clamp(estimate_.get_volume_m3() / full_volume_m3_, 0.0F, 1.0F);
  const float branch_room_m3 = static_cast<float>(view.upstream.room_m3) + (1 - fill) * full_volume_m3_;
  const float branch_fill = std::max(0.0F, 1 - branch_room_m3 / branch_volume_m3);
  const float branch_inflow_m3s = std::max(
      0.0F, static_cast<float>(view.upstream.fill_rate_lps) / 1000 + estimate_.get_mean_inflow_m3s());
  const bool is_holder = config_.role == SiteRole::kHolder;
  const float branch_weight = is_holder ? tuning.holder_branch_weight : tuning.regulator_branch_weight;
  const float fills_per_hour = branch_inflow_m3s * kSecondsPerHour / branch_volume_m3;
  const float weight = is_holder ? tuning.holder_weight + tuning.holder_trend_weight * fills_per_hour
                                 : tuning.regulator_weight + tuning.regulator_trend_weight * fills_per_hour;
  return weight_fill(fill + branch_weight * (branch_fill - fill), weight);
}

ReleasePlan ControlLaw::plan_release(const MeshView& view) {
  const ControlTuning& tuning = config_.tuning;
  const bool is_root = config_.parent_index == kNoNeighbour;
  const float share_m3s = convert_to_m3s(config_.share_mlps);
  ReleasePlan plan{.holding_m3s = is_root ? share_m3s : convert_to_m3s(view.holding_mlps),
                   .inflow_m3s = std::max(estimate_.get_inflow_m3s(), 0.0F),
                   .outflow_m3s = estimate_.get_outflow_m3s(),
                   .depth_m = estimate_.get_depth_m(),
                   .rise_mps = estimate_.get_rise_mps(),
                   .area_m2 = get_area_m2(),
                   .room_m3 = compute_room_to_limit_m3()};
  if (is_bug_planted("release_ignores_holding")) {
    plan.holding_m3s = config_.reach.outlet_flow_m3s;
  }
  const float approach_time_s = plan.room_m3 > 0 ? tuning.approach_time_s : tuning.recovery_time_s;
  plan.safety_m3s = std::max(0.0F, plan.inflow_m3s - plan.room_m3 / approach_time_s);
  plan.overshoot_m = plan.depth_m + estimate_.get_rise_mps() * tuning.surge_time_s - config_.max_depth_m +
                     tuning.surge_noise_factor * config_.sensor_noise_m;
  if (plan.overshoot_m > 0) {
    plan.safety_m3s = std::max(
        plan.safety_m3s, estimate_.get_outflow_m3s() + tuning.surge_gain * config_.reach.chamber_area_m2 *
                                                           plan.overshoot_m / tuning.surge_time_s);
  }

  const float drain_m3s = plan.inflow_m3s + estimate_.get_volume_m3() / tuning.drain_time_s;
  float pressure_m3s = share_m3s;
  if (view.has_news) {
    const float target = compute_target_fill(tuning, view);
    const float band = config_.role == SiteRole::kHolder ? tuning.holder_band : tuning.regulator_band;
    pressure_m3s = share_m3s * std::max(0.0F, 1 + (compute_priority(view) - target) / band) +
                   drain_m3s * std::max(0.0F, 1 - target / tuning.free_target);
  }
  plan.allowed_m3s = std::min(plan.holding_m3s, pressure_m3s);
  plan.needed_m3s = std::min(plan.allowed_m3s, std::max(drain_m3s, share_m3s));
  const float demand_m3s = std::min({pressure_m3s, drain_m3s, config_.reach.outlet_flow_m3s});
  follow_flow(publication_.demand_mlps, std::max(demand_m3s, tuning.demand_floor * share_m3s), 1,
              kFlowHysteresis * kFlowHysteresis);
  return plan;
}

void ControlLaw::drive_diversions(const Sample& sample, Proposal& proposal) const {
  visit_actuators(diversions_, [&](size_t index) {
    const bool stays_open =
        sample.actuators[index].target > 0 && sample.depth_m > kDiversionCloseFraction * config_.max_depth_m;
    proposal.settings[index] = stays_open ? 1 : 0;
    if (stays_open) {
      proposal.reason = Reason::kSafety;
    }
  });
}

Proposal ControlLaw::decide(Instant /*now*/, const Sample& sample, const MeshView& view) {
  Proposal proposal{.reason = view.has_news ? Reason::kMesh : Reason::kLocal};
  for (size_t index = 0; index < sample.actuators.size(); ++index) {
    proposal.settings[index] = sample.actuators[index].target;
  }
  if (is_suspect_) {
    return proposal;
  }
  if (estimated_at_ms_ != sample.time_ms) {
    update_figures(sample, false, view);
  }
  const float elapsed_s = std::min(compute_elapsed_s(decided_at_ms_, sample.time_ms), kMaxSampleGapS);
  decided_at_ms_ = sample.time_ms;

  ReleasePlan plan = plan_release(view);
  bool is_still_closing = false;
  const auto apply_result = [&](const DriveResult& result) {
    if (result.is_safety) {
      proposal.reason = Reason::kSafety;
    }
    is_still_closing |= result.is_still_closing;
    plan = plan.subtract_flow(result.flow_m3s);
  };
  visit_actuators(unavailable_, [&](size_t index) {
    const ActuatorReading& reading = sample.actuators[index];
    apply_result({config_.actuators[index].rating.compute_flow_m3s(reading.position, sample.depth_m,
                                                                   reading.downstream_depth_m)});
  });
  // Gravity goes first, and pumps lift what is left.
  if (const ActuatorMask gates = gates_ & ~unavailable_) {
    apply_result(gate_driver_.drive(config_, gates, plan, sample, elapsed_s, proposal));
  }
  if (const ActuatorMask pumps = pumps_ & ~unavailable_) {
    apply_result(pump_driver_.drive(config_, pumps, plan, sample, elapsed_s, proposal));
  }
  drive_diversions(sample, proposal);
  publication_.ceiling_mlps = std::max(view.holding_mlps, is_still_closing ? publication_.ceiling_mlps : 0);
  return proposal;
}

void ControlLaw::commit(const Commitment& commitment) {
  unavailable_ = 0;
  for (size_t index = 0; index < config_.actuators.size(); ++index) {
    unavailable_ |= static_cast<unsigned>(commitment.is_unavailable[index]) << index;
  }
}

}  // namespace stormmesh

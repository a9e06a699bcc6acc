#include "controller/control/reach_report.h"

#include <algorithm>
#include <cmath>
#include <cstdlib>

namespace stormmesh {
namespace {

constexpr int kPressureDeadband = 2;
constexpr float kFreeVolumeDeadbandFraction = 0.02F;
constexpr float kFillRateDeadbandFraction = 0.1F;
constexpr float kMinFillRateDeadbandLps = 2;
constexpr float kMaxFillRateM3s = 1000;
// A loan stays on offer while it is within this fraction of what could be lent, and a demand stays
// while it is within this factor of the need.
constexpr float kMinLoanFraction = 0.64F;
constexpr float kMaxDemandFactor = 1.25F;
// Offering more than this multiple of the branches' demand would only be a claim to withdraw later.
constexpr float kMaxOfferFactor = 2;

constexpr Pressure kUrgentPressure = kFullPressure / 10;
constexpr float kRatingErrorFraction = 0.1F;

// 0 up to `start`, 1 at `end`, and not limited above.
float compute_ramp(float value, float start, float end) {
  return std::max(0.0F, (value - start) / std::max(end - start, 1e-3F));
}

// Keeps `published_mlps` between `low_m3s` and `high_m3s`.
void follow_flow(uint32_t& published_mlps, float low_m3s, float high_m3s) {
  const float published_m3s = convert_to_m3s(published_mlps);
  if (published_m3s < low_m3s || published_m3s > high_m3s) {
    published_mlps = convert_to_mlps((low_m3s + high_m3s) / 2);
  }
}

void report_pressure(float pressure, Publication& publication) {
  const int code = static_cast<int>(std::clamp(pressure * kFullPressure, 0.0F, float{UINT8_MAX}));
  if (code == 0 || std::abs(code - publication.pressure) > kPressureDeadband) {
    publication.pressure = static_cast<Pressure>(code);
  }
}

// An overflow passes more as its level rises, so it reports no pressure until that has been used.
float compute_pressure(const ReachConstants& reach, const ReachState& state) {
  const ControlTuning& tuning = reach.tuning;
  if (reach.has_actuators) {
    return reach.is_holder ? state.fill : compute_ramp(state.fill, tuning.regulator_onset, 1);
  }
  const ReachConfig& config = reach.config.reach;
  const float predicted_m = state.depth_m + tuning.prediction_time_s * state.inflow_m3s / state.area_m2;
  return compute_ramp(predicted_m / config.full_depth_m, tuning.overflow_onset * config.saturation_fraction,
                      tuning.overflow_full);
}

void report_offer(const ReachConstants& reach, const ReachState& state, const MeshView& view,
                  Publication& publication) {
  const float outlet_m3s =
      reach.has_actuators ? std::min(state.mean_outflow_m3s, reach.outlet_flow_m3s) : reach.outlet_flow_m3s;
  const float capacity_m3s = outlet_m3s + state.free_volume_m3 * reach.offer_rate_per_s;
  const float offer_m3s = std::min(capacity_m3s, kMaxOfferFactor * convert_to_m3s(view.upstream_demand_mlps));
  const float loan_m3s = std::max(0.0F, offer_m3s - convert_to_m3s(reach.default_offer_mlps));
  uint32_t loan_mlps = publication.offer_mlps - reach.default_offer_mlps;
  follow_flow(loan_mlps, kMinLoanFraction * loan_m3s, loan_m3s);
  publication.offer_mlps = reach.default_offer_mlps + loan_mlps;
}

void report_sums(const ReachConstants& reach, const ReachState& state, BranchSums& sums) {
  const float free_volume_m3 = std::min(state.free_volume_m3, static_cast<float>(kMaxFreeVolumeM3));
  if (std::fabs(free_volume_m3 - static_cast<float>(sums.free_volume_m3)) >
      kFreeVolumeDeadbandFraction * reach.full_volume_m3 + 1) {
    sums.free_volume_m3 = static_cast<uint32_t>(free_volume_m3);
  }
  const float fill_rate_lps =
      1000 * std::clamp(state.mean_inflow_m3s - state.mean_outflow_m3s, -kMaxFillRateM3s, kMaxFillRateM3s);
  if (std::fabs(fill_rate_lps - static_cast<float>(sums.fill_rate_lps)) >
      kFillRateDeadbandFraction * std::fabs(fill_rate_lps) + kMinFillRateDeadbandLps) {
    sums.fill_rate_lps = static_cast<int32_t>(fill_rate_lps);
  }
}

// While a reach empties, the errors of its rating and its volume look like inflow.
Urgency detect_urgency(const ReachConstants& reach, const ReachState& state, Pressure pressure) {
  if (state.mean_inflow_m3s > reach.storm_flow_m3s + kRatingErrorFraction * state.mean_outflow_m3s &&
      state.mean_inflow_m3s >= state.mean_outflow_m3s) {
    return Urgency::kStorm;
  }
  return !reach.is_holder && pressure > kUrgentPressure ? Urgency::kDraining : Urgency::kDryWeather;
}

}  // namespace

void report_relay_depth(float depth_fraction, Publication& publication) {
  report_pressure(compute_ramp(depth_fraction, kRelayOnsetFraction, 1), publication);
}

void report_reach(const ReachConstants& reach, const ReachState& state, const MeshView& view, bool can_hold,
                  Publication& publication) {
  report_pressure(compute_pressure(reach, state), publication);
  if (reach.default_offer_mlps > 0) {
    report_offer(reach, state, view, publication);
  }
  if (can_hold) {
    report_sums(reach, state, publication.sums);
  } else {
    publication.sums = {};
  }
  publication.urgency = detect_urgency(reach, state, publication.pressure);
}

// The demand covers a flow that is within the deadband, or a smaller grant would force the gate to move.
void report_demand(const ReachConstants& reach, const ReachState& state, float demand_m3s,
                   Publication& publication) {
  const float tolerated_m3s = demand_m3s / (1 - reach.tuning.gate_deadband);
  const float low_m3s = std::max(std::clamp(state.outflow_m3s, demand_m3s, tolerated_m3s),
                                 reach.tuning.min_demand_factor * reach.share_m3s);
  follow_flow(publication.demand_mlps, low_m3s, kMaxDemandFactor * low_m3s);
}

void report_suspect_sensor(const SiteConfig& config, Publication& publication) {
  publication.offer_mlps = config.reach.default_offer_mlps;
  publication.demand_mlps = config.actuators.empty() ? 0 : config.share_mlps;
  publication.pressure = 0;
  publication.sums = {};
}

}  // namespace stormmesh

#include "core/controller/control/demand.h"

#include <algorithm>
#include <cmath>
#include <cstdlib>
#include <ranges>

namespace stormmesh {
namespace {

// For each point of a curve: the filling degree that a site should reach within the horizon.
constexpr std::array<float, DemandCurve::kPointCount> kTargetFills{0, 0, 0.3F, 0.6F, 0.9F, 1.3F, 2.2F, 1e3F};
// From this point on, a reach also fills the volume that it keeps for pulses.
constexpr size_t kFirstFullIndex = 6;
// A site at its crest spills all of its inflow at this local pressure.
constexpr float kSpillingPressure = 1.5F;
// A loan stays on offer while it is at least this fraction of what could be lent.
constexpr float kMinLoanFraction = 0.8F;

// At pressure 0 a reach empties with this time constant.
constexpr float kDrainTimeS = 600;
// A reach without actuators only buffers the others' errors, so it looks less far ahead.
constexpr float kBufferHorizonFraction = 0.5F;
// The last part of an overflow's volume, over which its pressure rises to 1.
constexpr float kCrestFraction = 0.03F;
// An offer covers the flows that the branches cannot cut with this much headroom.
constexpr float kForcedFlowFactor = 1.5F;
// A reach with less height above its dry-weather level may already be at its crest, and offers no volume.
constexpr float kMinOfferedHeightM = 0.2F;
// One gauge cannot tell that it drifts, so an offer allows for an error of this part of the full depth.
constexpr float kDriftFraction = 0.3F;
// In standard deviations of sensor noise: an estimate under these is a zero, and an empty node.
constexpr float kZeroNoiseFactor = 0.05F;
constexpr float kEmptyNoiseFactor = 5;
// In decisions. The last reading above zero is then still younger than kMaxDownstreamStateAge.
constexpr uint8_t kMaxNoiseZeroCount = 5;
// An offer rests on the highest depth of at least 2 minutes, which is longer than a spike filter rejects
// readings.
constexpr int kDecisionsPerDepth = 4;
// The time in which the branches' releases follow their demand: radio, decisions, strokes and deadbands.
constexpr float kBranchLagS = 300;
// The memory of an error in the forecast of the inflow. Within a shorter one, water that is still on its way
// would count as missing, the reach would ask for it again, and the pressure would oscillate.
constexpr float kErrorMemoryS = 3 * kBranchLagS;

float compute_free_volume_m3(const ReachConstants& reach, float depth_m) {
  return std::max(0.0F, reach.full.volume_m3 - reach.config.reach.volumes_m3.interpolate(depth_m));
}

// P4's limit on an offer, for a gauge that reads too low by kDriftFraction of the full depth.
float compute_max_offer_m3s(const ReachConstants& reach, float depth_m) {
  const ReachConfig& config = reach.config.reach;
  const float top_m =
      std::min({reach.full.depth_m, reach.config.max_depth_m, config.max_offered_depth_m.value_or(INFINITY)});
  const float free_m3 =
      std::max(0.0F, config.volumes_m3.interpolate(top_m) -
                         config.volumes_m3.interpolate(depth_m + kDriftFraction * config.full_depth_m));
  return (1 + kMeteringFraction) * reach.safe_capacity_m3s +
         free_m3 / convert_to_seconds(kMaxDownstreamStateAge);
}

void publish_offer(const ReachConstants& reach, float offer_m3s, Publication& publication) {
  const uint32_t default_mlps = reach.config.reach.default_offer_mlps;
  const float loan_m3s = std::max(0.0F, offer_m3s - convert_to_m3s(default_mlps));
  const float published_m3s = convert_to_m3s(publication.offer_mlps) - convert_to_m3s(default_mlps);
  if (published_m3s < kMinLoanFraction * loan_m3s || published_m3s > loan_m3s) {
    publication.offer_mlps = default_mlps + convert_to_mlps((1 + kMinLoanFraction) / 2 * loan_m3s);
  }
}

float compute_passed_flow_m3s(const DemandCurve& demand, float local_pressure) {
  return demand.interpolate(local_pressure) * compute_passed_fraction(local_pressure);
}

DemandCurve convert_to_parent_scale(const DemandCurve& demand, float pressure_factor) {
  DemandCurve result;
  for (size_t index = 0; index < DemandCurve::kPointCount; ++index) {
    result.flows_m3s[index] = compute_passed_flow_m3s(
        demand, pressure_factor * DemandCurve::kPressureStep * static_cast<float>(index));
  }
  return result;
}

float scale_pressure(Pressure pressure, float factor, uint8_t unused_weight) {
  return (factor - std::max(0.0F, factor - 1) * static_cast<float>(unused_weight) / UINT8_MAX) *
         convert_to_fraction(pressure);
}

// Under a large factor, the whole fall of `demand` lies between two points of the reported curve. The site
// must release the `reported_m3s` that its parent interpolates there, or the pressure would never fall.
uint8_t find_unused_weight(const DemandCurve& demand, float reported_m3s, Pressure pressure, float factor) {
  return *std::ranges::partition_point(std::views::iota(0, UINT8_MAX), [&](int unused_weight) {
    return compute_passed_flow_m3s(demand, scale_pressure(pressure, factor, unused_weight)) < reported_m3s;
  });
}

}  // namespace

float compute_passed_fraction(float local_pressure) {
  return std::clamp((kSpillingPressure - local_pressure) / (kSpillingPressure - 1), 0.0F, 1.0F);
}

DemandCurve compute_drawdown(const ReachConstants& reach, const ReachState& state) {
  const float rate_per_s = 1 / ((reach.takes_grants ? 1 : kBufferHorizonFraction) * reach.tuning.horizon_s);
  const float base_m3 = reach.takes_grants ? 0 : reach.saturation_volume_m3;
  const float span_m3 = reach.target_factor * (reach.max_steady_volume_m3 - base_m3);
  DemandCurve drawdown;
  for (size_t index = 0; index < DemandCurve::kPointCount; ++index) {
    // An overflow passes a pulse on while the sewer below has free volume.
    const bool keeps_reserve = reach.config.role != SiteRole::kHolder && index < kFirstFullIndex;
    const float max_m3 = keeps_reserve ? reach.max_steady_volume_m3 : reach.full.volume_m3;
    drawdown.flows_m3s[index] =
        std::max((state.volume_m3 - base_m3 - kTargetFills[index] * span_m3) * rate_per_s,
                 (state.volume_m3 - max_m3) * reach.offer_rate_per_s);
  }
  drawdown.flows_m3s[0] = std::max(drawdown.flows_m3s[0], (state.volume_m3 - base_m3) / kDrainTimeS);
  return drawdown;
}

// P4: a run of sensor spikes can pass for a fall of the level, but not for this long. A gauge that fails to
// zero at a low level or across a boot is suspect only after minutes, so a zero backs no free volume.
// The exception is a short run of zeros within the noise of an empty node, half of which is clipped to zero.
float Market::confirm_depth_m(const ReachConstants& reach, const ReachState& state) {
  const ReachConfig& config = reach.config.reach;
  if (config.full_depth_m < config.dry_depth_m + kMinOfferedHeightM) {
    return config.full_depth_m;
  }
  if (++decision_count_ == kDecisionsPerDepth) {
    decision_count_ = 0;
    std::shift_right(depths_m_.begin(), depths_m_.end(), 1);
    depths_m_[0] = 0;
  }
  const bool reads_zero = state.depth_m < kZeroNoiseFactor * reach.config.sensor_noise_m;
  depths_m_[0] = std::max(depths_m_[0], state.depth_m);
  const float depth_m = std::ranges::max(depths_m_);
  if (!reads_zero) {
    spare_zero_count_ = depth_m < kEmptyNoiseFactor * reach.config.sensor_noise_m ? kMaxNoiseZeroCount : 0;
  } else if (spare_zero_count_ > 0) {
    --spare_zero_count_;
  } else {
    return config.full_depth_m;
  }
  return depth_m;
}

float Market::get_local_pressure(const ReachConstants& reach, const MeshView& view) const {
  return scale_pressure(view.pressure, reach.config.reach.pressure_factor, unused_weight_);
}

DemandCurve Market::forecast_branch_releases(const MeshView& view) const {
  DemandCurve releases = view.upstream.demand;
  releases += DemandCurve::make_constant(-shortfall_m3s_);
  releases.clamp_flows(0, INFINITY);
  return releases;
}

DemandCurve Market::forecast_releases(const ReachState& state, const DemandCurve& drawdown,
                                      const MeshView& view) const {
  DemandCurve releases = forecast_branch_releases(view);
  releases += drawdown;
  return releases += DemandCurve::make_constant(state.trend_local_inflow_m3s);
}

void Market::track_inflows(const ReachConstants& reach, const ReachState& state, const MeshView& view,
                           Pressure own_pressure, float elapsed_s) {
  const float sent_pressure = std::max(convert_to_fraction(own_pressure), get_local_pressure(reach, view));
  const float demand_m3s = view.upstream.demand.interpolate(sent_pressure);
  smooth_value(expected_release_m3s_, demand_m3s, elapsed_s, kBranchLagS);
  // A rise counts at once. With the lag, a growing storm would seem to exceed the demand and fill the reaches
  // ahead of its peak.
  expected_release_m3s_ = std::max(expected_release_m3s_, demand_m3s);
  smooth_value(shortfall_m3s_, expected_release_m3s_ - view.upstream.mean_release_m3s, elapsed_s,
               kErrorMemoryS);
  smooth_value(mean_release_m3s_, view.upstream.mean_release_m3s, elapsed_s, kErrorMemoryS);
  // A reach without actuators meters no outflow, so its local inflow is mostly the error of that estimate.
  smooth_value(local_inflow_m3s_, state.trend_local_inflow_m3s, elapsed_s,
               reach.takes_grants ? 0 : kErrorMemoryS);
}

Pressure Market::compute_pressure(const ReachConstants& reach, const ReachState& state,
                                  const DemandCurve& drawdown, const OutletRange& outlet,
                                  const MeshView& view) const {
  // At any pressure the branches fill the reach to the head that its outlet needs for the assured flow, and
  // no further than its steady volume. They fill it at half the rate, so that the level does not overshoot.
  const float flow_fraction = outlet.assured_m3s < outlet.max_m3s ? outlet.assured_m3s / outlet.max_m3s : 1;
  const float above_head_m3 = state.volume_m3 - flow_fraction * reach.saturation_volume_m3;
  DemandCurve load = drawdown;
  load.clamp_flows((state.volume_m3 - reach.max_steady_volume_m3) * reach.offer_rate_per_s,
                   std::max(above_head_m3, above_head_m3 / 2) * reach.offer_rate_per_s);
  load += view.upstream.demand;
  // The least demand includes the allocations for short runs and pulses, which no pressure lowers. It counts
  // only as far as the branches release it on average.
  const float min_m3s = view.upstream.demand.get_min_flow_m3s();
  const float unused_m3s = std::max(0.0F, min_m3s - mean_release_m3s_ - std::max(0.0F, shortfall_m3s_));
  for (size_t index = 0; index < DemandCurve::kPointCount; ++index) {
    load.flows_m3s[index] -= view.upstream.demand.flows_m3s[index] <= min_m3s ? unused_m3s : 0;
  }
  const float pressure = load.find_pressure(outlet.assured_m3s + shortfall_m3s_ - local_inflow_m3s_);
  // Whatever the estimates say, an overflow at its crest needs all storage upstream.
  const float crest_pressure = reach.config.role == SiteRole::kHolder
                                   ? 0
                                   : 1 - (1 - state.volume_m3 / reach.full.volume_m3) / kCrestFraction;
  return convert_to_pressure(std::max(pressure, crest_pressure));
}

float Market::compute_offer_m3s(const ReachConstants& reach, float depth_m, const OutletRange& outlet,
                                const MeshView& view) const {
  const bool is_holder = reach.config.role == SiteRole::kHolder;
  const float reserve_m3 = is_holder ? 0 : reach.full.volume_m3 - reach.max_steady_volume_m3;
  const float free_m3s =
      std::max(0.0F, compute_free_volume_m3(reach, depth_m) - reserve_m3) * reach.offer_rate_per_s;
  const float passed_m3s = outlet.assured_m3s + std::max(0.0F, shortfall_m3s_) - local_inflow_m3s_;
  // What the branches must release comes whether or not it is granted. A reach with no overflow passes it on.
  const float forced_m3s = kForcedFlowFactor * view.upstream.demand.get_min_flow_m3s();
  const float through_m3s = std::max(passed_m3s, is_holder ? forced_m3s : 0);
  return std::min(std::min(through_m3s, outlet.max_m3s) + free_m3s, compute_max_offer_m3s(reach, depth_m));
}

void Market::publish(const ReachConstants& reach, const ReachState& state, const DemandCurve& drawdown,
                     const OutletRange& outlet, const MeshView& view, float elapsed_s,
                     Publication& publication) {
  const ReachConfig& config = reach.config.reach;
  const bool raises_pressure = config.pressure_factor > 1 && config.upstream_volume_m3 > 0;
  if (config.upstream_volume_m3 > 0) {
    track_inflows(reach, state, view, publication.pressure, elapsed_s);
    // Gates that wait for a reversal release nothing at any pressure, and then all that they were asked for.
    // The free volume of an overflow must take that.
    const float free_m3s = compute_free_volume_m3(reach, state.depth_m) * reach.offer_rate_per_s / 2;
    shortfall_m3s_ = std::min(
        {shortfall_m3s_, outlet.assured_m3s, reach.config.role == SiteRole::kHolder ? INFINITY : free_m3s});
    const Pressure pressure = compute_pressure(reach, state, drawdown, outlet, view);
    if (std::abs(pressure - publication.pressure) > 1 || pressure % kFullPressure == 0 || raises_pressure) {
      publication.pressure = pressure;
    }
    publish_offer(reach, compute_offer_m3s(reach, confirm_depth_m(reach, state), outlet, view), publication);
  }

  DemandCurve& demand = publication.flows.demand;
  if (reach.takes_grants) {
    demand = forecast_releases(state, drawdown, view);
    demand.flows_m3s[0] = std::max(demand.flows_m3s[0], outlet.open_m3s);
    demand.clamp_flows(outlet.min_m3s, outlet.max_m3s);
  } else {
    // The branches' grants pass through this site, so it demands their least flow in full.
    demand = forecast_branch_releases(view);
    demand.clamp_flows(view.upstream.demand.get_min_flow_m3s(),
                       demand.interpolate(convert_to_fraction(publication.pressure)));
  }
  if (config.pressure_factor != 1) [[unlikely]] {
    const DemandCurve reported = convert_to_parent_scale(demand, config.pressure_factor);
    unused_weight_ = find_unused_weight(demand, reported.interpolate(convert_to_fraction(view.pressure)),
                                        view.pressure, config.pressure_factor);
    demand = reported;
  }
  if (raises_pressure) [[unlikely]] {
    publication.pressure =
        std::max(publication.pressure, convert_to_pressure(get_local_pressure(reach, view)));
  }
}

}  // namespace stormmesh

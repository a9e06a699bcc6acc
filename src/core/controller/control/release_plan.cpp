#include "core/controller/control/release_plan.h"

#include <algorithm>
#include <initializer_list>

#include "core/protocol/planted_bug.h"

namespace stormmesh {

namespace {

// The noise of an extrapolated level, in standard deviations of sensor noise.
constexpr float kSurgeNoiseFactor = 4;
constexpr float kSpillPressure = 0.85F;
// An inflow up to this multiple of the local rule's flow may be the draining of the reaches upstream.
constexpr float kDrainFlowFactor = 2;
// The trend of the inflow spreads a pump's run over about this time.
constexpr float kPulseTimeS = 300;

}  // namespace

float compute_local_goal_m3s(const SiteConfig& config, const ReachState& state) {
  const ReachConfig& reach = config.reach;
  return config.parent_index == kNoNeighbour || !has_low_inflow(reach, state)
             ? reach.local_flow_m3s
             : std::clamp(reach.dry_flow_m3s, reach.local_flow_m3s / (1 + kMeteringFraction / 2),
                          reach.local_flow_m3s);
}

bool has_low_inflow(const ReachConfig& config, const ReachState& state) {
  return state.trend_inflow_m3s <=
         kDrainFlowFactor * config.local_flow_m3s + config.pulse_volume_m3 / kPulseTimeS;
}

void ReleasePlan::subtract_flow(float flow_m3s) {
  for (float* member : {&allocation_m3s, &goal_m3s, &inflow_m3s}) {
    *member = std::max(0.0F, *member - flow_m3s);
  }
}

ReleasePlan plan_release(const ReachConstants& reach, const Sample& sample, const ReachState& state,
                         DemandCurve releases, const MeshView& view, float pressure) {
  const SiteConfig& config = reach.config;
  const float passed_fraction = compute_passed_fraction(pressure);
  // A site stops short of its crest only as far as the sewer below can take its inflow, and spilling there
  // would hurt no more. Otherwise it lets the level rise over the crest, up to the safety limit.
  const bool stops_at_crest =
      passed_fraction == 1 && sample.actuators[0].downstream_depth_m < config.reach.max_outlet_depth_m;
  const HoldLevel& hold = stops_at_crest ? reach.full : reach.limit;

  // A steady level is known better than one reading shows it.
  const float noise_m = kSurgeNoiseFactor * config.sensor_noise_m;
  const float surge_depth_m = state.depth_m + std::max(0.0F, state.rise_mps) * reach.tuning.surge_time_s;
  const float peak_depth_m =
      std::clamp(state.steady_depth_m, surge_depth_m - noise_m,
                 state.depth_m + noise_m / 2 + std::max(0.0F, surge_depth_m - state.depth_m));
  ReleasePlan plan{.hold = &hold,
                   .allocation_m3s = convert_to_m3s(view.allocation_mlps),
                   .holding_m3s = convert_to_m3s(view.allocation_mlps),
                   .goal_m3s = compute_local_goal_m3s(config, state),
                   .inflow_m3s = state.inflow_m3s,
                   .free_volume_m3 = hold.volume_m3 - state.volume_m3,
                   .overshoot_m = peak_depth_m - hold.threshold_m,
                   .is_holding = pressure > kHoldingPressure,
                   .is_spill_near = pressure > kSpillPressure,
                   .can_borrow = view.has_downstream_state,
                   .is_storm = view.is_storm && view.has_downstream_state};
  if (view.has_downstream_state) {
    // Clamped point by point as in the report, so that the parent gets the flow that it expects.
    releases.clamp_flows(0, config.reach.outlet_flow_m3s);
    plan.goal_m3s = passed_fraction * releases.interpolate(pressure);
  }
  plan.goal_m3s = std::min(plan.goal_m3s, plan.allocation_m3s);
  if (is_bug_planted("release_ignores_holding")) {
    plan.goal_m3s = plan.allocation_m3s = config.reach.outlet_flow_m3s;
  }
  return plan;
}

}  // namespace stormmesh

#include "controller/control/release_plan.h"

#include <algorithm>
#include <initializer_list>

#include "protocol/planted_bug.h"

namespace stormmesh {
namespace {

constexpr float kMaxDrainTimeS = 2 * kSecondsPerHour;

// Rain fills a reach faster than its share empties it. What drains from upstream does not.
bool is_storm_over(const ReachConstants& reach, const ReachState& state) {
  return state.mean_inflow_m3s - state.mean_outflow_m3s < reach.share_m3s / 4;
}

// The filling degree toward which a `pressure` downstream asks a site to hold.
float compute_target_fill(const ControlTuning& tuning, Pressure pressure) {
  return tuning.pressure_gain * (1.0F / kFullPressure) * static_cast<float>(pressure);
}

// The site's own side of the comparison: the filling degree of its reach and the next ones upstream,
// raised where they fill quickly. The weight multiplies the odds of fill to free volume, so that empty and
// full stay 0 and 1.
float compute_priority(const ReachConstants& reach, const ReachState& state, const MeshView& view) {
  const ControlTuning& tuning = reach.tuning;
  const float joint_free_volume_m3 = state.free_volume_m3 + static_cast<float>(view.upstream.free_volume_m3);
  const float joint_fill = std::max(0.0F, 1 - joint_free_volume_m3 * reach.joint_fill_per_m3);
  const float own_fill = std::min(state.fill, 1.0F);
  const float fill = own_fill + tuning.upstream_weight * (joint_fill - own_fill);

  const float joint_inflow_m3s =
      state.mean_inflow_m3s + static_cast<float>(view.upstream.fill_rate_lps) * 1e-3F;
  const float fills_per_hour = std::max(0.0F, joint_inflow_m3s) * (kSecondsPerHour * reach.joint_fill_per_m3);
  const float weight = reach.is_holder
                           ? tuning.holder_weight + tuning.holder_trend_weight * fills_per_hour
                           : tuning.regulator_weight + tuning.regulator_trend_weight * fills_per_hour;
  return fill * weight / (fill * weight + 1 - fill);
}

// The share where priority equals the target, and nothing one band below it. While the way to the
// plant has spare flow, the site drains as well.
float compute_pressure_flow_m3s(const ReachConstants& reach, const ReachState& state, const MeshView& view,
                                float drain_m3s, ReleasePlan& plan) {
  const ControlTuning& tuning = reach.tuning;
  const Pressure overflow_pressure =
      std::max({view.pressures[kOverflowPressure], view.pressures[kBottleneckPressure],
                view.pressures[kInletPressure]});
  const Pressure pressure = std::max(view.pressures[kOwnerPressure], overflow_pressure);
  plan.target = compute_target_fill(tuning, pressure);
  plan.priority = compute_priority(reach, state, view);
  // After a storm a full holder is no scarcity: it can drain too, and its offer limits what it is sent.
  const float scarcity =
      compute_target_fill(tuning, is_storm_over(reach, state) ? overflow_pressure : pressure);
  const float band = reach.is_holder ? tuning.holder_band : tuning.regulator_band;
  const float share_count = std::max(0.0F, 1 + (plan.priority - plan.target) * (1 / band));
  const float flow_m3s =
      share_count * reach.share_m3s + drain_m3s * std::max(0.0F, 1 - scarcity * (1 / tuning.free_target));
  // Regulators that all shut for the same pressure empty the interceptor, and then all open together. The
  // floor damps that limit cycle. An empty reach has none, because its gate would be wide open when a surge
  // arrives. See journal/control-law.md.
  const float floor_m3s = reach.is_holder ? 0 : std::min(tuning.regulator_floor * reach.share_m3s, drain_m3s);
  return std::max(flow_m3s, floor_m3s);
}

// The level approaches its highest hold exponentially. A surge that outruns this is met from the
// chamber's own area, which is all that absorbs it in the first seconds.
void plan_safety(const ReachConstants& reach, const ReachState& state, ReleasePlan& plan) {
  const ControlTuning& tuning = reach.tuning;
  plan.steady_m3s = std::max(
      0.0F, plan.inflow_m3s - std::max(0.0F, state.hold_free_volume_m3) * (1 / tuning.approach_time_s));
  plan.overshoot_m = state.depth_m + state.rise_mps * tuning.surge_time_s - reach.surge_depth_m;
  plan.safety_m3s = plan.steady_m3s;
  if (plan.overshoot_m > 0) {
    const float surge_m3s = reach.chamber_area_m2 * plan.overshoot_m / tuning.surge_time_s;
    plan.safety_m3s = std::max(plan.steady_m3s, state.outflow_m3s + tuning.surge_gain * surge_m3s);
  }
}

}  // namespace

void ReleasePlan::subtract_flow(float flow_m3s) {
  for (float* member : {&allocation_m3s, &allowed_m3s, &needed_m3s, &steady_m3s, &safety_m3s, &inflow_m3s}) {
    *member = std::max(0.0F, *member - flow_m3s);
  }
}

ReleasePlan plan_release(const ReachConstants& reach, const ReachState& state, const MeshView& view) {
  const ControlTuning& tuning = reach.tuning;
  const float share_m3s = reach.share_m3s;
  ReleasePlan plan{.allocation_m3s = convert_to_m3s(view.allocation_mlps),
                   .inflow_m3s = std::max(0.0F, state.inflow_m3s),
                   .can_borrow = view.has_downstream_state};
  if (is_bug_planted("release_ignores_holding")) {
    plan.allocation_m3s = reach.outlet_flow_m3s;
  }
  plan_safety(reach, state, plan);

  // A large reach with a small share must still empty before the next storm.
  const float max_drawdown_m3s =
      std::max(tuning.drain_share_factor * share_m3s,
               is_storm_over(reach, state) ? reach.full_volume_m3 * (1 / kMaxDrainTimeS) : 0);
  const float drain_m3s = tuning.drain_inflow_factor * plan.inflow_m3s +
                          std::min(state.volume_m3 / tuning.drain_time_s, max_drawdown_m3s);
  // With no downstream state this is the local rule.
  const float pressure_m3s =
      view.has_downstream_state ? compute_pressure_flow_m3s(reach, state, view, drain_m3s, plan) : share_m3s;
  plan.allowed_m3s = std::min(plan.allocation_m3s, pressure_m3s);
  plan.needed_m3s = std::min(plan.allowed_m3s, std::max(drain_m3s, share_m3s));
  plan.demand_m3s = std::min(
      {pressure_m3s, std::max(drain_m3s, tuning.idle_demand_factor * share_m3s), reach.outlet_flow_m3s});
  return plan;
}

}  // namespace stormmesh

#include "controller/control/release_plan.h"

#include <algorithm>
#include <initializer_list>
#include <span>

#include "protocol/planted_bug.h"

namespace stormmesh {
namespace {

// The margin under the safety limit is at most this fraction of it.
constexpr float kMaxMarginFraction = 0.3F;
constexpr float kMaxDrainTimeS = 2 * kSecondsPerHour;

// Rain fills a reach faster than its share empties it. What drains from upstream does not.
bool is_storm_over(const SiteConfig& config, const ReachState& state) {
  return state.mean_inflow_m3s - state.mean_outflow_m3s < convert_to_m3s(config.share_mlps) / 4;
}

// The filling degree toward which the pressures downstream ask a site to hold.
float compute_target_fill(const ControlTuning& tuning, std::span<const Pressure> pressures) {
  return tuning.pressure_gain * static_cast<float>(std::ranges::max(pressures)) / kFullPressure;
}

// The site's own side of the comparison: the filling degree of its reach and the next ones upstream,
// raised where they fill quickly. The weight multiplies the odds of fill to room, so that empty and
// full stay 0 and 1.
float compute_priority(const SiteConfig& config, const ReachState& state, const MeshView& view) {
  const ControlTuning& tuning = config.tuning;
  const float joint_volume_m3 = state.full_volume_m3 + config.reach.upstream_volume_m3;
  const float joint_room_m3 = state.get_room_m3() + static_cast<float>(view.upstream.room_m3);
  const float joint_fill = std::max(0.0F, 1 - joint_room_m3 / joint_volume_m3);
  const float own_fill = std::min(state.get_fill(), 1.0F);
  const float fill = own_fill + tuning.upstream_weight * (joint_fill - own_fill);

  const float joint_inflow_m3s =
      state.mean_inflow_m3s + static_cast<float>(view.upstream.fill_rate_lps) / 1000;
  const float fills_per_hour = std::max(0.0F, joint_inflow_m3s) * kSecondsPerHour / joint_volume_m3;
  const float weight = config.role == SiteRole::kHolder
                           ? tuning.holder_weight + tuning.holder_trend_weight * fills_per_hour
                           : tuning.regulator_weight + tuning.regulator_trend_weight * fills_per_hour;
  return fill * weight / (fill * weight + 1 - fill);
}

// The share where priority equals the target, and nothing one band below it. While the way to the
// plant has spare flow, the site drains as well.
float compute_pressure_flow_m3s(const SiteConfig& config, const ReachState& state, const MeshView& view,
                                float drain_m3s) {
  const ControlTuning& tuning = config.tuning;
  const float target = compute_target_fill(tuning, view.pressures);
  // After a storm a full holder is no scarcity: it can drain too, and its offer limits what it is sent.
  const float scarcity =
      is_storm_over(config, state)
          ? compute_target_fill(tuning, std::span(view.pressures).subspan(kOverflowPressure))
          : target;
  const float band = config.role == SiteRole::kHolder ? tuning.holder_band : tuning.regulator_band;
  const float share_count = std::max(0.0F, 1 + (compute_priority(config, state, view) - target) / band);
  return share_count * convert_to_m3s(config.share_mlps) +
         drain_m3s * std::max(0.0F, 1 - scarcity / tuning.free_target);
}

// The level approaches its highest hold exponentially. A surge that outruns this is met from the
// chamber's own area, which is all that absorbs it in the first seconds.
void plan_safety(const SiteConfig& config, const ReachState& state, ReleasePlan& plan) {
  const ControlTuning& tuning = config.tuning;
  const ReachConfig& reach = config.reach;
  const float reserve_m3 =
      tuning.inflow_margin_s * plan.inflow_m3s + tuning.pump_margin_s * reach.pump_flow_m3s;
  const float margin_m = tuning.margin_noise_factor * config.sensor_noise_m +
                         reserve_m3 / get_pool_area_m2(reach, config.max_depth_m);
  // Pumps that start just after a decision must not lift the chamber to the float before the next.
  const float float_margin_m =
      tuning.chamber_margin_s * reach.pump_flow_m3s / reach.chamber_area_m2 - kFloatMarginM;
  const float hold_depth_m = config.get_flood_reading_m() - std::min(std::max(margin_m, float_margin_m),
                                                                     kMaxMarginFraction * config.max_depth_m);
  plan.room_m3 = reach.volumes_m3.extrapolate(hold_depth_m) - state.volume_m3;
  plan.steady_m3s = std::max(0.0F, plan.inflow_m3s - std::max(plan.room_m3, 0.0F) / tuning.approach_time_s);

  plan.overshoot_m = state.depth_m + state.rise_mps * tuning.surge_time_s +
                     tuning.surge_noise_factor * config.sensor_noise_m - config.get_flood_reading_m();
  plan.safety_m3s = plan.steady_m3s;
  if (plan.overshoot_m > 0) {
    const float surge_m3s = reach.chamber_area_m2 * plan.overshoot_m / tuning.surge_time_s;
    plan.safety_m3s = std::max(plan.steady_m3s, state.outflow_m3s + tuning.surge_gain * surge_m3s);
  }
}

}  // namespace

void ReleasePlan::subtract_flow(float flow_m3s) {
  for (float* member : {&holding_m3s, &allowed_m3s, &needed_m3s, &steady_m3s, &safety_m3s, &inflow_m3s}) {
    *member = std::max(0.0F, *member - flow_m3s);
  }
}

ReleasePlan plan_release(const SiteConfig& config, const ReachState& state, const MeshView& view) {
  const ControlTuning& tuning = config.tuning;
  const float share_m3s = convert_to_m3s(config.share_mlps);
  ReleasePlan plan{.holding_m3s = convert_to_m3s(view.holding_mlps),
                   .inflow_m3s = std::max(state.inflow_m3s, 0.0F)};
  if (is_bug_planted("release_ignores_holding")) {
    plan.holding_m3s = config.reach.outlet_flow_m3s;
  }
  plan_safety(config, state, plan);

  // A large reach with a small share must still empty before the next storm.
  const float max_drawdown_m3s =
      std::max(tuning.drain_share_factor * share_m3s,
               is_storm_over(config, state) ? state.full_volume_m3 / kMaxDrainTimeS : 0);
  const float drain_m3s = tuning.drain_inflow_factor * plan.inflow_m3s +
                          std::min(state.volume_m3 / tuning.drain_time_s, max_drawdown_m3s);
  // With no news this is the local rule.
  const float pressure_m3s =
      view.has_news ? compute_pressure_flow_m3s(config, state, view, drain_m3s) : share_m3s;
  plan.allowed_m3s = std::min(plan.holding_m3s, pressure_m3s);
  plan.needed_m3s = std::min(plan.allowed_m3s, std::max(drain_m3s, share_m3s));
  plan.demand_m3s = std::min({pressure_m3s, std::max(drain_m3s, tuning.idle_demand_factor * share_m3s),
                              config.reach.outlet_flow_m3s});
  return plan;
}

}  // namespace stormmesh

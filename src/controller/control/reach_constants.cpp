#include "controller/control/reach_constants.h"

#include <algorithm>
#include <cmath>
#include <span>

#include "controller/control/actuator_drive.h"

namespace stormmesh {
namespace {

constexpr float kMinFullVolumeM3 = 1e-3F;
// The margin under the safety limit is at most this fraction of it.
constexpr float kMaxMarginFraction = 0.3F;
// From a sample to a gate's response: the oldest usable downstream state, and a typical stroke.
constexpr float kResponseTimeS = 180;
// Inflow above this multiple of the peak dry-weather flow, and above the error of the estimate, is rain.
constexpr float kStormFlowFactor = 2;
constexpr float kFlowErrorM3s = 0.005F;

// A pump's rating is read only around its runs, so it stays in the record.
const Rating* const* index_ratings(std::span<const ActuatorConfig> actuators, Arena& arena) {
  const std::span<const Rating*> ratings = arena.create_array<const Rating*>(actuators.size());
  std::ranges::transform(actuators, ratings.begin(), [&](const ActuatorConfig& actuator) {
    return actuator.limits.kind == ActuatorKind::kPump ? &actuator.rating
                                                       : &arena.create<Rating>(actuator.rating);
  });
  return ratings.data();
}

float compute_top_area_m2(const SiteConfig& config) {
  TableCursor cursor;
  cursor.extrapolate(config.reach.volumes_m3, config.max_depth_m);
  return std::max(cursor.get_slope(), kMinPoolAreaM2);
}

float compute_dry_margin_m(const SiteConfig& config) {
  return config.tuning->margin_noise_factor * config.sensor_noise_m +
         config.tuning->pump_margin_s * config.reach.pump_flow_m3s / compute_top_area_m2(config);
}

// Pumps that start just after a decision must not lift the chamber to the float before the next.
float compute_min_margin_m(const SiteConfig& config) {
  const ReachConfig& reach = config.reach;
  return config.tuning->chamber_margin_s * reach.pump_flow_m3s / reach.chamber_area_m2 - kFloatMarginM;
}

// Whatever is lent keeps arriving for as long as downstream state, gates and the water take to respond.
// Dividing the free volume by that time as well is the same as subtracting the water in transit from it.
float compute_offer_time_s(const SiteConfig& config) {
  return convert_to_seconds(kMaxDownstreamStateAge) +
         config.tuning->transit_weight * (config.reach.travel_time_s + kResponseTimeS);
}

// Pumps upstream make pulses that look like rain, so only the first actuator of a branch goes by flow.
float compute_storm_flow_m3s(const ReachConfig& reach) {
  return reach.default_offer_mlps == 0 ? kStormFlowFactor * reach.dry_flow_m3s + kFlowErrorM3s : INFINITY;
}

}  // namespace

ReachConstants::ReachConstants(const SiteConfig& site_config, Arena& arena)
    : config(site_config),
      tuning(*config.tuning),
      ratings(index_ratings(config.actuators, arena)),
      share_m3s(convert_to_m3s(config.share_mlps)),
      outlet_flow_m3s(config.reach.outlet_flow_m3s),
      chamber_area_m2(config.reach.chamber_area_m2),
      full_volume_m3(std::max(TableCursor().extrapolate(config.reach.volumes_m3, config.reach.full_depth_m),
                              kMinFullVolumeM3)),
      fill_per_m3(1 / full_volume_m3),
      joint_fill_per_m3(1 / (full_volume_m3 + config.reach.upstream_volume_m3)),
      dry_hold_depth_m(config.get_flood_reading_m() - compute_dry_margin_m(config)),
      hold_drop_s_per_m2(tuning.inflow_margin_s / compute_top_area_m2(config)),
      min_hold_depth_m(config.get_flood_reading_m() - kMaxMarginFraction * config.max_depth_m),
      max_hold_depth_m(config.get_flood_reading_m() - compute_min_margin_m(config)),
      surge_depth_m(config.get_flood_reading_m() - tuning.surge_noise_factor * config.sensor_noise_m),
      default_offer_mlps(config.reach.default_offer_mlps),
      offer_rate_per_s(1 / compute_offer_time_s(config)),
      storm_flow_m3s(compute_storm_flow_m3s(config.reach)),
      is_holder(config.role == SiteRole::kHolder),
      has_actuators(!config.actuators.empty()) {}

}  // namespace stormmesh

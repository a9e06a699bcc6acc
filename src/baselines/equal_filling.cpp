#include "baselines/equal_filling.h"

#include <algorithm>
#include <ranges>

namespace stormmesh {
namespace {

// A site that cannot spill starts to hold the water upstream at this fraction of its safety limit.
constexpr float kSurchargeFraction = 0.85F;
// Above 1, because a full reach must still be able to hold.
constexpr float kMaxTarget = 1.5F;

}  // namespace

EqualFilling::EqualFilling(const City& city, const EqualFillingTuning& tuning, TargetSchedule schedule)
    : city_(city),
      tuning_(tuning),
      schedule_(std::move(schedule)),
      commissioning_(commission_city(city)),
      sites_(city.sites.size()) {
  for (const SiteConfig& config : commissioning_.sites) {
    if (!config.actuators.empty()) {
      stations_.emplace_back(city, config, tuning_);
    }
  }
}

void EqualFilling::issue_commands(Plant& plant) {
  const int64_t time_ms = plant.get_time_ms();
  if (time_ms % kActionPeriod.count() != 0) {
    return;
  }
  const std::span<const float> depths_m = plant.get_hydraulics().get_node_depths_m();
  sum_stored_volumes(depths_m);
  pass_pressures_upstream(depths_m, time_ms);
  for (FillingStation& station : stations_) {
    const SiteIndex site = station.get_site();
    const float factor = can_spill(commissioning_.sites[site]) ? 1 : tuning_.upstream_factor;
    const float target = factor * get_downstream_pressure(site) + schedule_.get_offsets(site, time_ms).own;
    plant.record_heartbeat(site);
    station.issue_commands(plant, std::min(target, kMaxTarget));
  }
  decision_count_ += stations_.size();
}

void EqualFilling::sum_stored_volumes(std::span<const float> depths_m) {
  std::ranges::fill(sites_, SiteState{});
  for (const FillingStation& station : stations_) {
    const ReachConfig& reach = commissioning_.sites[station.get_site()].reach;
    const float depth_m = depths_m[city_.sites[station.get_site()].node];
    sites_[station.get_site()].stored_m3 =
        reach.volumes_m3.interpolate(std::min(depth_m, reach.full_depth_m));
  }
  for (const SiteIndex site : commissioning_.root_first_order | std::views::reverse) {
    const SiteIndex parent = commissioning_.topology[site].parent;
    if (parent != kNoSite) {
      sites_[parent].stored_m3 += sites_[site].stored_m3;
    }
  }
}

void EqualFilling::pass_pressures_upstream(std::span<const float> depths_m, int64_t time_ms) {
  for (const SiteIndex site : commissioning_.root_first_order) {
    const float own_pressure =
        compute_own_pressure(commissioning_.sites[site], depths_m[city_.sites[site].node]);
    sites_[site].pressure =
        std::max(get_downstream_pressure(site), own_pressure) + schedule_.get_offsets(site, time_ms).upstream;
  }
}

float EqualFilling::compute_own_pressure(const SiteConfig& config, float depth_m) const {
  const ReachConfig& reach = config.reach;
  const float depth_fraction = depth_m / reach.full_depth_m;
  if (!config.actuators.empty()) {
    return can_spill(config) ? compute_filling_degree(config, depth_m) : 0;
  }
  if (!can_spill(config)) {
    return (depth_fraction - kSurchargeFraction) / (1 - kSurchargeFraction);
  }
  const float mean_filling_degree =
      reach.branch_volume_m3 > 0 ? sites_[config.site].stored_m3 / reach.branch_volume_m3 : 0;
  return mean_filling_degree + (depth_fraction - tuning_.level_setpoint) / tuning_.level_band;
}

float EqualFilling::get_downstream_pressure(SiteIndex site) const {
  const SiteIndex parent = commissioning_.topology[site].parent;
  return parent == kNoSite ? 0 : sites_[parent].pressure;
}

}  // namespace stormmesh

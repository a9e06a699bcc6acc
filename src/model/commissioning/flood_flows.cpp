#include "model/commissioning/flood_flows.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "model/commissioning/link_ratings.h"

namespace stormmesh {
namespace {

// A gated tank that takes longer to drain cannot free its volume ahead of a peak, and has enough to buffer
// one.
constexpr double kMaxDrainTimeS = 1200;
// A street that floods at less than this, or in less than the reference rain, does so in ordinary weather.
constexpr double kMinDryFlowFactor = 6;

// What reaches one node.
struct StormLoad {
  double runoff_m3s = 0;     // In the reference rain, from catchments with no overflow on their way.
  double regulated_m3s = 0;  // The most that overflows upstream let through.
};

bool has_overflow(const SiteConfig* site) { return site != nullptr && site->role >= SiteRole::kOverflow; }

uint32_t get_source_node(const Model& model, const Link& link) {
  return is_drawn_uphill(model, link) ? link.to_node : link.from_node;
}

// By node: the most that relief pipes and weirs can bring it from outside its subtree. That water is no
// runoff of the subtree, so it proves no cloudburst.
std::vector<double> sum_crossing_flows_m3s(const City& city, const DrainageTree& tree) {
  const Model& model = city.model;
  std::vector<double> flows_m3s(model.nodes.size());
  std::vector<const Link*> route_marks(model.nodes.size());  // The last link whose source drains through it.
  for (const Link& link : model.links) {
    const uint32_t source = get_source_node(model, link);
    const uint32_t target = get_other_node(link, source);
    if (tree.get_next_node(source) == target || tree.get_next_node(target) == source) {
      continue;
    }
    for (uint32_t node = source; node != kNoIndex; node = tree.get_next_node(node)) {
      route_marks[node] = &link;
    }
    const double flow_m3s = estimate_link_capacity_m3s(model, link, source, model.nodes[source].max_depth_m);
    for (uint32_t node = target; node != kNoIndex && route_marks[node] != &link;
         node = tree.get_next_node(node)) {
      flows_m3s[node] += flow_m3s;
    }
  }
  return flows_m3s;
}

// By node: the trial's rain when it first flooded, or backed up through full pipes to a node that did. The
// heaviest rain if that never happened.
std::vector<double> find_flood_rains_mm_per_h(const City& city, const DrainageTree& tree,
                                              const TrialRun& trial) {
  const Model& model = city.model;
  const size_t early_count = trial.samples.size();
  const size_t sample_count = early_count + trial.later_samples.size();
  std::vector<double> rains_mm_per_h(model.nodes.size(), get_trial_rain_mm_per_h(sample_count));
  for (size_t index = 0; index < sample_count; ++index) {
    const std::vector<float>& depths_m =
        (index < early_count ? trial.samples[index] : trial.later_samples[index - early_count]).depths_m;
    std::vector<bool> raises_flood(model.nodes.size());
    for (const uint32_t node : tree.get_root_first_order() | std::views::reverse) {
      const double rim_m = model.nodes[node].max_depth_m + model.nodes[node].surcharge_depth_m;
      const bool is_flooding = city.discharge_classes[node] == DischargeClass::kFlood &&
                               depths_m[node] >= rim_m - kDepthToleranceM;
      const uint32_t next = tree.get_next_node(node);
      if (next == kNoIndex || !(is_flooding || raises_flood[node])) {
        continue;
      }
      rains_mm_per_h[node] = std::min(rains_mm_per_h[node], get_trial_rain_mm_per_h(index));
      const Link& outlet = model.links[tree.get_outlet_link(node)];
      const double crown_m = get_link_elevation_m(model, outlet, next) + outlet.section.full_depth_m;
      if (outlet.kind != LinkKind::kPump && model.nodes[next].invert_m + depths_m[next] > crown_m) {
        raises_flood[next] = true;
      }
    }
  }
  return rains_mm_per_h;
}

}  // namespace

std::vector<double> assign_flood_flows(const City& city, const DrainageTree& tree, const TrialRun& trial,
                                       const Capacities& capacities, std::span<const DesignLoad> loads,
                                       Commissioning& commissioning) {
  const auto find_site = [&](uint32_t node) {
    return city.site_by_node[node] == kNoSite ? nullptr : &commissioning.sites[city.site_by_node[node]];
  };
  for (SiteConfig& site : commissioning.sites) {
    site.reach.flood_flow_m3s = site.reach.regulated_flow_m3s = 0;
  }
  std::vector<double> site_rains_mm_per_h(commissioning.sites.size(), INFINITY);
  std::vector<StormLoad> storm_loads(loads.size());
  for (const uint32_t node : tree.get_root_first_order() | std::views::reverse) {
    StormLoad& load = storm_loads[node];
    load.runoff_m3s += loads[node].runoff_m3s;
    if (const uint32_t next = tree.get_next_node(node); next != kNoIndex) {
      const bool is_relieved = has_overflow(find_site(node));
      storm_loads[next].runoff_m3s += is_relieved ? 0 : load.runoff_m3s;
      storm_loads[next].regulated_m3s += is_relieved ? capacities.get_capacity_m3s(node) : load.regulated_m3s;
    }
  }
  const std::vector<double> crossing_flows_m3s = sum_crossing_flows_m3s(city, tree);
  // By node: the least rain that floods a street through its route, as far as the next overflow.
  std::vector<double> rains_mm_per_h = find_flood_rains_mm_per_h(city, tree, trial);
  const double max_rain_mm_per_h = get_trial_rain_mm_per_h(trial.samples.size() + trial.later_samples.size());
  for (const uint32_t node : tree.get_root_first_order()) {
    SiteConfig* const site = find_site(node);
    const uint32_t next = tree.get_next_node(node);
    const StormLoad& load = storm_loads[node];
    const double capacity_m3s = capacities.get_capacity_m3s(node);
    if (next == kNoIndex || has_overflow(site) || load.runoff_m3s == 0) {
      continue;
    }
    // An interceptor backs up to the overflows that feed it, and they hold their own water at their crests.
    if (2 * load.regulated_m3s > capacity_m3s) {
      continue;
    }
    double& rain_mm_per_h = rains_mm_per_h[node];
    rain_mm_per_h = std::min(rain_mm_per_h, rains_mm_per_h[next]);
    // No surcharge speeds a pump up, so only the well's volume had delayed the trial's flood.
    const bool is_well = city.model.links[tree.get_outlet_link(node)].kind == LinkKind::kPump;
    if (is_well) {
      rain_mm_per_h = std::min(rain_mm_per_h,
                               kReferenceRainMmPerH * (capacity_m3s - load.regulated_m3s) / load.runoff_m3s);
    }
    if (site == nullptr) {
      continue;
    }
    site_rains_mm_per_h[site->site] = is_well || rain_mm_per_h < max_rain_mm_per_h ? rain_mm_per_h : INFINITY;
    if (!site->takes_grants()) {
      continue;
    }
    ReachConfig& reach = site->reach;
    if (is_well ||
        reach.volumes_m3.interpolate(reach.full_depth_m) < kMaxDrainTimeS * reach.outlet_flow_m3s) {
      reach.regulated_flow_m3s = load.regulated_m3s + crossing_flows_m3s[node];
      reach.flood_flow_m3s = std::max(std::max(1.0, rain_mm_per_h / kReferenceRainMmPerH) * load.runoff_m3s,
                                      kMinDryFlowFactor * reach.dry_flow_m3s);
    }
  }
  return site_rains_mm_per_h;
}

}  // namespace stormmesh

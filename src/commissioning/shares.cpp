#include "commissioning/shares.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "commissioning/link_ratings.h"

namespace stormmesh {
namespace {

// 10 mm/h. It only weighs runoff against the inflows that a model gives as flows.
constexpr double kReferenceRainMps = 10e-3 / 3600;
constexpr double kReferenceStormS = 2 * 3600;
constexpr double kPerviousRunoffFraction = 0.05;
// The head over a pipe's crown that counts toward its capacity where no overflow sets the level.
constexpr double kAllowedSurchargeM = 0.3;

struct Load {
  double dry_m3s = 0;
  double wet_m3s = 0;
};

double find_peak_factor(const Model& model, uint32_t pattern) {
  return pattern == kNoIndex ? 1 : std::ranges::max(model.patterns[pattern].factors);
}

uint32_t find_outlet_node(const Model& model, const Subcatchment& origin) {
  const Subcatchment* catchment = &origin;
  // Bounded, because subcatchments may drain to each other in a cycle.
  for (size_t step = 0; step < model.subcatchments.size() && catchment->outlet_node == kNoIndex; ++step) {
    catchment = &model.subcatchments[catchment->outlet_subcatchment];
  }
  return catchment->outlet_node;
}

// For each node, over all that drains through it.
std::vector<Load> sum_loads(const City& city, const DrainageTree& tree, std::span<const SiteConfig> sites) {
  const Model& model = city.model;
  std::vector<Load> loads(model.nodes.size());
  for (const Subcatchment& catchment : model.subcatchments) {
    const uint32_t node = find_outlet_node(model, catchment);
    if (node == kNoIndex) {
      continue;
    }
    const double fraction = std::lerp(kPerviousRunoffFraction, 1.0, catchment.impervious_fraction);
    loads[node].wet_m3s += fraction * catchment.area_m2 * kReferenceRainMps;
  }
  for (const DryWeatherInflow& inflow : model.dry_weather_inflows) {
    const uint32_t pattern = inflow.patterns[static_cast<size_t>(PatternKind::kHourly)];
    loads[inflow.node].dry_m3s += std::max(0.0, inflow.average_m3s) * find_peak_factor(model, pattern);
  }
  for (const ExternalInflow& inflow : model.external_inflows) {
    Load& load = loads[inflow.node];
    load.dry_m3s += std::max(0.0, inflow.baseline_m3s) * find_peak_factor(model, inflow.baseline_pattern);
    if (inflow.series == kNoIndex) {
      continue;
    }
    load.wet_m3s += std::max(0.0, std::ranges::max(model.series[inflow.series].points, {}, &CurvePoint::y).y);
  }
  for (Load& load : loads) {
    load.wet_m3s += load.dry_m3s;
  }
  for (const uint32_t node : tree.get_root_first_order() | std::views::reverse) {
    // An off-line tank has no catchment on its route, and still needs a share to empty.
    const SiteIndex site = city.site_by_node[node];
    if (site != kNoSite && !sites[site].actuators.empty()) {
      const ReachConfig& reach = sites[site].reach;
      const double volume_m3 = reach.volumes_m3.interpolate(reach.full_depth_m);
      loads[node].wet_m3s = std::max(loads[node].wet_m3s, volume_m3 / kReferenceStormS);
    }
    const uint32_t next = tree.get_next_node(node);
    if (next == kNoIndex) {
      continue;
    }
    loads[next].dry_m3s += loads[node].dry_m3s;
    loads[next].wet_m3s += loads[node].wet_m3s;
  }
  return loads;
}

double estimate_node_capacity_m3s(const City& city, const DrainageTree& tree, uint32_t node) {
  const uint32_t outlet = tree.get_outlet_link(node);
  if (outlet == kNoIndex) {
    return kUnlimitedFlowM3s;
  }
  const Model& model = city.model;
  const Link& outlet_link = model.links[outlet];
  const uint16_t site = city.site_by_node[node];
  double depth_m = site == kNoSiteIndex ? model.nodes[node].max_depth_m : city.sites[site].max_depth_m;
  if (const std::optional<double> overflow_depth_m = tree.find_overflow_depth_m(node)) {
    depth_m = std::min(depth_m, *overflow_depth_m);
  } else if (outlet_link.kind == LinkKind::kConduit) {
    depth_m = std::min(depth_m, get_link_elevation_m(model, outlet_link, node) - model.nodes[node].invert_m +
                                    outlet_link.section.full_depth_m + kAllowedSurchargeM);
  }
  // Where the limit lies below the outlet's crown, the level will exceed it rather than stop the flow.
  const double crown_m = get_link_elevation_m(model, outlet_link, node) + outlet_link.section.full_depth_m;
  double capacity_m3s = estimate_link_capacity_m3s(
      model, outlet_link, node,
      std::max(depth_m, std::min(crown_m - model.nodes[node].invert_m, model.nodes[node].max_depth_m)));
  for (const uint32_t link : city.adjacency.get_outgoing_links(node)) {
    if (link == outlet || tree.is_diversion(node, link)) {
      continue;
    }
    capacity_m3s += estimate_link_capacity_m3s(model, model.links[link], node, depth_m);
  }
  return capacity_m3s;
}

double divide_share_m3s(double share_m3s, const Load& whole, const Load& part) {
  if (part.wet_m3s <= 0) {
    return 0;
  }
  if (share_m3s < whole.dry_m3s) {
    return share_m3s * part.dry_m3s / whole.dry_m3s;
  }
  return part.dry_m3s + (share_m3s - whole.dry_m3s) * part.wet_m3s / whole.wet_m3s;
}

}  // namespace

std::vector<NodeShare> compute_node_shares(const City& city, const DrainageTree& tree,
                                           std::span<const SiteConfig> sites) {
  const std::vector<Load> loads = sum_loads(city, tree, sites);
  std::vector<NodeShare> shares(loads.size());
  for (const uint32_t node : tree.get_root_first_order()) {
    const uint32_t next = tree.get_next_node(node);
    NodeShare& share = shares[node];
    share.dry_flow_m3s = loads[node].dry_m3s;
    share.capacity_m3s = estimate_node_capacity_m3s(city, tree, node);
    share.share_m3s = share.capacity_m3s;
    if (next != kNoIndex && tree.get_next_node(next) != kNoIndex) {
      share.share_m3s =
          std::min(share.share_m3s, divide_share_m3s(shares[next].share_m3s, loads[next], loads[node]));
    }
  }
  return shares;
}

}  // namespace stormmesh

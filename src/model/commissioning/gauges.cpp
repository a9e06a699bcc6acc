#include "model/commissioning/gauges.h"

#include <algorithm>

namespace stormmesh {
namespace {

// Stands for the limit of an outfall, which has none.
constexpr double kUnreachableDepthM = 1e5;
// The neighbours take a flow for dry weather up to this multiple of its peak, plus this error.
constexpr double kDryFlowFactor = 2;
constexpr double kFlowErrorM3s = 0.005;
constexpr double kMaxRetainedDepthM = 0.1;

// The depth that stays at `node` with no inflow, behind a rising main, a sill or a pump that has not started.
double compute_retained_depth_m(const City& city, const DrainageTree& tree, uint32_t node) {
  const Model& model = city.model;
  double level_m = model.nodes[node].invert_m;
  for (uint32_t current = node; tree.get_outlet_link(current) != kNoIndex;) {
    const Link& link = model.links[tree.get_outlet_link(current)];
    const uint32_t next = tree.get_next_node(current);
    level_m = std::max({level_m, get_link_elevation_m(model, link, current) + link.pump.startup_depth_m,
                        get_link_elevation_m(model, link, next)});
    if (link.kind == LinkKind::kPump || city.site_by_node[next] != kNoSite) {
      break;
    }
    current = next;
  }
  return level_m - model.nodes[node].invert_m;
}

bool drains_in_dry_weather(const City& city, const DrainageTree& tree, const TrialRun& trial, uint32_t node) {
  const uint32_t link = tree.get_outlet_link(node);
  if (link == kNoIndex || !tree.is_treated(node) ||
      compute_retained_depth_m(city, tree, node) > kMaxRetainedDepthM) {
    return false;
  }
  const auto get_flow_m3s = [&](const TrialSample& sample) {
    return orient_flow(city.model.links[link], node, sample.flows_m3s[link]);
  };
  const double dry_limit_m3s = kDryFlowFactor * get_flow_m3s(trial.samples.front()) + kFlowErrorM3s;
  return city.model.nodes[node].kind != NodeKind::kStorage ||
         std::ranges::any_of(trial.samples,
                             [&](const auto& each) { return get_flow_m3s(each) > dry_limit_m3s; });
}

// The first site downstream of `node`, or kNoSite.
SiteIndex find_next_site(const City& city, const DrainageTree& tree, uint32_t node) {
  while (tree.get_outlet_link(node) != kNoIndex) {
    node = tree.get_next_node(node);
    if (city.site_by_node[node] != kNoSite) {
      return city.site_by_node[node];
    }
  }
  return kNoSite;
}

// Backwater at `node` comes from the next site downstream, which `site` can ask only if it is its parent.
bool is_backwater_observed(const City& city, const DrainageTree& tree, const Site& site, uint32_t node) {
  const SiteIndex source = node != site.node && city.site_by_node[node] != kNoSite
                               ? city.site_by_node[node]
                               : find_next_site(city, tree, node);
  return source == find_next_site(city, tree, site.node);
}

}  // namespace

std::optional<float> find_low_depth_m(const City& city, const TrialRun& trial, uint32_t node) {
  const bool is_wet_well = std::ranges::any_of(city.adjacency.get_outgoing_links(node), [&](uint32_t link) {
    return city.model.links[link].pump.startup_depth_m > 0;
  });
  if (is_wet_well || city.model.nodes[node].kind == NodeKind::kOutfall) {
    return std::nullopt;
  }
  return trial.low_depths_m[node];
}

std::optional<float> find_discharge_rim_depth_m(const City& city, const Link& link) {
  const Node& node = city.model.nodes[link.to_node];
  if (link.kind != LinkKind::kPump || node.kind == NodeKind::kOutfall) {
    return std::nullopt;
  }
  return node.max_depth_m + node.surcharge_depth_m;
}

void describe_outlet_gauge(const City& city, const DrainageTree& tree, const TrialRun& trial,
                           const Site& site, ReachConfig& reach) {
  const uint32_t node = site.actuators.empty() ? site.node : city.model.links[site.actuators[0].link].to_node;
  const float noise_m = kReadingNoiseFactor * city.scenario.sensors.noise_m;
  reach.dry_outlet_depth_m = trial.dry_depths_m[node] + noise_m;
  reach.max_outlet_depth_m = std::min<double>(city.depth_limits_m[node], kUnreachableDepthM);
  reach.can_detect_drift =
      drains_in_dry_weather(city, tree, trial, node) && is_backwater_observed(city, tree, site, node);
}

}  // namespace stormmesh

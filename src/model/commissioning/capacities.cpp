#include "model/commissioning/capacities.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "model/commissioning/link_ratings.h"

namespace stormmesh {
namespace {

// The head over a pipe's crown that counts toward its capacity where no overflow sets the level.
constexpr double kAllowedSurchargeM = 0.3;
// Holding water before a bottleneck passes this much of its capacity would only idle it. The depth at
// which it does is kept within a range that leaves pressure a span to act over.
constexpr double kSaturatedFlowFraction = 0.95;
constexpr double kMinSaturationFraction = 0.3;
constexpr double kMaxSaturationFraction = 0.8;
// A link that is drawn toward a node is an outlet only if it carries this part of the main outlet's flow.
// Less is backwater that fills it.
constexpr double kMinReverseFlowFraction = 0.05;

}  // namespace

Capacities::Capacities(const City& city, const DrainageTree& tree, const TrialRun& trial)
    : city_(city), tree_(tree), trial_(trial), capacities_m3s_(city.model.nodes.size(), kUnlimitedFlowM3s) {
  std::vector<bool> passes_overflow(capacities_m3s_.size());
  for (const uint32_t node : tree.get_root_first_order()) {
    if (const uint32_t next = tree.get_next_node(node); next != kNoIndex) {
      const bool is_overflow = tree.find_overflow_depth_m(node).has_value();
      passes_overflow[node] = is_overflow || passes_overflow[next];
      capacities_m3s_[node] = measure_capacity_m3s(node, is_overflow && !passes_overflow[next]);
    }
  }
  add_bypassed_flows();
}

bool Capacities::is_outlet(uint32_t node, uint32_t link_index) const {
  const Link& link = city_.model.links[link_index];
  const double flow_m3s = orient_flow(link, node, trial_.usual_flows_m3s[link_index]);
  const uint32_t other = get_other_node(link, node);
  const uint32_t main_link = tree_.get_outlet_link(node);
  const double min_flow_m3s = link.from_node == node || main_link == kNoIndex
                                  ? 0
                                  : kMinReverseFlowFraction * std::fabs(trial_.usual_flows_m3s[main_link]);
  // A side branch that ends in a tank or returns to the node adds no lasting capacity.
  const auto returns_to_node = [&] {
    uint32_t next = other;
    while (next != node && next != kNoIndex) {
      next = tree_.get_next_node(next);
    }
    return next == node;
  };
  return link_index == main_link ||
         (!tree_.is_diversion(node, link_index) &&
          (flow_m3s > min_flow_m3s || (flow_m3s == 0 && link.from_node == node)) && !returns_to_node());
}

// A gate or weir has no free outlet: the pipe below it passes only what the level at `node` drives.
double Capacities::estimate_tailwater_capacity_m3s(const Link& link, uint32_t node, double depth_m) const {
  const Model& model = city_.model;
  const uint32_t next = get_other_node(link, node);
  const uint32_t pipe = tree_.get_outlet_link(next);
  if (link.kind == LinkKind::kConduit || link.kind == LinkKind::kPump || pipe == kNoIndex ||
      model.links[pipe].kind != LinkKind::kConduit) {
    return INFINITY;
  }
  return estimate_link_capacity_m3s(model, model.links[pipe], next,
                                    model.nodes[node].invert_m + depth_m - model.nodes[next].invert_m);
}

double Capacities::estimate_outflow_m3s(uint32_t node, double depth_m) const {
  double flow_m3s = 0;
  for (const uint32_t index : city_.adjacency.get_links(node)) {
    const Link& link = city_.model.links[index];
    if (is_outlet(node, index) && 2 * depth_m >= link.pump.startup_depth_m + link.pump.shutoff_depth_m) {
      flow_m3s += std::min(estimate_link_capacity_m3s(city_.model, link, node, depth_m),
                           estimate_tailwater_capacity_m3s(link, node, depth_m));
    }
  }
  return flow_m3s;
}

double Capacities::get_outflow_m3s(uint32_t node, const TrialSample& sample) const {
  double flow_m3s = 0;
  for (const uint32_t link : city_.adjacency.get_links(node)) {
    flow_m3s +=
        is_outlet(node, link) ? orient_flow(city_.model.links[link], node, sample.flows_m3s[link]) : 0;
  }
  return flow_m3s;
}

// The highest outflow of the trial until `node` first reached `depth_m`, or infinity if it never did.
double Capacities::interpolate_observed_flow_m3s(uint32_t node, double depth_m) const {
  double highest_m = 0;
  double highest_m3s = 0;
  for (const TrialSample& sample : trial_.samples) {
    const double flow_m3s = std::max(highest_m3s, get_outflow_m3s(node, sample));
    if (sample.depths_m[node] > depth_m) {
      return std::lerp(highest_m3s, flow_m3s, (depth_m - highest_m) / (sample.depths_m[node] - highest_m));
    }
    highest_m = std::max<double>(highest_m, sample.depths_m[node]);
    highest_m3s = flow_m3s;
  }
  return INFINITY;
}

// The trial proves a capacity, but backwater from further down may have hidden a larger one. Only at the last
// overflow before the outfall is there nothing that control could relieve.
double Capacities::measure_capacity_m3s(uint32_t node, bool is_last_overflow) const {
  const Node& origin = city_.model.nodes[node];
  const Link& outlet = city_.model.links[tree_.get_outlet_link(node)];
  const std::optional<double> crest_m = tree_.find_overflow_depth_m(node);
  const double limit_m = std::min(city_.depth_limits_m[node], crest_m.value_or(INFINITY));
  const size_t onset =
      trial_.find_onset(node, crest_m.value_or(origin.max_depth_m + origin.surcharge_depth_m));
  double observed_m3s = 0;
  for (const TrialSample& sample : trial_.get_samples_until(onset + 1)) {
    observed_m3s = std::max(observed_m3s, get_outflow_m3s(node, sample));
  }
  if (is_last_overflow && outlet.kind == LinkKind::kConduit &&
      trial_.samples[onset].depths_m[node] >= *crest_m) {
    return observed_m3s;
  }
  const double crown_m =
      get_link_elevation_m(city_.model, outlet, node) - origin.invert_m + outlet.section.full_depth_m;
  const bool is_plain_pipe = outlet.kind == LinkKind::kConduit && !crest_m;
  // Where the limit lies below the outlet's crown, the level will exceed it rather than stop the flow.
  const double depth_m = is_plain_pipe ? std::clamp(limit_m, crown_m, crown_m + kAllowedSurchargeM) : limit_m;
  return std::max(observed_m3s, estimate_outflow_m3s(node, depth_m));
}

// The tree sends all of a node's water along one route, so the capacities on that route must stand for the
// parallel ones as well.
void Capacities::add_bypassed_flows() {
  std::vector<double> bypassed_m3s(capacities_m3s_.size());
  for (const uint32_t node : tree_.get_root_first_order() | std::views::reverse) {
    double outflow_m3s = 0;
    double side_outflow_m3s = 0;
    for (const uint32_t index : city_.adjacency.get_links(node)) {
      const Link& link = city_.model.links[index];
      const double flow_m3s = orient_flow(link, node, trial_.usual_flows_m3s[index]);
      const bool is_on_route =
          tree_.get_outlet_link(link.from_node) == index || tree_.get_outlet_link(link.to_node) == index;
      if (is_outlet(node, index)) {
        outflow_m3s += flow_m3s;
        side_outflow_m3s += is_on_route ? 0 : flow_m3s;
      } else if (!is_on_route && flow_m3s < 0) {
        bypassed_m3s[node] += flow_m3s;
      }
    }
    if (outflow_m3s > 0 && bypassed_m3s[node] > 0) {
      capacities_m3s_[node] *= 1 + bypassed_m3s[node] / outflow_m3s;
    }
    if (const uint32_t next = tree_.get_next_node(node); next != kNoIndex) {
      bypassed_m3s[next] += bypassed_m3s[node] + side_outflow_m3s;
    }
  }
}

double Capacities::compute_grantable_flow_m3s(uint32_t node, double limit_elevation_m) const {
  constexpr double kToleranceFactor = 1.15;
  const double capacity_m3s = capacities_m3s_[node];
  const Node& origin = city_.model.nodes[node];
  const double limit_m =
      std::min(limit_elevation_m - origin.invert_m, origin.max_depth_m + origin.surcharge_depth_m);
  return std::clamp(estimate_outflow_m3s(node, limit_m) / kToleranceFactor, capacity_m3s / kToleranceFactor,
                    capacity_m3s);
}

void Capacities::tabulate_outflows(uint32_t node, ReachConfig& reach) const {
  const double capacity_m3s = reach.outlet_flow_m3s;
  const double factor =
      std::max(1.0, capacity_m3s / std::max(1e-6, estimate_outflow_m3s(node, reach.full_depth_m)));
  reach.outflows_m3s = tabulate_function(0, reach.full_depth_m, [&](double depth_m) {
    return std::min({capacity_m3s, factor * estimate_outflow_m3s(node, depth_m),
                     interpolate_observed_flow_m3s(node, depth_m)});
  });
}

void Capacities::describe_outlet(uint32_t node, ReachConfig& reach) const {
  double capacity_m3s = capacities_m3s_[node];
  for (uint32_t next = tree_.get_next_node(node);
       next != kNoIndex && city_.site_by_node[next] == kNoSiteIndex; next = tree_.get_next_node(next)) {
    capacity_m3s = std::min(capacity_m3s, capacities_m3s_[next]);
  }
  reach.outlet_flow_m3s = capacity_m3s;
  if (reach.volumes_m3.values.back() == 0) {
    return;
  }
  tabulate_outflows(node, reach);

  double fraction = kMinSaturationFraction;
  const double saturated_m3s = kSaturatedFlowFraction * capacity_m3s;
  while (fraction < 1 && reach.outflows_m3s.interpolate(fraction * reach.full_depth_m) < saturated_m3s) {
    fraction += 0.01;
  }
  for (size_t index = 1;
       index < trial_.samples.size() && get_outflow_m3s(node, trial_.samples[index]) < saturated_m3s;
       ++index) {
    fraction = std::max<double>(fraction, trial_.samples[index].depths_m[node] / reach.full_depth_m);
  }
  reach.saturation_fraction = std::min(fraction, kMaxSaturationFraction);
}

}  // namespace stormmesh

#include "model/commissioning/level_limits.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <ranges>

#include "model/city/cross_section.h"
#include "model/commissioning/link_ratings.h"
#include "model/commissioning/reaches.h"

namespace stormmesh {
namespace {

constexpr double kFreeboardM = 0.3;
// What friction leaves of the surge of a rigid water column (journal/commissioning-by-trial.md).
constexpr double kSurgeDampingFactor = 0.8;
constexpr double kPartFullFraction = 0.7;
// P4 accepts no full depth under half of the limit.
constexpr double kMinHeldFraction = 0.55;
constexpr double kTwiceGravityMps2 = 19.62;

// The largest pump of each station that discharges into `node`. Stations can start at the same time.
double sum_starting_flows_m3s(const City& city, uint32_t node) {
  std::map<uint32_t, double> flows_by_well_m3s;
  for (const uint32_t link : city.adjacency.get_incoming_links(node)) {
    if (const Link& pump = city.model.links[link];
        pump.kind == LinkKind::kPump && pump.pump.kind != PumpKind::kIdeal) {
      double& flow_m3s = flows_by_well_m3s[pump.from_node];
      flow_m3s = std::max(flow_m3s, estimate_link_capacity_m3s(city.model, pump, pump.from_node,
                                                               city.depth_limits_m[pump.from_node]));
    }
  }
  double sum_m3s = 0;
  for (const auto& [well, flow_m3s] : flows_by_well_m3s) {
    sum_m3s += flow_m3s;
  }
  return sum_m3s;
}

bool is_pipe(const Model& model, uint32_t link) {
  return link != kNoIndex && model.links[link].kind == LinkKind::kConduit &&
         model.links[link].section.shape != SectionShape::kDummy;
}

// Of the pipe below `node`, and of an inverted siphon that follows it, which is always full.
double compute_inertia_s2_per_m2(const Model& model, const DrainageTree& tree, uint32_t node) {
  double inertia_s2_per_m2 = 0;
  do {
    const Link& pipe = model.links[tree.get_outlet_link(node)];
    inertia_s2_per_m2 += 2 * pipe.conduit.length_m /
                         (kTwiceGravityMps2 * SectionGeometry(pipe.section, model).get_full_area_m2() *
                          pipe.section.barrel_count);
    node = tree.get_next_node(node);
  } while (is_pipe(model, tree.get_outlet_link(node)) &&
           find_drain_level_m(model, tree, node) >
               model.nodes[node].invert_m + model.links[tree.get_outlet_link(node)].section.full_depth_m);
  return inertia_s2_per_m2;
}

// A pump that starts against a full pipe must accelerate all of its water, and the manhole at `index` rises
// as a surge tank does. Returns the depth that leaves height for that, or else that keeps the pipe part full.
double compute_surge_limit_m(const City& city, const DrainageTree& tree, uint32_t index) {
  const Model& model = city.model;
  const Node& node = model.nodes[index];
  const double flow_m3s = sum_starting_flows_m3s(city, index);
  const uint32_t outlet = tree.get_outlet_link(index);
  if (flow_m3s == 0 || node.kind == NodeKind::kStorage || !is_pipe(model, outlet)) {
    return INFINITY;
  }
  const Link& pipe = model.links[outlet];
  const SectionGeometry geometry(pipe.section, model);
  const double inertia_s2_per_m2 = compute_inertia_s2_per_m2(model, tree, index);
  const double surge_m =
      kSurgeDampingFactor * flow_m3s * std::sqrt(inertia_s2_per_m2 / model.options.min_surface_area_m2);
  const double crown_m = get_link_elevation_m(model, pipe, index) - node.invert_m +
                         kPartFullFraction * geometry.get_full_depth_m();
  return geometry.is_closed() ? std::max(crown_m, node.max_depth_m + node.surcharge_depth_m - surge_m)
                              : INFINITY;
}

LevelLimit get_own_limit(const City& city, const DrainageTree& tree, const TrialRun& trial, uint32_t index) {
  const Node& node = city.model.nodes[index];
  const std::optional<double> crest_m = tree.find_overflow_depth_m(index);
  const bool can_flood = city.discharge_classes[index] == DischargeClass::kFlood;
  const double flood_m = std::min<double>(
      city.node_limits_m[index], can_flood ? std::min(node.max_depth_m + node.surcharge_depth_m - kFreeboardM,
                                                      compute_surge_limit_m(city, tree, index))
                                           : INFINITY);
  const double depth_m = std::min(flood_m, crest_m.value_or(INFINITY));
  return {node.invert_m + depth_m, index, trial.find_onset(index, depth_m), depth_m < flood_m};
}

// With the link full. That of a weir or an outlet is left to the freeboard.
double compute_head_loss_m(const Model& model, const Link& link, double flow_m3s) {
  const bool is_conduit = link.kind == LinkKind::kConduit;
  if (link.section.shape == SectionShape::kDummy || (!is_conduit && link.kind != LinkKind::kOrifice)) {
    return 0;
  }
  const SectionGeometry geometry(link.section, model);
  const double velocity_mps = flow_m3s / (geometry.get_full_area_m2() * link.section.barrel_count);
  const double velocity_head_m = velocity_mps * velocity_mps / kTwiceGravityMps2;
  if (!is_conduit) {
    return velocity_head_m / std::max(1e-6, std::pow(link.orifice.discharge_coefficient, 2));
  }
  const Conduit& conduit = link.conduit;
  const double gradient = std::pow(conduit.roughness * velocity_mps, 2) /
                          std::pow(geometry.get_full_hydraulic_radius_m(), 4.0 / 3);
  return gradient * conduit.length_m +
         velocity_head_m * (conduit.entry_loss + conduit.exit_loss + conduit.average_loss);
}

}  // namespace

std::vector<LevelLimit> compute_level_limits(const City& city, const DrainageTree& tree,
                                             const TrialRun& trial) {
  const Model& model = city.model;
  std::vector<LevelLimit> limits;
  limits.reserve(model.nodes.size());
  for (uint32_t node = 0; node < model.nodes.size(); ++node) {
    limits.push_back(get_own_limit(city, tree, trial, node));
  }
  for (const uint32_t node : tree.get_root_first_order() | std::views::reverse) {
    const uint32_t next = tree.get_next_node(node);
    const uint32_t link_index = tree.get_outlet_link(node);
    if (next == kNoIndex || model.links[link_index].kind == LinkKind::kPump) {
      continue;
    }
    const Link& link = model.links[link_index];
    LevelLimit limit = limits[node];
    const TrialSample& sample = trial.samples[limit.sample_index];
    const double flow_m3s = std::max(0.0, orient_flow(link, node, sample.flows_m3s[link_index]));
    // The level that the next node had by itself adds no backwater.
    const double own_level_m = model.nodes[next].invert_m + sample.depths_m[next];
    limit.elevation_m = std::clamp(
        own_level_m, limit.elevation_m - compute_head_loss_m(model, link, flow_m3s), limit.elevation_m);
    if (limit.elevation_m < limits[next].elevation_m) {
      limits[next] = limit;
    }
  }
  return limits;
}

double compute_free_surface_limit_m(const City& city, const Site& site) {
  const Model& model = city.model;
  const Node& node = model.nodes[site.node];
  const auto is_gate = [&](const DrivenLink& driven) {
    return model.links[driven.link].kind != LinkKind::kPump;
  };
  if (node.kind == NodeKind::kStorage || std::ranges::none_of(site.actuators, is_gate)) {
    return INFINITY;
  }
  double depth_m = kMinHeldFraction * site.max_depth_m;
  for (const uint32_t index : city.adjacency.get_links(site.node)) {
    if (const Link& link = model.links[index]; link.kind == LinkKind::kConduit) {
      depth_m = std::max(
          depth_m, get_link_elevation_m(model, link, site.node) - node.invert_m + link.section.full_depth_m);
    }
  }
  return depth_m;
}

bool fills_pumped_tank(const City& city, const DrainageTree& tree, uint32_t node, uint32_t link_index) {
  const Model& model = city.model;
  const Link& link = model.links[link_index];
  const uint32_t tank_outlet = tree.get_outlet_link(link.to_node);
  return link.kind == LinkKind::kWeir && link_index != tree.get_outlet_link(node) &&
         !tree.is_diversion(node, link_index) && model.nodes[link.to_node].kind == NodeKind::kStorage &&
         tank_outlet != kNoIndex && model.links[tank_outlet].kind == LinkKind::kPump;
}

double compute_recirculation_limit_m(const City& city, const DrainageTree& tree, const Site& site) {
  const Model& model = city.model;
  double crest_m = INFINITY;
  for (const uint32_t index : city.adjacency.get_outgoing_links(site.node)) {
    const Link& link = model.links[index];
    bool is_pumped = false;
    uint32_t node = link.to_node;
    for (; node != site.node && tree.get_next_node(node) != kNoIndex; node = tree.get_next_node(node)) {
      is_pumped |= model.links[tree.get_outlet_link(node)].kind == LinkKind::kPump;
    }
    if (((node == site.node && is_pumped) || fills_pumped_tank(city, tree, site.node, index)) &&
        !site.actuators.empty() && city.driver_by_link[index] == kNoSiteIndex) {
      crest_m =
          std::min(crest_m, get_link_elevation_m(model, link, site.node) - model.nodes[site.node].invert_m);
    }
  }
  return std::max(crest_m,
                  kMinHeldFraction *
                      std::min(site.max_depth_m, tree.find_overflow_depth_m(site.node).value_or(INFINITY)));
}

double compute_pump_start_limit_m(const SiteConfig& site) {
  if (site.role != SiteRole::kHolder || !site.takes_grants() ||
      site.actuators[0].limits.kind != ActuatorKind::kGate) {
    return INFINITY;
  }
  const ReachConfig& reach = site.reach;
  const double rise_m = reach.pump_flow_m3s * convert_to_seconds(kActionPeriod) / reach.chamber_area_m2;
  return std::max(site.max_depth_m + kFloatMarginM - rise_m,
                  reach.dry_depth_m + kMinHeldFraction * (site.max_depth_m - reach.dry_depth_m));
}

}  // namespace stormmesh

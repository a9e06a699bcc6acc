#include "commissioning/level_limits.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "city/cross_section.h"

namespace stormmesh {
namespace {

constexpr double kFreeboardM = 0.3;
constexpr double kTwiceGravityMps2 = 19.62;

LevelLimit get_own_limit(const City& city, const DrainageTree& tree, const TrialRun& trial, uint32_t index) {
  const Node& node = city.model.nodes[index];
  const std::optional<double> crest_m = tree.find_overflow_depth_m(index);
  const bool can_flood = city.discharge_classes[index] == DischargeClass::kFlood;
  const double flood_m =
      std::min<double>(city.node_limits_m[index],
                       can_flood ? node.max_depth_m + node.surcharge_depth_m - kFreeboardM : INFINITY);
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

}  // namespace stormmesh

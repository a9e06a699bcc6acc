#include "model/commissioning/overflow_crest.h"

#include <algorithm>
#include <cmath>

#include "model/city/cross_section.h"
#include "model/commissioning/link_ratings.h"

namespace stormmesh {
namespace {

// Of the front of a shallow flow in a dry pipe.
constexpr double kMinVelocityMps = 0.1;
// Over a crest of 1 m, at the head from which a site expects its meter to count.
constexpr double kMinFlowM3s = 0.02;
constexpr double kMaxTravelTimeS = 86'400;
// For errors of the gauge and of the model's crest. The margin is at most half the crest's depth.
constexpr double kNoSpillMarginM = 0.5;

double find_highest_stage_m(const Model& model, const Node& node) {
  const Outfall& outfall = node.outfall;
  double stage_m = outfall.kind == OutfallKind::kFixed ? outfall.fixed_stage_m : node.invert_m;
  if (outfall.stage_table != kNoIndex) {
    const auto& tables = outfall.kind == OutfallKind::kTidal ? model.curves : model.series;
    for (const CurvePoint& point : tables[outfall.stage_table].points) {
      stage_m = std::max(stage_m, point.y);
    }
  }
  return stage_m;
}

bool can_stop_flow(const City& city, uint32_t link) {
  return city.model.links[link].kind == LinkKind::kPump || city.driver_by_link[link] != kNoSiteIndex ||
         has_control_rule(city.model, link);
}

// Whether `node`, on a route to an outfall, can receive water other than through that route.
bool has_other_source(const City& city, uint32_t node) {
  const Model& model = city.model;
  const auto enters_node = [&](const auto& inflow) { return inflow.node == node; };
  return city.adjacency.get_links(node).size() > (model.nodes[node].kind == NodeKind::kOutfall ? 1 : 2) ||
         std::ranges::any_of(model.external_inflows, enters_node) ||
         std::ranges::any_of(model.dry_weather_inflows, enters_node) ||
         std::ranges::any_of(model.rdii_inflows, enters_node) ||
         std::ranges::any_of(model.inlets, enters_node) || std::ranges::any_of(model.aquifers, enters_node) ||
         std::ranges::count(model.subcatchments, node, &Subcatchment::outlet_node) > 0 ||
         std::ranges::count(model.lid_units, node, &LidUnit::drain_node) > 0;
}

}  // namespace

std::optional<OverflowCrest> find_overflow_crest(const City& city, const DrainageTree& tree,
                                                 const Site& site) {
  const Model& model = city.model;
  const std::optional<Overflow> overflow = tree.find_overflow(site.node);
  if (!overflow) {
    return std::nullopt;
  }
  const auto totaliser = std::ranges::find(site.totaliser_nodes, overflow->outfall);
  if (totaliser == site.totaliser_nodes.end()) {
    return std::nullopt;
  }
  const auto totaliser_index = static_cast<uint16_t>(totaliser - site.totaliser_nodes.begin());
  if (overflow->first_link == kNoIndex) {
    return OverflowCrest{totaliser_index, static_cast<float>(overflow->depth_m)};  // The node's own rim.
  }
  if (model.nodes[overflow->outfall].kind != NodeKind::kOutfall) {
    return std::nullopt;
  }
  double length_m = 0;
  double volume_m3 = 0;
  bool is_only_source = true;
  const double invert_m = model.nodes[site.node].invert_m;
  // The true crest lies between these two depths.
  double min_crest_m = 0;
  double max_crest_m = overflow->depth_m;
  for (uint32_t node = site.node, link = overflow->first_link; link != kNoIndex;
       link = tree.get_outlet_link(node)) {
    const Link& passage = model.links[link];
    // A dummy conduit passes its inflow whatever its offsets.
    if (passage.kind != LinkKind::kConduit || passage.section.shape != SectionShape::kDummy) {
      min_crest_m = std::max(min_crest_m, get_link_elevation_m(model, passage, node) - invert_m);
    }
    node = get_other_node(passage, node);
    max_crest_m = std::max(max_crest_m, get_link_elevation_m(model, passage, node) - invert_m);
    if (can_stop_flow(city, link) || model.nodes[node].kind == NodeKind::kStorage) {
      return std::nullopt;
    }
    is_only_source = is_only_source && !has_other_source(city, node);
    if (const Link& pipe = model.links[link]; pipe.kind == LinkKind::kConduit) {
      length_m += pipe.conduit.length_m;
      volume_m3 += pipe.conduit.length_m * SectionGeometry(pipe.section, model).get_full_area_m2() *
                   pipe.section.barrel_count;
    }
  }
  const double tide_depth_m = find_highest_stage_m(model, model.nodes[overflow->outfall]) - invert_m;
  // Behind a flap gate, the pipes must first fill to the river's level.
  const Node& outfall = model.nodes[overflow->outfall];
  const bool is_submerged = find_highest_stage_m(model, outfall) > outfall.invert_m;
  const double travel_time_s = length_m / kMinVelocityMps + (is_submerged ? volume_m3 / kMinFlowM3s : 0);
  // Submerged pipes also discharge as the river falls.
  const double no_spill_depth_m =
      is_only_source && !is_submerged ? min_crest_m - std::min(kNoSpillMarginM, min_crest_m / 2) : 0;
  const double depth_m = std::max(max_crest_m, tide_depth_m);
  return OverflowCrest{totaliser_index,
                       static_cast<float>(depth_m),
                       ShortDuration(1000 * std::lround(std::min(travel_time_s, kMaxTravelTimeS))),
                       static_cast<float>(no_spill_depth_m),
                       static_cast<float>(std::max(0.0, depth_m - min_crest_m)),
                       !is_only_source};
}

}  // namespace stormmesh

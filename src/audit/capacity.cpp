#include "audit/capacity.h"

#include <algorithm>
#include <cmath>

#include "city/cross_section.h"
#include "protocol/units.h"

namespace stormmesh::audit {
namespace {

constexpr double kGravityMps2 = 9.81;
// For ideal pumps and dummy conduits, which pass whatever arrives.
constexpr double kUnlimitedFlowM3s = 1000;

double get_max_ordinate(const Curve& curve) { return std::ranges::max(curve.points, {}, &CurvePoint::y).y; }

double compute_conduit_capacity_m3s(const Model& model, const Link& link, double head_m) {
  if (link.section.shape == SectionShape::kDummy) {
    return kUnlimitedFlowM3s;
  }
  const SectionGeometry geometry(link.section, model);
  const double slope = std::fabs(get_conduit_slope(model, link)) +
                       std::max(0.0, head_m - geometry.get_full_depth_m() / 2) / link.conduit.length_m;
  const double barrel_m3s = geometry.get_full_area_m2() * std::sqrt(slope) / link.conduit.roughness *
                            std::pow(geometry.get_full_hydraulic_radius_m(), 2.0 / 3.0);
  const double limit_m3s = link.conduit.max_flow_m3s > 0 ? link.conduit.max_flow_m3s : barrel_m3s;
  return link.section.barrel_count * std::min(barrel_m3s, limit_m3s);
}

// Sums the volume upstream of an owner as far as the next owners.
class ReachMeter {
 public:
  ReachMeter(const City& city, std::span<const uint32_t> owner_nodes)
      : city_(city), is_owner_(city.model.nodes.size()), visitor_(city.model.nodes.size(), kNoIndex) {
    for (const uint32_t node : owner_nodes) {
      is_owner_[node] = true;
    }
  }

  double measure_volume_m3(uint32_t owner_node) {
    double volume_m3 = 0;
    for (std::vector<uint32_t> pending{owner_node}; !pending.empty();) {
      const uint32_t node = pending.back();
      pending.pop_back();
      volume_m3 += measure_node_m3(city_.model.nodes[node]);
      for (const uint32_t link_index : city_.adjacency.get_incoming_links(node)) {
        const Link& link = city_.model.links[link_index];
        volume_m3 += measure_link_m3(link);
        if (!is_owner_[link.from_node] && visitor_[link.from_node] != owner_node) {
          visitor_[link.from_node] = owner_node;
          pending.push_back(link.from_node);
        }
      }
    }
    return volume_m3;
  }

 private:
  double measure_node_m3(const Node& node) const {
    return node.kind == NodeKind::kStorage ? get_storage_volume_m3(city_.model, node, node.max_depth_m)
                                           : city_.model.options.min_surface_area_m2 * node.max_depth_m;
  }

  double measure_link_m3(const Link& link) const {
    if (link.kind != LinkKind::kConduit) {
      return 0;
    }
    return SectionGeometry(link.section, city_.model).get_full_area_m2() * link.section.barrel_count *
           link.conduit.length_m;
  }

  const City& city_;
  std::vector<bool> is_owner_;
  std::vector<uint32_t> visitor_;
};

}  // namespace

double compute_link_capacity_m3s(const Model& model, const Link& link) {
  const Node& node = model.nodes[link.from_node];
  const double head_m = std::max(0.0, node.max_depth_m + node.surcharge_depth_m - link.from_offset_m);
  switch (link.kind) {
    case LinkKind::kConduit:
      return compute_conduit_capacity_m3s(model, link, head_m);
    case LinkKind::kPump:
      return link.pump.curve == kNoIndex ? kUnlimitedFlowM3s
                                         : get_max_ordinate(model.curves[link.pump.curve]);
    case LinkKind::kOrifice:
      return link.orifice.discharge_coefficient * SectionGeometry(link.section, model).get_full_area_m2() *
             std::sqrt(2 * kGravityMps2 * head_m);
    case LinkKind::kWeir:
      return link.weir.discharge_coefficient * link.section.max_width_m * std::pow(head_m, 1.5);
    case LinkKind::kOutlet:
      return link.outlet.curve == kNoIndex ? link.outlet.coefficient * std::pow(head_m, link.outlet.exponent)
                                           : get_max_ordinate(model.curves[link.outlet.curve]);
  }
  return 0;
}

std::vector<double> compute_offer_capacities_m3s(const City& city, std::span<const uint32_t> owner_nodes) {
  const Model& model = city.model;
  const double lease_s = std::chrono::duration<double>(kMaxDownstreamStateAge).count();
  ReachMeter meter(city, owner_nodes);
  std::vector<double> capacities_m3s(model.nodes.size());
  for (const uint32_t node : owner_nodes) {
    double outlet_m3s = 0;
    double inlet_m3s = 0;
    for (const uint32_t link_index : city.adjacency.get_links(node)) {
      const Link& link = model.links[link_index];
      if (link.to_node == node) {
        inlet_m3s += compute_link_capacity_m3s(model, link);
      } else if (city.discharge_classes[link.to_node] != DischargeClass::kRiver) {
        outlet_m3s += compute_link_capacity_m3s(model, link);
      }
    }
    capacities_m3s[node] = std::max(outlet_m3s + meter.measure_volume_m3(node) / lease_s, inlet_m3s);
  }
  return capacities_m3s;
}

}  // namespace stormmesh::audit

#include "model/plant/native/structures.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "model/plant/native/weir_law.h"

namespace stormmesh::native {
namespace {

constexpr float kMinHeadM = 1e-5F;

// The depth at which the wet well of a type 1 pump holds `volume_m3`. SWMM spreads the curve's last volume
// evenly over the depth of a node that has no storage of its own.
double convert_volume_to_depth_m(const Model& model, const Node& node, const Curve& curve, double volume_m3) {
  if (node.kind != NodeKind::kStorage) {
    return node.max_depth_m * volume_m3 / std::max(curve.points.back().x, 1e-9);
  }
  return bisect(node.max_depth_m + node.surcharge_depth_m + 1,
                [&](double depth_m) { return get_storage_volume_m3(model, node, depth_m) >= volume_m3; });
}

float compute_outlet_flow_m3s(const Model& model, const Outlet& outlet, float head_m) {
  if (outlet.curve != kNoIndex) {
    return model.curves[outlet.curve].interpolate(head_m);
  }
  return outlet.coefficient * compute_power(head_m, outlet.exponent);
}

void commit_flow(uint32_t slot, float flow_m3s, const LinkArrays& links) {
  const int64_t transfer_ml = round_to_integer(flow_m3s * links.ml_per_m3s);
  links.flows_m3s[slot] = flow_m3s;
  links.from_transfers_ml[slot] = links.to_transfers_ml[slot] = transfer_ml;
  links.totals_ml[slot] += transfer_ml;
}

}  // namespace

Structures::Structures(const Model& model, const Layout& layout, const Stores& stores, Settings& settings)
    : model_(model), stores_(stores), settings_(settings) {
  for (uint32_t slot = layout.first_structure_slot; slot < layout.get_slot_count(); ++slot) {
    const uint32_t link_index = layout.link_by_slot[slot];
    const Link& link = model.links[link_index];
    // A dummy conduit is an ideal pump.
    if (link.kind == LinkKind::kPump || link.kind == LinkKind::kConduit) {
      add_pump(slot, link_index);
      continue;
    }
    const double crest_m = model.nodes[link.from_node].invert_m + link.from_offset_m;
    regulators_.push_back({slot, link_index, static_cast<float>(link.from_offset_m),
                           static_cast<float>(crest_m - model.nodes[link.to_node].invert_m),
                           get_flow_range(model, link)});
  }
  pump_partition_ =
      layout.partition_links(model, pumps_.size(), [&](size_t index) { return pumps_[index].slot; });
  regulator_partition_ = layout.partition_links(model, regulators_.size(),
                                                [&](size_t index) { return regulators_[index].slot; });
}

void Structures::add_pump(uint32_t slot, uint32_t link_index) {
  const Link& link = model_.links[link_index];
  const Node& inlet = model_.nodes[link.from_node];
  const PumpKind kind = link.pump.kind;
  const size_t first_point = rating_points_.size();
  if (kind == PumpKind::kIdeal) {
    rating_points_.push_back({0, get_flow_range(model_, link).max_m3s, 0});
  } else if (const Curve& curve = model_.curves[link.pump.curve];
             kind == PumpKind::kVolumeSteps || kind == PumpKind::kDepthSteps) {
    // Each flow holds from the previous point's x up to its own.
    float start_m = 0;
    for (const auto [x, flow_m3s] : curve.points) {
      rating_points_.push_back({start_m, static_cast<float>(flow_m3s), 0});
      start_m = kind == PumpKind::kVolumeSteps ? convert_volume_to_depth_m(model_, inlet, curve, x) : x;
    }
  } else {
    for (size_t index = 0; index < curve.points.size(); ++index) {
      const CurvePoint& point = curve.points[index];
      const CurvePoint& next = curve.points[std::min(index + 1, curve.points.size() - 1)];
      const double slope = next.x > point.x ? (next.y - point.y) / (next.x - point.x) : 0;
      rating_points_.push_back(
          {static_cast<float>(point.x), static_cast<float>(point.y), static_cast<float>(slope)});
    }
  }
  constexpr float kNever = std::numeric_limits<float>::infinity();
  pumps_.push_back({slot, link_index, static_cast<uint32_t>(first_point),
                    static_cast<uint32_t>(rating_points_.size() - first_point),
                    static_cast<float>(model_.nodes[link.to_node].invert_m - inlet.invert_m),
                    link.pump.startup_depth_m > 0 ? static_cast<float>(link.pump.startup_depth_m) : kNever,
                    link.pump.shutoff_depth_m > 0 ? static_cast<float>(link.pump.shutoff_depth_m) : -kNever,
                    kind});
}

[[gnu::flatten]] void Structures::update_flows(Slice slice, const LinkArrays& links, int64_t time_ms) {
  for (const Pump& pump : pump_partition_.select(slice, pumps_)) {
    switch_by_depth(pump, stores_.get_depth_m(links.from_stores[pump.slot]), time_ms);
    const bool is_on = settings_.get_setting(pump.link) > 0;
    if (is_on) {
      commit_flow(pump.slot, relax_flow(links.flows_m3s[pump.slot], compute_pump_demand(pump, links)), links);
    } else if (links.flows_m3s[pump.slot] != 0) {
      commit_flow(pump.slot, 0, links);
    }
  }
  for (const Regulator& regulator : regulator_partition_.select(slice, regulators_)) {
    // A flap gate bounds the flow, not the demand. Dropping a relaxed flow to 0 at once would be a water
    // hammer.
    const float flow_m3s =
        relax_flow(links.flows_m3s[regulator.slot], compute_regulator_demand(regulator, links));
    commit_flow(regulator.slot, std::clamp(flow_m3s, regulator.range.min_m3s, regulator.range.max_m3s),
                links);
  }
}

void Structures::switch_by_depth(const Pump& pump, float depth_m, int64_t time_ms) {
  const bool is_on = settings_.get_setting(pump.link) > 0;
  if ((is_on ? depth_m < pump.shutoff_depth_m : depth_m > pump.startup_depth_m) &&
      settings_.follows_depths(pump.link)) {
    settings_.switch_pump(pump.link, !is_on, time_ms);
  }
}

float Structures::compute_ideal_flow_m3s(const Pump& pump, const LinkArrays& links) const {
  const uint32_t inlet = links.from_stores[pump.slot];
  if (stores_.is_outfall(inlet)) {
    return 0;
  }
  // A wet well keeps its level, unless it held less than a step's flow. Elsewhere this asks for more than has
  // arrived, and Transfers::cut_overdrafts() then leaves the inlet exactly empty.
  const bool has_well =
      model_.nodes[model_.links[pump.link].from_node].kind == NodeKind::kStorage &&
      stores_.get_previous_volume_m3(inlet) * float{kMlPerM3} > links.flows_m3s[pump.slot] * links.ml_per_m3s;
  return links.flows_m3s[pump.slot] + (has_well ? stores_.get_net_inflow_m3(inlet) * float{kMlPerM3} / 2
                                                : 2.0F * stores_.get_volumes_ml()[inlet]) /
                                          links.ml_per_m3s;
}

Structures::Demand Structures::compute_pump_demand(const Pump& pump, const LinkArrays& links) const {
  const float setting = settings_.get_setting(pump.link);
  const uint32_t inlet_store = links.from_stores[pump.slot];
  const RatingPoint* point = &rating_points_[pump.first_point];
  if (pump.kind == PumpKind::kIdeal) {
    return {std::clamp(compute_ideal_flow_m3s(pump, links) * setting, 0.0F, point->flow_m3s), 0};
  }
  const StoreSignal inlet = links.signals[inlet_store];
  float x = inlet.depth_m;
  float compliance_s_m2 = inlet.compliance_s_m2;
  if (pump.kind == PumpKind::kHead || pump.kind == PumpKind::kVariableSpeed) {
    const StoreSignal outlet = links.signals[links.to_stores[pump.slot]];
    const float head_scale = pump.kind == PumpKind::kHead ? 1 : 1 / (setting * setting);
    x = std::max(pump.lift_m + outlet.depth_m - inlet.depth_m, 0.0F) * head_scale;
    compliance_s_m2 = (compliance_s_m2 + outlet.compliance_s_m2) * head_scale;
  }
  for (const RatingPoint* last = point + pump.point_count - 1; point < last && x >= point[1].x;) {
    ++point;
  }
  const float flow_m3s = point->flow_m3s + point->slope * std::max(x - point->x, 0.0F);
  return {std::clamp(flow_m3s * setting, 0.0F, kMaxFlowM3s),
          std::abs(point->slope) * setting * compliance_s_m2};
}

Structures::Demand Structures::compute_regulator_demand(const Regulator& regulator,
                                                        const LinkArrays& links) const {
  const StoreSignal from = links.signals[links.from_stores[regulator.slot]];
  const StoreSignal to = links.signals[links.to_stores[regulator.slot]];
  const float from_head_m = from.depth_m - regulator.from_crest_m;
  const float to_head_m = to.depth_m - regulator.to_crest_m;
  const bool is_forward = from_head_m >= to_head_m;
  const StoreSignal supplier = is_forward ? from : to;
  const float headwater_m = std::max(from_head_m, to_head_m);
  if (headwater_m <= kMinHeadM || supplier.depth_m <= kMinHeadM) {
    return {};
  }
  // At equal heads a drowned regulator is stiffest, so its gain is that of kMinHeadM.
  const float lower_head_m = std::min(from_head_m, to_head_m);
  const float tailwater_m = std::clamp(lower_head_m, 0.0F, headwater_m - kMinHeadM);
  const Link& link = model_.links[regulator.link];
  const float setting = settings_.get_setting(regulator.link);
  float head_m = headwater_m - tailwater_m;
  float flow_m3s = 0;
  if (link.kind == LinkKind::kWeir) {
    flow_m3s = compute_weir_flow_m3s(model_, link, setting, headwater_m, tailwater_m, is_forward);
    head_m = std::min<float>(head_m, headwater_m - (1 - setting) * link.section.full_depth_m);
  } else {
    flow_m3s = setting * compute_outlet_flow_m3s(model_, link.outlet,
                                                 link.outlet.uses_head_difference ? head_m : headwater_m);
  }
  flow_m3s = std::clamp(flow_m3s, 0.0F, kMaxFlowM3s);
  const float compliance_s_m2 =
      tailwater_m > 0 ? from.compliance_s_m2 + to.compliance_s_m2 : supplier.compliance_s_m2;
  const float demand_m3s = lower_head_m > tailwater_m ? 0 : flow_m3s;
  return {is_forward ? demand_m3s : -demand_m3s,
          1.5F * flow_m3s / std::max(head_m, kMinHeadM) * compliance_s_m2};
}

float Structures::relax_flow(float flow_m3s, Demand demand) {
  const float loop_gain = 1 + demand.feedback_gain;
  return loop_gain > kMaxLoopGain ? flow_m3s + (demand.flow_m3s - flow_m3s) * (kMaxLoopGain / loop_gain)
                                  : demand.flow_m3s;
}

}  // namespace stormmesh::native

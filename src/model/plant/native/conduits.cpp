// A conduit's flow Q follows the momentum equation, with implicit friction, losses and convection:
//
//   Q' + dt r Q'|Q'| = Q + dt g A (H1 - H2) / L
//   r = g n^2 / (A R^(4/3)) + (K1 / A1 + K2 / A2 + K / A) / (2 L) + w (A1 - A2) / (A^2 L)
//
// A and R are those of the middle section, and move to the entry's as the Froude number goes from 0.5 to 1.
// Over that range w falls from 1 to 0; INERTIAL_DAMPING NONE holds it at 1, and FULL at 0. As in SWMM, a
// surcharged end counts as just full in the middle section, except under SURCHARGE_METHOD SLOT.
//
// The middle store holds half of the conduit's length, and each node a quarter. A conduit with a flap gate or
// an outfall has no middle store. Three measures keep a step stable: links see each depth extrapolated by one
// step, a link between small nodes takes only part of its change of flow, and a conduit that a wave crosses
// within a step is lengthened with its friction unchanged. kernels/conduit_kernel.h computes the step.
#include "model/plant/native/conduits.h"

#include <algorithm>
#include <cmath>

#include "model/plant/native/chute.h"
#include "model/plant/native/conduit_properties.h"
#include "model/plant/native/culvert.h"

namespace stormmesh::native {
namespace {

int32_t compute_flags(const Model& model, const ConduitProperties& conduit) {
  const bool starts_at_outfall = model.nodes[conduit.from_node].kind == NodeKind::kOutfall;
  const bool ends_at_outfall = model.nodes[conduit.to_node].kind == NodeKind::kOutfall;
  int32_t flags = 0;
  if (starts_at_outfall || conduit.from_offset_m > 0) {
    flags |= kFromEndFalls;
  }
  if (ends_at_outfall || conduit.to_offset_m > 0) {
    flags |= kToEndFalls;
  }
  // As SWMM applies NORMAL_FLOW_LIMITED: at an outfall, always and only by slope.
  const NormalFlowLimit limit = model.options.normal_flow_limit;
  if (limit == NormalFlowLimit::kNone) {
    return flags;
  }
  if (starts_at_outfall || ends_at_outfall) {
    return flags | kLimitsFlowBySlope;
  }
  return flags | (limit != NormalFlowLimit::kFroude ? kLimitsFlowBySlope : 0) |
         (limit != NormalFlowLimit::kSlope ? kLimitsFlowByFroude : 0);
}

float compute_table_scale(double unit_flow_m3s) {
  return 1 / (std::sqrt(std::sqrt(unit_flow_m3s)) * kMaxFlowRoot);
}

}  // namespace

Conduits::Conduits(const Model& model, const Sections& sections, const Layout& layout, const Kernels& kernels,
                   double step_s)
    : model_(model),
      layout_(layout),
      kernels_(kernels),
      sections_(sections),
      blocks_(layout.first_orifice_slot / kLaneCount),
      losses_(blocks_.size()),
      partition_(
          layout.partition_links(model, blocks_.size(), [](size_t block) { return block * kLaneCount; })) {
  for (uint32_t slot = 0; slot < layout.first_orifice_slot; ++slot) {
    // A spare lane repeats the block's first conduit, shut, so that its arithmetic stays finite.
    const uint32_t link = layout.link_by_slot[slot];
    load_lane(slot, link != kNoIndex ? link : layout.link_by_slot[slot - slot % kLaneCount], step_s);
    if (link != kNoIndex) {
      set_setting(link, 1);
    }
  }
  for (size_t index = 0; index < blocks_.size(); ++index) {
    const ConduitBlock& block = blocks_[index];
    base_gains_.push_back({std::to_array(block.gravity_gain), std::to_array(block.friction_gain),
                           std::to_array(block.convection_gain), losses_[index]});
  }
}

void Conduits::scale_step(float ratio) {
  step_ratio_ = ratio;
  for (size_t index = 0; index < blocks_.size(); ++index) {
    const StepGains& base = base_gains_[index];
    for (size_t lane = 0; lane < kLaneCount; ++lane) {
      blocks_[index].gravity_gain[lane] = ratio * base.gravity[lane];
      blocks_[index].friction_gain[lane] = ratio * base.friction[lane];
      blocks_[index].convection_gain[lane] = ratio * base.convection[lane];
      losses_[index].entry_gain[lane] = ratio * base.losses.entry_gain[lane];
      losses_[index].exit_gain[lane] = ratio * base.losses.exit_gain[lane];
      losses_[index].average_gain[lane] = ratio * base.losses.average_gain[lane];
    }
  }
}

void Conduits::load_lane(uint32_t slot, uint32_t link_index, double step_s) {
  const Link& link = model_.links[link_index];
  const SectionGeometry& geometry = sections_.get_geometry(link_index);
  const ConduitProperties conduit = compute_conduit_properties(model_, sections_, link_index);
  const double step_per_length = step_s / conduit.get_effective_length_m(step_s);
  const double loss_scale = step_per_length / (2 * conduit.full_area_m2);
  const double friction_scale = 2 * kGravityMps2 * conduit.length_m * loss_scale;
  const double full_depth_m = geometry.get_full_depth_m();
  const double celerity_mps = std::sqrt(kGravityMps2 * full_depth_m);
  const Node& to_node = model_.nodes[conduit.to_node];
  const bool ends_at_normal_depth =
      to_node.kind == NodeKind::kOutfall && to_node.outfall.kind == OutfallKind::kNormal;
  const double resistance =
      conduit.roughness * conduit.roughness / std::pow(geometry.get_full_hydraulic_radius_m(), 4.0 / 3);
  const bool is_link_reversed = is_reversed(model_, link);
  const double entry_loss = is_link_reversed ? link.conduit.exit_loss : link.conduit.entry_loss;
  const double exit_loss = is_link_reversed ? link.conduit.entry_loss : link.conduit.exit_loss;

  ConduitBlock& block = blocks_[slot / kLaneCount];
  const size_t lane = slot % kLaneCount;
  block.from_offset_m[lane] = conduit.from_offset_m;
  block.to_offset_m[lane] = conduit.to_offset_m;
  block.per_full_depth[lane] = 1 / full_depth_m;
  block.drop_filling[lane] = conduit.drop_m / full_depth_m;
  block.full_area_m2[lane] = conduit.full_area_m2;
  block.full_celerity_mps[lane] = celerity_mps;
  block.full_flow_m3s[lane] = conduit.full_flow_m3s;
  // With a tiny unit of critical flow, normal depth is always the lesser.
  block.critical_table_scale[lane] =
      compute_table_scale(ends_at_normal_depth ? 1e-20 : conduit.full_area_m2 * celerity_mps);
  block.normal_table_scale[lane] = compute_table_scale(conduit.full_flow_m3s);
  block.gravity_gain[lane] = kGravityMps2 * step_per_length * conduit.full_area_m2 * full_depth_m;
  block.friction_gain[lane] = friction_scale * resistance;
  block.convection_gain[lane] = 2 * loss_scale;
  LossBlock& losses = losses_[slot / kLaneCount];
  losses.entry_gain[lane] = entry_loss * loss_scale;
  losses.exit_gain[lane] = exit_loss * loss_scale;
  losses.average_gain[lane] = link.conduit.average_loss * loss_scale;
  block.flags[lane] = compute_flags(model_, conduit);
  block.first_rows[lane] = sections_.get_first_row(link_index);
  block.flags[0] |= entry_loss + exit_loss + link.conduit.average_loss > 0 ? kBlockHasLosses : 0;

  if (layout_.link_by_slot[slot] == kNoIndex) {
    return;
  }
  block.middle_volume_ml[lane] = conduit.full_area_m2 * conduit.get_middle_length_m(step_s) * kMlPerM3;
  if (link.section.shape == SectionShape::kForceMain) {
    force_mains_.push_back(
        {slot, &link.section, static_cast<float>(friction_scale), static_cast<float>(resistance)});
  }
  if (link.section.culvert_code != 0) {
    inlet_controls_.push_back({slot, tabulate_inlet_capacity(link.section, geometry, conduit.slope), 0});
  } else if (is_chute(model_, link)) {
    inlet_controls_.push_back({slot, tabulate_critical_flow(link.section, geometry), 0});
  }
}

void Conduits::fill_middle_stores(const LinkArrays& links) const {
  for (uint32_t slot = 0; slot < layout_.first_orifice_slot; ++slot) {
    if (const uint32_t link = layout_.link_by_slot[slot]; link != kNoIndex) {
      const SectionGeometry& geometry = sections_.get_geometry(link);
      const auto [from_depth_m, to_depth_m] = get_end_depths_m(slot, links);
      const double filling =
          geometry.get_area_m2((from_depth_m + to_depth_m) / 2) / geometry.get_full_area_m2();
      links.middle_volumes_ml[slot] =
          std::llround(filling * blocks_[slot / kLaneCount].middle_volume_ml[slot % kLaneCount]);
    }
  }
}

void Conduits::set_setting(uint32_t link, float setting) {
  const uint32_t slot = layout_.slot_by_link[link];
  const FlowRange range = setting > 0 ? get_flow_range(model_, model_.links[link]) : FlowRange{0, 0};
  blocks_[slot / kLaneCount].min_flow_m3s[slot % kLaneCount] = range.min_m3s;
  blocks_[slot / kLaneCount].max_flow_m3s[slot % kLaneCount] = range.max_m3s;
  const auto inlet = std::ranges::lower_bound(inlet_controls_, slot, {}, &InletControl::slot);
  if (inlet != inlet_controls_.end() && inlet->slot == slot) {
    inlet->max_flow_m3s = range.max_m3s;
  }
}

std::array<float, 2> Conduits::get_end_depths_m(uint32_t slot, const LinkArrays& links) const {
  const ConduitBlock& block = blocks_[slot / kLaneCount];
  const size_t lane = slot % kLaneCount;
  return {std::max(links.signals[links.from_stores[slot]].depth_m - block.from_offset_m[lane], 0.0F),
          std::max(links.signals[links.to_stores[slot]].depth_m - block.to_offset_m[lane], 0.0F)};
}

bool Conduits::is_full(uint32_t slot, const LinkArrays& links) const {
  return std::ranges::min(get_end_depths_m(slot, links)) *
             blocks_[slot / kLaneCount].per_full_depth[slot % kLaneCount] >=
         1;
}

void Conduits::update_coefficients(const LinkArrays& links) {
  for (const ForceMain& main : force_mains_) {
    ConduitBlock& block = blocks_[main.slot / kLaneCount];
    const size_t lane = main.slot % kLaneCount;
    const float velocity_mps = links.flows_m3s[main.slot] / block.full_area_m2[lane];
    const float resistance =
        is_full(main.slot, links)
            ? compute_force_main_resistance(*main.section, model_.options.uses_darcy_weisbach, velocity_mps)
            : main.part_full_resistance;
    block.friction_gain[lane] = step_ratio_ * main.friction_scale * resistance;
  }
  for (const InletControl& inlet : inlet_controls_) {
    ConduitBlock& block = blocks_[inlet.slot / kLaneCount];
    const size_t lane = inlet.slot % kLaneCount;
    const float headwater_m = get_end_depths_m(inlet.slot, links)[0];
    block.max_flow_m3s[lane] =
        is_full(inlet.slot, links)
            ? inlet.max_flow_m3s
            : std::min<float>(inlet.max_flow_m3s, inlet.capacity.interpolate(headwater_m));
  }
}

void Conduits::update_flows(Slice slice, const LinkArrays& links) const {
  const size_t first_block = partition_.get_begin(slice);
  const ModelOptions& options = model_.options;
  const InertialDamping damping =
      options.routing == FlowRouting::kDynamicWave ? options.inertial_damping : InertialDamping::kFull;
  const ConduitTables tables{.shapes = sections_.get_tables(),
                             .losses = losses_.data(),
                             .max_end_filling = options.uses_slot ? 2.0F : 1.0F,
                             .min_convection_weight = damping == InertialDamping::kNone ? 1.0F : 0.0F,
                             .max_convection_weight = damping == InertialDamping::kFull ? 0.0F : 1.0F};
  kernels_.update_conduits(blocks_.data() + first_block, partition_.get_end(slice) - first_block, tables,
                           links, first_block * kLaneCount);
}

}  // namespace stormmesh::native

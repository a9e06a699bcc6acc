// The flow laws of conduits and orifices. docs/plant.md derives them.
#pragma once

#include "plant/native/kernels/simd.h"

namespace stormmesh::native::STORMMESH_SIMD_NAMESPACE {

// Keeps divisions finite in a dry link.
inline constexpr float kMinDepthM = 1e-5F;
// Faster than any flow in a sewer; it makes the flow from an end vanish as that end dries.
inline constexpr float kMaxVelocityMps = 15;
// Smaller flows move no millilitre in a step, and would decay into subnormal numbers.
inline constexpr float kMinFlowM3s = 1e-9F;
// The normal-flow limit grows by this factor for each full depth of surcharge at the entry, so that it
// fades without a jump.
inline constexpr float kSurchargeRelief = 2;

// Moves each flow toward `target`, as far as stability allows, and returns the step's transfer.
template <typename Block>
LongPair commit_flows(const Block& block, size_t lane, Floats target, Floats loop_gain,
                      const LinkArrays& links, size_t slot) {
  const Floats old_flow = load(links.flows_m3s + slot);
  const Floats relaxed = old_flow + (target - old_flow) * (kMaxLoopGain / max(loop_gain, kMaxLoopGain));
  const Floats bounded = min(max(relaxed, load(block.min_flow_m3s + lane)), load(block.max_flow_m3s + lane));
  const Floats flow = abs(bounded) < kMinFlowM3s ? 0 : bounded;
  store(links.flows_m3s + slot, flow);
  return round_to_longs(flow * links.ml_per_m3s);
}

// Each as a fraction of its value in the full section.
struct WettedSection {
  Floats area;
  Floats radius_factor;
  Floats celerity;
};

inline WettedSection evaluate_section(const ShapeTable& shape, Floats depth_fraction) {
  const Floats filling = min(depth_fraction, 1);
  const TablePosition position = locate_in_table(sqrt(filling));
  return {filling * interpolate(shape.mean_width, position), interpolate(shape.radius_factor, position),
          interpolate(shape.celerity, position)};
}

inline Floats compute_depth_fraction(const float* depth_roots, Floats flow_ratio) {
  const Floats root = interpolate(depth_roots, locate_in_table(sqrt(sqrt(flow_ratio)) * (1 / kMaxFlowRoot)));
  return root * root;
}

// The depth at which `flow` leaves a free end: the lesser of critical and normal depth.
inline Floats compute_fall_depth_m(const ConduitBlock& block, size_t lane, const ShapeTable& shape,
                                   Floats flow) {
  const Floats critical_scale = load(block.full_area_m2 + lane) * load(block.full_celerity_mps + lane);
  const Floats critical = compute_depth_fraction(shape.critical_depth_root, flow / critical_scale);
  const Floats normal =
      compute_depth_fraction(shape.normal_depth_root, flow / load(block.full_flow_m3s + lane));
  const Integers is_normal = load<Integers>(block.flags + lane) & kFallsAtNormalDepth;
  return (is_normal != 0 ? normal : min(critical, normal)) * load(block.full_depth_m + lane);
}

inline void update_conduit_lanes(const ConduitBlock& block, size_t lane, const ShapeTable& shape,
                                 const LinkArrays& links, size_t slot) {
  const auto [from_node_depth, from_compliance] = gather_signals(links.signals, links.from_stores + slot);
  const auto [to_node_depth, to_compliance] = gather_signals(links.signals, links.to_stores + slot);
  const auto flags = load<Integers>(block.flags + lane);
  const Floats flow = load(links.flows_m3s + slot);

  const Floats from_level = max(from_node_depth - load(block.from_offset_m + lane), kMinDepthM);
  const Floats to_level = max(to_node_depth - load(block.to_offset_m + lane), kMinDepthM);
  Floats from_depth = from_level;
  Floats to_depth = to_level;
  if (block.has_free_fall) {
    const Floats fall_depth = compute_fall_depth_m(block, lane, shape, abs(flow));
    from_depth = max(from_depth, (flags & kFromEndFalls) != 0 ? (flow < 0 ? fall_depth : 0) : 0);
    to_depth = max(to_depth, (flags & kToEndFalls) != 0 ? (flow > 0 ? fall_depth : 0) : 0);
  }
  const Floats head = load(block.drop_m + lane) + (from_depth - to_depth);
  const Floats per_full_depth = 1 / load(block.full_depth_m + lane);
  const WettedSection entry = evaluate_section(shape, from_depth * per_full_depth);
  const WettedSection middle = evaluate_section(shape, 0.5F * (from_depth + to_depth) * per_full_depth);
  const Floats full_area = load(block.full_area_m2 + lane);
  const Floats full_celerity = load(block.full_celerity_mps + lane);
  const Floats entry_area = entry.area * full_area;
  const Floats middle_area = middle.area * full_area;

  // From a Froude number of 0.5 to 1 the governing section moves from the middle to the entry, since
  // supercritical flow does not feel the water downstream.
  const Floats froude = flow / (middle_area * middle.celerity * full_celerity);
  const Floats entry_weight = head > 0 ? min(max(2 * froude - 1, 0), 1) : 0;
  const Floats area = middle_area + entry_weight * (entry_area - middle_area);
  const Floats radius = middle.radius_factor + entry_weight * (entry.radius_factor - middle.radius_factor);

  // Momentum with implicit friction: target + resistance * target * |target| = frictionless.
  const Floats head_gain = load(block.gravity_gain + lane) * area;
  const Floats frictionless = flow + head_gain * head;
  const Floats resistance =
      (load(block.friction_gain + lane) / (radius * radius) + load(block.other_loss_gain + lane)) /
          middle_area +
      load(block.entry_loss_gain + lane) / (flow > 0 ? entry_area : middle_area);
  const Floats root = sqrt(1 + 4 * resistance * abs(frictionless));
  const Floats dynamic = 2 * frictionless / (1 + root);

  const Floats normal = load(block.full_flow_m3s + lane) * entry.area * entry.radius_factor;
  const Floats fastest = entry_area * kMaxVelocityMps;
  const Floats critical = entry_area * entry.celerity * full_celerity;
  const Floats froude_limit = (flags & kLimitsFlowByFroude) != 0 ? max(normal, critical) : fastest;
  const Floats slope_limit = (flags & kLimitsFlowBySlope) != 0 ? normal : froude_limit;
  const Floats relief = fastest * max(from_depth * per_full_depth - 1, 0) * kSurchargeRelief;
  const Floats steady_limit = (from_depth < to_depth ? slope_limit : froude_limit) + relief;
  // A flow above its limit slows by the friction at the entry. Cutting it at once would be a water hammer.
  const Floats entry_conveyance = entry_area * entry.radius_factor * entry.radius_factor;
  const Floats coasting = max(flow - steady_limit, 0) * entry_conveyance /
                          (entry_conveyance + load(block.friction_gain + lane) * (abs(flow) + steady_limit));
  const Floats forward_limit = min(steady_limit + coasting, fastest);
  const Floats reverse_limit = full_area * kMaxVelocityMps * min(to_depth * per_full_depth, 1);
  const Floats target = max(min(dynamic, forward_limit), -reverse_limit);

  // The flow answers to the head at both ends, and to the wetted section at the end that supplies it.
  const Floats retention = 1 / root;
  const Floats supply_gain =
      2 * abs(target) * (target > 0 ? from_compliance : to_compliance) / (target > 0 ? from_depth : to_depth);
  const Floats is_entry_open = from_depth * per_full_depth < 1 ? broadcast(1) : 0;
  const Floats loop_gain = (1 - retention) + head_gain * retention * (from_compliance + to_compliance) +
                           supply_gain * (dynamic > forward_limit ? 1 : (1 - retention) * is_entry_open);
  const LongPair transfer = commit_flows(block, lane, target, loop_gain, links, slot);

  const Floats fall_fraction =
      min(2 * ((from_depth - from_level) + (to_depth - to_level)) / (from_depth + to_depth), 1);
  const Floats middle_volume = load(block.middle_volume_m3 + lane) * middle.area;
  const LongPair stored = load_longs(links.middle_volumes_ml + slot);
  const Floats deficit_ml =
      middle_volume * (1 + 0.5F * fall_fraction) * float{kMlPerM3} - convert_to_floats(stored);
  const Floats to_share = to_level * to_level / (from_level * from_level + to_level * to_level);
  const Floats surface = 0.5F * middle_volume * per_full_depth / (middle.celerity * middle.celerity);
  const Floats compliance = from_compliance + to_share * (to_compliance - from_compliance);
  const Floats draw_ml =
      0.5F * deficit_ml / (1 + surface * compliance * (float{kMlPerM3} / links.ml_per_m3s));
  const LongPair to_draw = round_to_longs(draw_ml * to_share);
  const LongPair draw = round_to_longs(draw_ml);
  store_longs(links.middle_volumes_ml + slot, stored + draw);
  store_longs(links.from_transfers_ml + slot, transfer + (draw - to_draw));
  store_longs(links.to_transfers_ml + slot, transfer - to_draw);
}

inline void update_conduits(const ConduitBlock* blocks, size_t block_count, const ShapeTable* shapes,
                            LinkArrays links, size_t first_slot) {
  for (size_t index = 0; index < block_count; ++index) {
    for (size_t lane = 0; lane < kLaneCount; lane += kWidth) {
      update_conduit_lanes(blocks[index], lane, shapes[blocks[index].shape_index], links,
                           first_slot + index * kLaneCount + lane);
    }
  }
}

inline void update_orifice_lanes(const OrificeBlock& block, size_t lane, const LinkArrays& links,
                                 size_t slot) {
  const auto [from_node_depth, from_compliance] = gather_signals(links.signals, links.from_stores + slot);
  const auto [to_node_depth, to_compliance] = gather_signals(links.signals, links.to_stores + slot);
  const Floats from_head = max(from_node_depth - load(block.from_crest_m + lane), 0);
  const Floats to_head = max(to_node_depth - load(block.to_crest_m + lane), 0);
  const Floats headwater = max(from_head, to_head);
  const Floats tailwater = min(from_head, to_head);
  const Floats centre = load(block.centre_m + lane);
  const Floats full_head = load(block.full_head_m + lane);

  const Floats filling = (centre > 0 ? headwater : headwater - tailwater) / full_head;
  const Floats submergence = tailwater / max(headwater, kMinDepthM);
  const Floats villemonte_factor = compute_power(1 - submergence * sqrt(submergence), 0.385F);
  const Floats driving_head =
      filling < 1 ? (full_head - centre) * filling : headwater - max(tailwater, centre);
  const Floats magnitude =
      load(block.coefficient + lane) * sqrt(driving_head) * (filling < 1 ? filling * villemonte_factor : 1);
  // A dry node supplies nothing, even where its invert is above the crest.
  const Floats target = from_head >= to_head ? magnitude : (to_node_depth > kMinDepthM ? -magnitude : 0);

  const Floats conductance = (filling < 1 ? broadcast(1.5F) : 1) * magnitude /
                             max(filling < 1 ? headwater - tailwater : driving_head, kMinDepthM);
  const Floats compliance = tailwater > 0 ? from_compliance + to_compliance
                                          : (from_head >= to_head ? from_compliance : to_compliance);
  const LongPair transfer = commit_flows(block, lane, target, 1 + conductance * compliance, links, slot);
  store_longs(links.from_transfers_ml + slot, transfer);
  store_longs(links.to_transfers_ml + slot, transfer);
}

inline void update_orifices(const OrificeBlock* blocks, size_t block_count, LinkArrays links,
                            size_t first_slot) {
  for (size_t index = 0; index < block_count; ++index) {
    for (size_t lane = 0; lane < kLaneCount; lane += kWidth) {
      update_orifice_lanes(blocks[index], lane, links, first_slot + index * kLaneCount + lane);
    }
  }
}

}  // namespace stormmesh::native::STORMMESH_SIMD_NAMESPACE

// One step of the conduits: local-inertial momentum, and the middle stores. docs/plant.md has the method.
// Depths are fractions of the full depth ("fillings"), and areas fractions of the full area.
#pragma once

#include "plant/native/kernels/flow_commit.h"

namespace stormmesh::native::STORMMESH_SIMD_NAMESPACE {

using ConduitLanes = Lanes<ConduitBlock>;

// Faster than any flow in a sewer; it makes the flow from an end vanish as that end dries.
inline constexpr float kMaxVelocityMps = 15;
// The normal-flow limit rises to that velocity over this much surcharge at the entry, so it ends with no
// jump.
inline constexpr float kReliefFilling = 0.5F;
// Of the middle section. A loss at a dry exit would otherwise keep it dry.
inline constexpr float kMinExitArea = 0.25F;
// Keeps divisions finite. An end at this filling is dry.
inline constexpr float kMinFilling = 1e-5F;

struct ConduitEnds {
  Floats from_filling;  // Raised to the depth of a free fall.
  Floats to_filling;
  Floats from_compliance;  // In fillings.
  Floats to_compliance;
  Floats to_share;      // Of the middle store's exchange: the deeper end supplies most.
  Floats fall_filling;  // What a free fall added.
};

struct WettedSection {
  Floats area;
  Floats radius_factor;
  Floats velocity_mps;  // Critical.
};

struct Momentum {
  Floats flow_m3s;
  Floats retention;  // The fraction of a change that friction leaves.
  Floats head_gain;  // The change of flow for a filling of head.
};

struct TablePosition {
  uint32_t offsets[kWidth];  // Of each lane's row, in floats.
  Floats fraction;           // Of the way to the next row.

  Floats interpolate(Floats low, Floats high) const { return low + fraction * (high - low); }
};

// `fraction` is from 0 to 1 across the shape's rows.
template <int32_t FloatsPerRow>
TablePosition locate_in_table(ConduitLanes lanes, Floats fraction) {
  const Floats position = min(fraction * float{kTableSize - 1}, kTableSize - 1.00001F);
  const Integers row = __builtin_convertvector(position, Integers);
  TablePosition result;
  store(result.offsets, (load<Integers>(lanes.block.first_rows + lanes.lane) + row) * FloatsPerRow);
  // Keeps the offsets in memory: loading them is cheaper than extracting them from the register.
  asm("" : "+m"(result.offsets));
  result.fraction = position - __builtin_convertvector(row, Floats);
  return result;
}

inline Floats look_up_depth_root(ConduitLanes lanes, const float* depth_roots, Floats fraction) {
  const TablePosition position = locate_in_table<1>(lanes, fraction);
  const auto [low, high] = gather_pairs(depth_roots, position.offsets);
  return position.interpolate(low, high);
}

// The filling at which `flow` leaves a free end: the lesser of critical and normal depth.
inline Floats compute_fall_filling(ConduitLanes lanes, const ShapeTables& shapes, Floats flow) {
  const Floats flow_root = sqrt(sqrt(abs(flow)));
  const Floats root = min(look_up_depth_root(lanes, shapes.critical_depth_roots,
                                             flow_root * lanes.get(&ConduitBlock::critical_table_scale)),
                          look_up_depth_root(lanes, shapes.normal_depth_roots,
                                             flow_root * lanes.get(&ConduitBlock::normal_table_scale)));
  return root * root;
}

inline Integers has_flag(ConduitLanes lanes, int32_t flag) {
  return (load<Integers>(lanes.block.flags + lanes.lane) & flag) != 0;
}

inline ConduitEnds read_ends(ConduitLanes lanes, const ShapeTables& shapes, const LinkArrays& links) {
  const auto [from_depth, from_compliance] = gather_pairs(links.signals, links.from_stores + lanes.slot);
  const auto [to_depth, to_compliance] = gather_pairs(links.signals, links.to_stores + lanes.slot);
  const Floats per_depth = lanes.get(&ConduitBlock::per_full_depth);
  const Floats from_level =
      max((from_depth - lanes.get(&ConduitBlock::from_offset_m)) * per_depth, kMinFilling);
  const Floats to_level = max((to_depth - lanes.get(&ConduitBlock::to_offset_m)) * per_depth, kMinFilling);
  const Floats flow = load(links.flows_m3s + lanes.slot);
  const Floats fall = compute_fall_filling(lanes, shapes, flow);
  const Floats from_filling = max(from_level, has_flag(lanes, kFromEndFalls) ? (flow < 0 ? fall : 0) : 0);
  const Floats to_filling = max(to_level, has_flag(lanes, kToEndFalls) ? (flow > 0 ? fall : 0) : 0);
  return {.from_filling = from_filling,
          .to_filling = to_filling,
          .from_compliance = from_compliance * per_depth,
          .to_compliance = to_compliance * per_depth,
          .to_share = to_level * to_level / (from_level * from_level + to_level * to_level),
          .fall_filling = (from_filling - from_level) + (to_filling - to_level)};
}

inline WettedSection evaluate_section(ConduitLanes lanes, const ShapeTables& shapes, Floats filling) {
  const Floats wetted = min(filling, 1);
  const TablePosition position = locate_in_table<sizeof(SectionRow) / sizeof(float)>(lanes, sqrt(wetted));
  const FloatTriples low = gather_triples(&shapes.sections[0].mean_width, position.offsets);
  const FloatTriples high = gather_triples(&shapes.sections[1].mean_width, position.offsets);
  return {wetted * position.interpolate(low.first, high.first), position.interpolate(low.second, high.second),
          position.interpolate(low.third, high.third) * lanes.get(&ConduitBlock::full_celerity_mps)};
}

// With implicit friction: new flow + resistance * new flow * |new flow| = frictionless flow.
inline Momentum solve_momentum(ConduitLanes lanes, const ShapeTables& shapes, const ConduitEnds& ends,
                               const WettedSection& entry, const WettedSection& middle, Floats flow) {
  const Floats head = lanes.get(&ConduitBlock::drop_filling) + (ends.from_filling - ends.to_filling);
  // From a Froude number of 0.5 to 1 the governing section moves from the middle to the entry, since
  // supercritical flow does not feel the water downstream.
  const Floats froude = flow / (lanes.get(&ConduitBlock::full_area_m2) * middle.area * middle.velocity_mps);
  const Floats entry_weight = head > 0 ? min(max(2 * froude - 1, 0), 1) : 0;
  const Floats area = middle.area + entry_weight * (entry.area - middle.area);
  const Floats radius = middle.radius_factor + entry_weight * (entry.radius_factor - middle.radius_factor);

  const Floats head_gain = lanes.get(&ConduitBlock::gravity_gain) * area;
  const Floats frictionless = flow + head_gain * head;
  Floats resistance = lanes.get(&ConduitBlock::friction_gain) / (radius * radius * middle.area);
  if (lanes.block.has_losses) {
    const Floats exit_area = evaluate_section(lanes, shapes, ends.to_filling).area;
    resistance += lanes.get(&ConduitBlock::average_loss_gain) / middle.area +
                  lanes.get(&ConduitBlock::entry_loss_gain) / (flow > 0 ? entry.area : middle.area) +
                  lanes.get(&ConduitBlock::exit_loss_gain) / max(exit_area, kMinExitArea * middle.area);
  }
  const Floats root = sqrt(1 + 4 * resistance * abs(frictionless));
  const Floats retention = 1 / root;
  return {2 * frictionless / (1 + root), retention, head_gain * retention};
}

// What the entry can pass: normal flow where the model's option limits it to that.
inline Floats compute_forward_limit(ConduitLanes lanes, const ConduitEnds& ends, const WettedSection& entry,
                                    Floats flow) {
  const Floats area_m2 = entry.area * lanes.get(&ConduitBlock::full_area_m2);
  const Floats normal = lanes.get(&ConduitBlock::full_flow_m3s) * entry.area * entry.radius_factor;
  const Floats fastest = area_m2 * kMaxVelocityMps;
  const Floats froude_limit =
      has_flag(lanes, kLimitsFlowByFroude) ? max(normal, area_m2 * entry.velocity_mps) : fastest;
  const Floats slope_limit = has_flag(lanes, kLimitsFlowBySlope) ? normal : froude_limit;
  const Floats relief = fastest * max(ends.from_filling - 1, 0) * (1 / kReliefFilling);
  const Floats steady = (ends.from_filling < ends.to_filling ? slope_limit : froude_limit) + relief;
  // A flow above its limit slows by the friction at the entry. Cutting it at once would be a water hammer.
  const Floats conveyance = entry.area * entry.radius_factor * entry.radius_factor;
  const Floats coasting = max(flow - steady, 0) * conveyance /
                          (conveyance + lanes.get(&ConduitBlock::friction_gain) * (abs(flow) + steady));
  return ends.from_filling > kMinFilling ? min(steady + coasting, fastest) : 0;
}

inline FlowDemand limit_flow(ConduitLanes lanes, const ConduitEnds& ends, const Momentum& momentum,
                             Floats forward_limit) {
  const Floats reverse_limit =
      lanes.get(&ConduitBlock::full_area_m2) * kMaxVelocityMps * min(ends.to_filling - kMinFilling, 1);
  const Floats flow = max(min(momentum.flow_m3s, forward_limit), -reverse_limit);
  // The flow answers to the head at both ends, and to the wetted section at the end that supplies it.
  const Floats damping = 1 - momentum.retention;
  const Floats section_gain = 2 * abs(flow) * (flow > 0 ? ends.from_compliance : ends.to_compliance) /
                              (flow > 0 ? ends.from_filling : ends.to_filling);
  const Floats section_weight = momentum.flow_m3s > forward_limit ? 1 : (ends.from_filling < 1 ? damping : 0);
  return {flow, damping + momentum.head_gain * (ends.from_compliance + ends.to_compliance) +
                    section_gain * section_weight};
}

// The millilitres that the middle store draws from the two ends, on its way to the volume that the middle
// section implies. It returns at most half of what it holds.
inline Floats compute_middle_draw_ml(ConduitLanes lanes, const ConduitEnds& ends, const WettedSection& middle,
                                     const LinkArrays& links) {
  const Floats filling_sum = ends.from_filling + ends.to_filling;
  const Floats volume_ml =
      filling_sum > 2 * kMinFilling ? lanes.get(&ConduitBlock::middle_volume_ml) * middle.area : 0;
  // It also holds the last quarter of the conduit above a free fall, which no node does.
  const Floats fall_part = min(ends.fall_filling / filling_sum, 0.5F);
  const Floats deficit_ml =
      volume_ml + volume_ml * fall_part - convert_to_floats(load_longs(links.middle_volumes_ml + lanes.slot));
  // A draw lowers an end, and so the volume that is due, by the top width, which is area / celerity^2.
  const Floats compliance =
      ends.from_compliance + ends.to_share * (ends.to_compliance - ends.from_compliance);
  const Floats full_celerity = lanes.get(&ConduitBlock::full_celerity_mps);
  const Floats scale = middle.velocity_mps * middle.velocity_mps * links.ml_per_m3s;
  return deficit_ml * (scale / (2 * scale + volume_ml * compliance * full_celerity * full_celerity));
}

inline void store_transfers(size_t slot, LongPair transfer, Floats draw_ml, Floats to_share,
                            const LinkArrays& links) {
  const LongPair draw = round_to_longs(draw_ml);
  const LongPair to_transfer = transfer - round_to_longs(draw_ml * to_share);
  store_longs(links.middle_volumes_ml + slot, load_longs(links.middle_volumes_ml + slot) + draw);
  store_longs(links.from_transfers_ml + slot, to_transfer + draw);
  store_longs(links.to_transfers_ml + slot, to_transfer);
}

[[gnu::flatten]] inline void update_conduits(const ConduitBlock* blocks, size_t block_count,
                                             ShapeTables shapes, LinkArrays links, size_t first_slot) {
  using ConduitBatch = Batch<ConduitBlock>;
  struct Stages {
    ConduitEnds ends;
    WettedSection entry;
    WettedSection middle;
    Momentum momentum;
    Floats forward_limit;
    Floats draw_ml;
  } stages[ConduitBatch::kMaxVectorCount];

  for (size_t first = 0; first < block_count; first += ConduitBatch::kMaxBlockCount) {
    const ConduitBatch batch(blocks + first, block_count - first, first_slot + first * kLaneCount);
    batch.run(
        [&](size_t index, ConduitLanes lanes) { stages[index].ends = read_ends(lanes, shapes, links); });
    batch.run([&](size_t index, ConduitLanes lanes) {
      Stages& stage = stages[index];
      stage.entry = evaluate_section(lanes, shapes, stage.ends.from_filling);
      stage.middle =
          evaluate_section(lanes, shapes, 0.5F * (stage.ends.from_filling + stage.ends.to_filling));
    });
    batch.run([&](size_t index, ConduitLanes lanes) {
      Stages& stage = stages[index];
      stage.momentum = solve_momentum(lanes, shapes, stage.ends, stage.entry, stage.middle,
                                      load(links.flows_m3s + lanes.slot));
    });
    batch.run([&](size_t index, ConduitLanes lanes) {
      Stages& stage = stages[index];
      stage.forward_limit =
          compute_forward_limit(lanes, stage.ends, stage.entry, load(links.flows_m3s + lanes.slot));
      stage.draw_ml = compute_middle_draw_ml(lanes, stage.ends, stage.middle, links);
    });
    batch.run([&](size_t index, ConduitLanes lanes) {
      const Stages& stage = stages[index];
      const FlowDemand demand = limit_flow(lanes, stage.ends, stage.momentum, stage.forward_limit);
      store_transfers(lanes.slot, commit_flows(lanes, demand, links), stage.draw_ml, stage.ends.to_share,
                      links);
    });
  }
}

}  // namespace stormmesh::native::STORMMESH_SIMD_NAMESPACE

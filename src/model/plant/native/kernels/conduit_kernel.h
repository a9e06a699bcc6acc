// One step of the conduits: momentum, and the middle stores. ../conduits.cpp has the equation.
// Depths are fractions of the full depth ("fillings"), and areas fractions of the full area.
#pragma once

#include "model/plant/native/kernels/flow_commit.h"

namespace stormmesh::native::STORMMESH_SIMD_NAMESPACE {

using ConduitLanes = Lanes<const ConduitBlock>;

// Of the middle section. Below this area an end's loss fades, so that a dry end does not block the flow.
inline constexpr float kMinLossArea = 0.01F;
// A widening section recovers head, and cancels no more than the rest of the friction. So every conduit
// dissipates energy, whatever its Froude number.
inline constexpr float kMinResistanceFraction = 0.1F;
// Keeps divisions finite. An end at this filling is dry.
inline constexpr float kMinFilling = 1e-5F;

// The water in the nodes at a conduit's ends.
struct EndLevels {
  Floats from_filling;
  Floats to_filling;
  Floats from_compliance;  // In fillings.
  Floats to_compliance;
};

struct ConduitEnds {
  Floats from_filling;  // Raised to the depth of a free fall.
  Floats to_filling;
  Floats middle_filling;  // Of the momentum equation's section.
  Floats to_share;        // Of the middle store's exchange: the deeper end supplies most.
  Floats fall_filling;    // What a free fall added.
};

struct WettedSection {
  Floats area;
  Floats radius_factor;
  Floats velocity_mps;  // Critical.
};

// With implicit friction: new flow + resistance * new flow * |new flow| = frictionless flow.
struct MomentumTerms {
  Floats frictionless_m3s;
  Floats resistance;
  Floats head_gain;  // The change of frictionless flow for a filling of head.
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

// What the stages of one vector of conduits pass on, in the order in which they compute it.
struct ConduitStep {
  EndLevels levels;
  TablePosition critical_position;
  TablePosition normal_position;
  ConduitEnds ends;
  TablePosition entry_position;
  TablePosition middle_position;
  TablePosition exit_position;
  WettedSection entry;
  WettedSection middle;
  Floats exit_area;
  MomentumTerms terms;
  Floats draw_ml;
  Momentum momentum;
  Floats forward_limit;
  FlowDemand demand;
};

// `fraction` is from 0 to 1 across the shape's rows.
template <int32_t FloatsPerRow>
void locate_in_table(ConduitLanes lanes, Floats fraction, TablePosition& result) {
  const Floats position = min(fraction * float{kTableSize - 1}, kTableSize - 1.00001F);
  const Integers row = __builtin_convertvector(position, Integers);
  store(result.offsets, (load<Integers>(lanes.block.first_rows + lanes.lane) + row) * FloatsPerRow);
  result.fraction = position - __builtin_convertvector(row, Floats);
}

inline void locate_flow(ConduitLanes lanes, Floats flow, ConduitStep& step) {
  const Floats flow_root = sqrt(sqrt(abs(flow)));
  locate_in_table<1>(lanes, flow_root * lanes.get(&ConduitBlock::critical_table_scale),
                     step.critical_position);
  locate_in_table<1>(lanes, flow_root * lanes.get(&ConduitBlock::normal_table_scale), step.normal_position);
}

inline void locate_filling(ConduitLanes lanes, Floats filling, TablePosition& result) {
  locate_in_table<sizeof(SectionRow) / sizeof(float)>(lanes, sqrt(min(filling, 1)), result);
}

inline Floats look_up_depth_root(const float* depth_roots, const TablePosition& position) {
  const auto [low, high] = gather_pairs(depth_roots, position.offsets);
  return position.interpolate(low, high);
}

// The filling at which the flow leaves a free end: the lesser of critical and normal depth.
inline Floats compute_fall_filling(const ShapeTables& shapes, const ConduitStep& step) {
  const Floats root = min(look_up_depth_root(shapes.critical_depth_roots, step.critical_position),
                          look_up_depth_root(shapes.normal_depth_roots, step.normal_position));
  return root * root;
}

inline Integers has_flag(ConduitLanes lanes, int32_t flag) {
  return (load<Integers>(lanes.block.flags + lanes.lane) & flag) != 0;
}

inline EndLevels read_levels(ConduitLanes lanes, const LinkArrays& links) {
  const auto [from_depth, from_compliance] = gather_pairs(links.signals, links.from_stores + lanes.slot);
  const auto [to_depth, to_compliance] = gather_pairs(links.signals, links.to_stores + lanes.slot);
  const Floats per_depth = lanes.get(&ConduitBlock::per_full_depth);
  return {max((from_depth - lanes.get(&ConduitBlock::from_offset_m)) * per_depth, kMinFilling),
          max((to_depth - lanes.get(&ConduitBlock::to_offset_m)) * per_depth, kMinFilling),
          from_compliance * per_depth, to_compliance * per_depth};
}

inline ConduitEnds apply_free_fall(ConduitLanes lanes, const EndLevels& levels, Floats fall, Floats flow,
                                   float max_end_filling) {
  const Floats from_level = levels.from_filling;
  const Floats to_level = levels.to_filling;
  const Floats from_filling = max(from_level, has_flag(lanes, kFromEndFalls) ? (flow < 0 ? fall : 0) : 0);
  const Floats to_filling = max(to_level, has_flag(lanes, kToEndFalls) ? (flow > 0 ? fall : 0) : 0);
  return {.from_filling = from_filling,
          .to_filling = to_filling,
          .middle_filling = 0.5F * (min(from_filling, max_end_filling) + min(to_filling, max_end_filling)),
          .to_share = to_level * to_level / (from_level * from_level + to_level * to_level),
          .fall_filling = (from_filling - from_level) + (to_filling - to_level)};
}

inline WettedSection evaluate_section(ConduitLanes lanes, const ShapeTables& shapes, Floats filling,
                                      const TablePosition& position) {
  const FloatTriples low = gather_triples(&shapes.sections[0].radius_factor, position.offsets);
  const FloatTriples high = gather_triples(&shapes.sections[1].radius_factor, position.offsets);
  return {min(filling, 1) * position.interpolate(low.third, high.third),
          position.interpolate(low.first, high.first),
          position.interpolate(low.second, high.second) * lanes.get(&ConduitBlock::full_celerity_mps)};
}

inline Floats evaluate_area(const ShapeTables& shapes, Floats filling, const TablePosition& position) {
  const auto [low, high] = gather_pairs(&shapes.sections[0].mean_width, position.offsets);
  return min(filling, 1) * position.interpolate(low, high);
}

// Each loss applies to the velocity at its own end, in either direction of flow.
inline Floats compute_loss_resistance(Lanes<const LossBlock> losses, const ConduitStep& step) {
  const Floats min_area = kMinLossArea * step.middle.area;
  const auto invert_area = [&](Floats area) { return area / (area * area + min_area * min_area); };
  return losses.get(&LossBlock::average_gain) / step.middle.area +
         losses.get(&LossBlock::entry_gain) * invert_area(step.entry.area) +
         losses.get(&LossBlock::exit_gain) * invert_area(step.exit_area);
}

inline MomentumTerms compute_momentum_terms(ConduitLanes lanes, const ConduitTables& tables,
                                            const ConduitStep& step, Floats flow) {
  const ConduitEnds& ends = step.ends;
  const WettedSection& entry = step.entry;
  const WettedSection& middle = step.middle;
  const Floats head = lanes.get(&ConduitBlock::drop_filling) + (ends.from_filling - ends.to_filling);
  // From a Froude number of 0.5 to 1 the governing section moves from the middle to the entry, since
  // supercritical flow does not feel the water downstream.
  const Floats froude = flow / (lanes.get(&ConduitBlock::full_area_m2) * middle.area * middle.velocity_mps);
  const Floats entry_weight = head > 0 ? min(max(2 * froude - 1, 0), 1) : 0;
  const Floats area = middle.area + entry_weight * (entry.area - middle.area);
  const Floats radius = middle.radius_factor + entry_weight * (entry.radius_factor - middle.radius_factor);

  const Floats head_gain = lanes.get(&ConduitBlock::gravity_gain) * area;
  Floats resistance = lanes.get(&ConduitBlock::friction_gain) / (radius * radius * middle.area);
  if ((lanes.block.flags[0] & kBlockHasLosses) != 0) {
    resistance +=
        compute_loss_resistance({tables.losses[lanes.slot / kLaneCount], lanes.lane, lanes.slot}, step);
  }
  // The convective term, velocity^2 * d(area)/dx, has the form of friction and is implicit with it.
  const Floats convection_weight =
      min(max(2 - 2 * abs(froude), tables.min_convection_weight), tables.max_convection_weight);
  const Floats narrowing = flow > 0 ? entry.area - step.exit_area : step.exit_area - entry.area;
  const Floats convection =
      lanes.get(&ConduitBlock::convection_gain) * convection_weight * narrowing / (middle.area * middle.area);
  return {flow + head_gain * head, max(resistance + convection, kMinResistanceFraction * resistance),
          head_gain};
}

inline Momentum solve_momentum(const MomentumTerms& terms) {
  const Floats root = sqrt(1 + 4 * terms.resistance * abs(terms.frictionless_m3s));
  const Floats retention = 1 / root;
  return {2 * terms.frictionless_m3s / (1 + root), retention, terms.head_gain * retention};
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

inline FlowDemand limit_flow(ConduitLanes lanes, const EndLevels& levels, const ConduitEnds& ends,
                             const Momentum& momentum, Floats forward_limit) {
  const Floats reverse_limit =
      lanes.get(&ConduitBlock::full_area_m2) * kMaxVelocityMps * min(ends.to_filling - kMinFilling, 1);
  const Floats flow = max(min(momentum.flow_m3s, forward_limit), -reverse_limit);
  // The flow answers to the head at both ends, and to the wetted section at the end that supplies it.
  const Floats damping = 1 - momentum.retention;
  const Floats section_gain = 2 * abs(flow) * (flow > 0 ? levels.from_compliance : levels.to_compliance) /
                              (flow > 0 ? ends.from_filling : ends.to_filling);
  const Floats section_weight = momentum.flow_m3s > forward_limit ? 1 : (ends.from_filling < 1 ? damping : 0);
  return {flow, damping + momentum.head_gain * (levels.from_compliance + levels.to_compliance) +
                    section_gain * section_weight};
}

// The millilitres that the middle store draws from the two ends, on its way to the volume that the middle
// section implies. It returns at most half of what it holds.
inline Floats compute_middle_draw_ml(ConduitLanes lanes, const ShapeTables& shapes, const ConduitStep& step,
                                     const LinkArrays& links) {
  const EndLevels& levels = step.levels;
  const ConduitEnds& ends = step.ends;
  const Floats filling_sum = ends.from_filling + ends.to_filling;
  // The true middle section differs from the momentum equation's only where one end alone is surcharged.
  const Floats filling = min(0.5F * filling_sum, 1);
  WettedSection middle = step.middle;
  if (get_sign_bits(ends.middle_filling - filling) != 0) {
    TablePosition position;
    locate_filling(lanes, filling, position);
    middle = evaluate_section(lanes, shapes, filling, position);
  }
  const Floats volume_ml =
      filling_sum > 2 * kMinFilling ? lanes.get(&ConduitBlock::middle_volume_ml) * middle.area : 0;
  // It also holds the last quarter of the conduit above a free fall, which no node does.
  const Floats fall_part = min(ends.fall_filling / filling_sum, 0.5F);
  const Floats deficit_ml =
      volume_ml + volume_ml * fall_part - convert_to_floats(load_longs(links.middle_volumes_ml + lanes.slot));
  // A draw lowers an end, and so the volume that is due, by the top width, which is area / celerity^2.
  const Floats compliance =
      levels.from_compliance + ends.to_share * (levels.to_compliance - levels.from_compliance);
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
                                             ConduitTables tables, LinkArrays links, size_t first_slot) {
  const ShapeTables& shapes = tables.shapes;
  const auto get_flow = [&](ConduitLanes lanes) { return load(links.flows_m3s + lanes.slot); };
  run_stages<ConduitStep>(
      blocks, block_count, first_slot,
      [&](ConduitLanes lanes, ConduitStep& step) {
        locate_flow(lanes, get_flow(lanes), step);
        step.levels = read_levels(lanes, links);
      },
      [&](ConduitLanes lanes, ConduitStep& step) {
        step.ends = apply_free_fall(lanes, step.levels, compute_fall_filling(shapes, step), get_flow(lanes),
                                    tables.max_end_filling);
      },
      [&](ConduitLanes lanes, ConduitStep& step) {
        locate_filling(lanes, step.ends.from_filling, step.entry_position);
        locate_filling(lanes, step.ends.middle_filling, step.middle_position);
        locate_filling(lanes, step.ends.to_filling, step.exit_position);
      },
      [&](ConduitLanes lanes, ConduitStep& step) {
        step.entry = evaluate_section(lanes, shapes, step.ends.from_filling, step.entry_position);
        step.middle = evaluate_section(lanes, shapes, step.ends.middle_filling, step.middle_position);
        step.exit_area = evaluate_area(shapes, step.ends.to_filling, step.exit_position);
      },
      [&](ConduitLanes lanes, ConduitStep& step) {
        step.terms = compute_momentum_terms(lanes, tables, step, get_flow(lanes));
        step.draw_ml = compute_middle_draw_ml(lanes, shapes, step, links);
      },
      [&](ConduitLanes lanes, ConduitStep& step) {
        step.momentum = solve_momentum(step.terms);
        step.forward_limit = compute_forward_limit(lanes, step.ends, step.entry, get_flow(lanes));
      },
      [&](ConduitLanes lanes, ConduitStep& step) {
        step.demand = limit_flow(lanes, step.levels, step.ends, step.momentum, step.forward_limit);
      },
      [&](ConduitLanes lanes, ConduitStep& step) {
        store_transfers(lanes.slot, commit_flows(lanes, step.demand, links), step.draw_ml, step.ends.to_share,
                        links);
      });
}

}  // namespace stormmesh::native::STORMMESH_SIMD_NAMESPACE

// One step of the orifices, by the equations of SWMM's reference manual, volume II.
#pragma once

#include "model/plant/native/kernels/flow_commit.h"

namespace stormmesh::native::STORMMESH_SIMD_NAMESPACE {

using OrificeLanes = Lanes<const OrificeBlock>;

// Heads are measured from the crest.
struct OrificeHeads {
  Floats headwater;
  Floats tailwater;
  Floats direction;      // 1, -1, or 0 where the higher side is dry.
  Floats compliance;     // Of the ends whose depth the flow feels.
  Floats free_fraction;  // 1 - (tailwater / headwater)^1.5
};

inline OrificeHeads read_heads(OrificeLanes lanes, const LinkArrays& links) {
  const auto [from_depth, from_compliance] = gather_pairs(links.signals, links.from_stores + lanes.slot);
  const auto [to_depth, to_compliance] = gather_pairs(links.signals, links.to_stores + lanes.slot);
  const Floats from_head = max(from_depth - lanes.get(&OrificeBlock::from_crest_m), 0);
  const Floats to_head = max(to_depth - lanes.get(&OrificeBlock::to_crest_m), 0);
  const Floats headwater = max(from_head, to_head);
  const Floats tailwater = min(from_head, to_head);
  const Floats submergence = tailwater / max(headwater, kMinDepthM);
  return {.headwater = headwater,
          .tailwater = tailwater,
          .direction = from_head >= to_head ? 1 : (to_depth > kMinDepthM ? broadcast(-1) : 0),
          .compliance = tailwater > 0 ? from_compliance + to_compliance
                                      : (from_head >= to_head ? from_compliance : to_compliance),
          .free_fraction = 1 - submergence * sqrt(submergence)};
}

// An opening that is not yet full is a weir, which Villemonte's factor corrects for tailwater.
inline FlowDemand compute_orifice_demand(OrificeLanes lanes, const OrificeHeads& heads,
                                         Floats villemonte_factor) {
  const Floats centre = lanes.get(&OrificeBlock::centre_m);
  const Floats full_head = lanes.get(&OrificeBlock::full_head_m);
  const Floats difference = heads.headwater - heads.tailwater;
  const Floats filling = (centre > 0 ? heads.headwater : difference) / full_head;
  const Floats driving_head =
      filling < 1 ? (full_head - centre) * filling : heads.headwater - max(heads.tailwater, centre);
  const Floats flow = lanes.get(&OrificeBlock::coefficient) * sqrt(driving_head) *
                      (filling < 1 ? filling * villemonte_factor : 1);
  const Floats conductance =
      (filling < 1 ? 1.5F * flow : flow) / max(filling < 1 ? difference : driving_head, kMinDepthM);
  // At equal heads a drowned opening is stiffest, although its flow is 0. The factor is kMinDepthM^-0.5.
  const Floats max_conductance = filling < 1 ? conductance : lanes.get(&OrificeBlock::coefficient) * 316.0F;
  return {heads.direction * flow,
          1 + (driving_head < kMinDepthM ? max_conductance : conductance) * heads.compliance};
}

[[gnu::flatten]] inline void update_orifices(const OrificeBlock* blocks, size_t block_count, LinkArrays links,
                                             size_t first_slot) {
  struct OrificeStep {
    OrificeHeads heads;
    Floats logarithm;
    Floats villemonte_factor;
    FlowDemand demand;
  };
  run_stages<OrificeStep>(
      blocks, block_count, first_slot,
      [&](OrificeLanes lanes, OrificeStep& step) { step.heads = read_heads(lanes, links); },
      [&](OrificeLanes /*lanes*/, OrificeStep& step) {
        step.logarithm = begin_power(step.heads.free_fraction);
      },
      [&](OrificeLanes /*lanes*/, OrificeStep& step) {
        step.villemonte_factor = finish_power(step.heads.free_fraction, step.logarithm, 0.385F);
      },
      [&](OrificeLanes lanes, OrificeStep& step) {
        step.demand = compute_orifice_demand(lanes, step.heads, step.villemonte_factor);
      },
      [&](OrificeLanes lanes, OrificeStep& step) {
        const LongPair transfer = commit_flows(lanes, step.demand, links);
        store_longs(links.from_transfers_ml + lanes.slot, transfer);
        store_longs(links.to_transfers_ml + lanes.slot, transfer);
        store_longs(links.totals_ml + lanes.slot, load_longs(links.totals_ml + lanes.slot) + transfer);
      });
}

}  // namespace stormmesh::native::STORMMESH_SIMD_NAMESPACE

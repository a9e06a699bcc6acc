// Depth from volume in the stores, and runoff from depth on the land.
#pragma once

#include "plant/native/kernels/simd.h"

namespace stormmesh::native::STORMMESH_SIMD_NAMESPACE {

// Returns a bit for each lane whose volume is outside its segment.
inline uint32_t update_store_lanes(const StoreBlock& block, size_t lane, const StoreArrays& stores,
                                   size_t first_store) {
  const Floats volume = convert_to_floats(load_longs(stores.volumes_ml + first_store)) * float{1 / kMlPerM3};
  const Floats excess = volume - load(block.low_volume_m3 + lane);
  const Floats low_area = load(block.low_area_m2 + lane);
  const Floats area = sqrt(max(low_area * low_area + 2 * load(block.area_slope_m + lane) * excess, 1e-6F));
  const Floats depth = load(block.low_depth_m + lane) + 2 * excess / (low_area + area);
  // By volume: a store that has just spread into a wide channel will not rise as it did in the shaft below.
  const Floats per_area = 1 / area;
  const Floats predicted = depth + (volume - load(stores.previous_volumes_m3 + first_store)) * per_area;
  store(stores.volumes_m3 + first_store, volume);
  store(stores.depths_m + first_store, depth);
  const auto [low_signals, high_signals] =
      interleave(predicted, load(block.compliance_scale_s + lane) * per_area);
  store(stores.signals + first_store, low_signals);
  store(stores.signals + first_store + kWidth / 2, high_signals);
  const uint32_t below_high_bits = get_sign_bits(volume - load(block.high_volume_m3 + lane));
  return get_sign_bits(excess) | (below_high_bits ^ ((1U << kWidth) - 1));
}

inline size_t update_stores(const StoreBlock* blocks, size_t block_count, StoreArrays stores,
                            size_t first_store, uint32_t* stale_stores) {
  size_t stale_count = 0;
  for (size_t index = 0; index < block_count; ++index) {
    for (size_t lane = 0; lane < kLaneCount; lane += kWidth) {
      const size_t store_index = first_store + index * kLaneCount + lane;
      for (uint32_t bits = update_store_lanes(blocks[index], lane, stores, store_index); bits != 0;
           bits &= bits - 1) {
        stale_stores[stale_count++] = store_index + __builtin_ctz(bits);
      }
    }
  }
  return stale_count;
}

inline constexpr int kRunoffSubstepCount = 3;

// Linearly implicit with a weight of 3/5: close to the trapezoidal rule, and it cannot overshoot an empty
// reservoir however fast that drains.
inline void drain_subarea_lanes(SubareaBlock& block, size_t lane, float substep_s, bool is_first_substep) {
  const Floats supply = load(block.supply_m + lane) * (1.0F / kRunoffSubstepCount);
  const Floats depth = load(block.depth_m + lane);
  const Floats excess = depth - load(block.depression_m + lane);
  const Floats rate = load(block.outflow_gain + lane) * substep_s * compute_power(excess, 2.0F / 3);
  const Floats outflow = max((excess + supply) * (rate / (1 + rate)), 0);
  store(block.depth_m + lane, max(depth + supply - outflow, 0));
  store(block.runoff_m + lane, is_first_substep ? outflow : load(block.runoff_m + lane) + outflow);
}

inline void update_subareas(SubareaBlock* blocks, size_t block_count, float interval_s) {
  for (int substep = 0; substep < kRunoffSubstepCount; ++substep) {
    for (size_t index = 0; index < block_count; ++index) {
      for (size_t lane = 0; lane < kLaneCount; lane += kWidth) {
        drain_subarea_lanes(blocks[index], lane, interval_s / kRunoffSubstepCount, substep == 0);
      }
    }
  }
}

}  // namespace stormmesh::native::STORMMESH_SIMD_NAMESPACE

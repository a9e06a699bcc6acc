// Volume and depth in the stores, and runoff from depth on the land.
#pragma once

#include "model/plant/native/kernels/stages.h"

namespace stormmesh::native::STORMMESH_SIMD_NAMESPACE {

[[gnu::flatten]] inline void add_inflows(int64_t* volumes_ml, StoreInflows inflows, LinkArrays links,
                                         size_t begin, size_t end) {
#pragma GCC unroll 2
  for (size_t index = begin; index < end; index += kWidth / 2) {
    store(volumes_ml + index, load<Longs>(volumes_ml + index) + load<Longs>(inflows.intakes_ml + index) +
                                  gather_longs(links.to_transfers_ml, inflows.entering_slots + index) -
                                  gather_longs(links.from_transfers_ml, inflows.leaving_slots + index));
  }
}

using StoreLanes = Lanes<const StoreBlock>;

struct StoreStep {
  Floats excess_m3;  // Above the start of the segment.
  Floats area_m2;
};

// Returns a bit for each lane whose volume is outside its segment.
inline uint32_t find_store_area(StoreLanes lanes, const StoreArrays& stores, StoreStep& step) {
  const Floats volume = convert_to_floats(load_longs(stores.volumes_ml + lanes.slot)) * float{1 / kMlPerM3};
  const Floats low_area = lanes.get(&StoreBlock::low_area_m2);
  store(stores.volumes_m3 + lanes.slot, volume);
  step.excess_m3 = volume - lanes.get(&StoreBlock::low_volume_m3);
  step.area_m2 =
      sqrt(max(low_area * low_area + 2 * lanes.get(&StoreBlock::area_slope_m) * step.excess_m3, 1e-6F));
  const uint32_t below_high_bits = get_sign_bits(volume - lanes.get(&StoreBlock::high_volume_m3));
  return get_sign_bits(step.excess_m3) | (below_high_bits ^ ((1U << kWidth) - 1));
}

inline void set_store_depth(StoreLanes lanes, const StoreArrays& stores, const StoreStep& step) {
  const Floats depth = lanes.get(&StoreBlock::low_depth_m) +
                       2 * step.excess_m3 / (lanes.get(&StoreBlock::low_area_m2) + step.area_m2);
  // By volume: a store that has just spread into a wide channel will not rise as it did in the shaft below.
  const Floats per_area = 1 / step.area_m2;
  const Floats gain_m3 = load(stores.volumes_m3 + lanes.slot) - load(stores.previous_volumes_m3 + lanes.slot);
  store(stores.depths_m + lanes.slot, depth);
  const Floats predicted_depth =
      max(depth + gain_m3 * per_area, lanes.get(&StoreBlock::min_predicted_depth_m));
  const auto [low_signals, high_signals] =
      interleave(predicted_depth, lanes.get(&StoreBlock::compliance_scale_s) * per_area);
  store(stores.signals + lanes.slot, low_signals);
  store(stores.signals + lanes.slot + kWidth / 2, high_signals);
}

[[gnu::flatten]] inline size_t update_stores(const StoreBlock* blocks, size_t block_count, StoreArrays stores,
                                             size_t first_store, uint32_t* stale_stores) {
  size_t stale_count = 0;
  run_stages<StoreStep>(
      blocks, block_count, first_store,
      [&](StoreLanes lanes, StoreStep& step) {
        for (uint32_t bits = find_store_area(lanes, stores, step); bits != 0; bits &= bits - 1) {
          stale_stores[stale_count++] = lanes.slot + __builtin_ctz(bits);
        }
      },
      [&](StoreLanes lanes, StoreStep& step) { set_store_depth(lanes, stores, step); });
  return stale_count;
}

using SubareaLanes = Lanes<SubareaBlock>;

inline Floats get_excess_m(SubareaLanes lanes) {
  return lanes.get(&SubareaBlock::depth_m) - lanes.get(&SubareaBlock::depression_m);
}

// Linearly implicit with a weight of 3/5: close to the trapezoidal rule, and it cannot overshoot an empty
// reservoir however fast that drains. `power` is the excess depth to the power 2/3.
inline void drain_subarea(SubareaLanes lanes, Floats power, float substep_s, Floats supply_m) {
  const Floats rate = lanes.get(&SubareaBlock::outflow_gain) * substep_s * power;
  const Floats outflow = max((get_excess_m(lanes) + supply_m) * (rate / (1 + rate)), 0);
  lanes.set(&SubareaBlock::depth_m, max(lanes.get(&SubareaBlock::depth_m) + supply_m - outflow, 0));
  lanes.set(&SubareaBlock::runoff_m, lanes.get(&SubareaBlock::runoff_m) + outflow);
}

[[gnu::flatten]] inline void update_subareas(SubareaBlock* blocks, size_t block_count, float interval_s) {
  constexpr int kSubstepCount = 3;
  for (int substep = 0; substep < kSubstepCount; ++substep) {
    run_stages<Floats>(
        blocks, block_count, 0,
        [](SubareaLanes lanes, Floats& power) { power = begin_power(get_excess_m(lanes)); },
        [](SubareaLanes lanes, Floats& power) { power = finish_power(get_excess_m(lanes), power, 2.0F / 3); },
        [&](SubareaLanes lanes, Floats& power) {
          drain_subarea(lanes, power, interval_s / kSubstepCount,
                        lanes.get(&SubareaBlock::supply_m) * (1.0F / kSubstepCount));
        });
  }
}

}  // namespace stormmesh::native::STORMMESH_SIMD_NAMESPACE

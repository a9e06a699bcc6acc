// What the kernels of all links share.
#pragma once

#include "plant/native/kernels/simd.h"

namespace stormmesh::native::STORMMESH_SIMD_NAMESPACE {

// Keeps divisions finite in a dry link.
inline constexpr float kMinDepthM = 1e-5F;
// Smaller flows move no millilitre in a step, and would decay into subnormal numbers.
inline constexpr float kMinFlowM3s = 1e-9F;

// One vector's worth of the links in a block.
template <typename Block>
struct Lanes {
  const Block& block;
  size_t lane;
  size_t slot;

  Floats get(const float (Block::*field)[kLaneCount]) const { return load((block.*field) + lane); }
};

// A flow law is one chain of several hundred cycles, more than the processor can look past. So it runs in
// stages, each over a batch of vectors whose chains then overlap (journal/plant-speed.md).
template <typename Block>
class Batch {
 public:
  static constexpr size_t kMaxBlockCount = 8;
  static constexpr size_t kMaxVectorCount = kMaxBlockCount * kLaneCount / kWidth;

  Batch(const Block* blocks, size_t block_count, size_t first_slot)
      : blocks_(blocks),
        vector_count_((block_count < kMaxBlockCount ? block_count : kMaxBlockCount) * kLaneCount / kWidth),
        first_slot_(first_slot) {}

  // Calls stage(index, lanes) for each vector.
  template <typename Stage>
  void run(Stage stage) const {
    for (size_t index = 0; index < vector_count_; ++index) {
      const size_t item = index * kWidth;
      stage(index, Lanes<Block>{blocks_[item / kLaneCount], item % kLaneCount, first_slot_ + item});
    }
  }

 private:
  const Block* blocks_;
  size_t vector_count_;
  size_t first_slot_;
};

// A link's flow if the depths stayed as they are, and how strongly the depths would answer an error in it.
struct FlowDemand {
  Floats flow_m3s;
  Floats loop_gain;
};

// Moves each flow toward its demand, as far as stability allows, and returns the step's transfer.
template <typename Block>
LongPair commit_flows(Lanes<Block> lanes, const FlowDemand& demand, const LinkArrays& links) {
  const Floats old_flow = load(links.flows_m3s + lanes.slot);
  const Floats relaxed =
      old_flow + (demand.flow_m3s - old_flow) * (kMaxLoopGain / max(demand.loop_gain, kMaxLoopGain));
  const Floats bounded = min(max(relaxed, lanes.get(&Block::min_flow_m3s)), lanes.get(&Block::max_flow_m3s));
  const Floats flow = abs(bounded) < kMinFlowM3s ? 0 : bounded;
  store(links.flows_m3s + lanes.slot, flow);
  return round_to_longs(flow * links.ml_per_m3s);
}

}  // namespace stormmesh::native::STORMMESH_SIMD_NAMESPACE

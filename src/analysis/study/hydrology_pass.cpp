#include "analysis/study/hydrology_pass.h"

#include <algorithm>
#include <cmath>

#include "analysis/study/record_cuts.h"
#include "platform/support/serialiser.h"

namespace stormmesh {

// Each thread computes the weather for itself, which costs as much as some tens of subcatchments.
constexpr size_t kMinCatchmentsPerThread = 256;

HydrologyPass::HydrologyPass(const City& city, size_t max_thread_count)
    : inflows_(city.model),
      thread_count_(
          std::clamp<size_t>(city.model.subcatchments.size() / kMinCatchmentsPerThread, 1, max_thread_count)),
      time_ms_(-std::llround(std::ceil(city.scenario.warmup_h * 3600 / native::kForcingIntervalS)) *
               native::kForcingIntervalMs) {}

std::vector<std::byte> HydrologyPass::advance_to_cut(int64_t cut_ms) {
  inflows_.run_intervals(time_ms_, cut_ms - kSegmentWarmupMs, thread_count_);
  time_ms_ = cut_ms - kSegmentWarmupMs;
  BinaryWriter writer;
  inflows_.transfer_state(writer);
  return writer.take_bytes();
}

void HydrologyPass::restore_cut(int64_t cut_ms, std::span<const std::byte> state) {
  BinaryReader reader(state);
  inflows_.transfer_state(reader);
  time_ms_ = cut_ms - kSegmentWarmupMs;
}

bool has_coupled_hydrology(const Model& model) {
  const auto depends_on_node = [](const Aquifer& aquifer) {
    return aquifer.fixed_node_depth_m == 0 && (aquifer.a2 != 0 || aquifer.a3 != 0 || aquifer.added_flow);
  };
  return std::ranges::any_of(model.aquifers, depends_on_node) ||
         std::ranges::any_of(model.nodes,
                             [](const Node& node) { return node.outfall.route_to_subcatchment != kNoIndex; });
}

}  // namespace stormmesh

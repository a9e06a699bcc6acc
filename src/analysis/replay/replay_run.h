// One simulation of a recorded period, which starts a day early to meet it in the right state.
#pragma once

#include <cstdint>
#include <memory>
#include <nlohmann/json.hpp>
#include <span>
#include <vector>

#include "analysis/replay/recorded_period.h"
#include "model/city/city.h"
#include "model/commissioning/commissioning.h"

namespace stormmesh {

inline constexpr int64_t kReplayLeadMs = 24 * 3'600'000;

// Equal parts of the period, for its charts.
struct FrameGrid {
  int64_t frame_ms = 0;
  int64_t frame_count = 0;

  size_t find_value_index(size_t site, int64_t time_ms) const {
    return site * frame_count + std::min(time_ms / frame_ms, frame_count - 1);
  }
};

// Of the period alone.
struct ReplayOutcome {
  std::vector<int64_t> outflows_ml;  // By node.
  int64_t final_storage_ml = 0;
  std::vector<int32_t> peak_depths_mm;  // By FrameGrid::find_value_index() of the city's sites.
  std::vector<float> sampled_depths_m;  // For each of the `samples` that were asked for.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ReplayOutcome, outflows_ml, final_storage_ml, peak_depths_mm,
                                   sampled_depths_m)

// `city` starts kReplayLeadMs before the period, and `commissioning` is null for `passive`. The `samples`
// ascend, and have the city's site indices. With an empty `grid`, no peaks are kept.
ReplayOutcome simulate_period(const City& city, std::shared_ptr<const Commissioning> commissioning,
                              FrameGrid grid, std::span<const LevelSample> samples);

}  // namespace stormmesh

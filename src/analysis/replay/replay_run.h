// One simulation of a recorded period.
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
  int64_t ponded_ml = 0;             // The sum of each pond's peak in each storm.
  int64_t final_storage_ml = 0;
  std::vector<int32_t> peak_depths_mm;  // By FrameGrid::find_value_index() of the city's sites.
  std::vector<float> sampled_depths_m;  // For each of the `samples` that were asked for.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ReplayOutcome, outflows_ml, ponded_ml, final_storage_ml, peak_depths_mm,
                                   sampled_depths_m)

// `city` starts kReplayLeadMs before the period. The `samples` ascend, and have the city's site indices. With
// an empty `grid`, no peaks are kept. The `settings` ascend, and number the actuators through all of the
// city's sites. The controllers get them as orders.
ReplayOutcome simulate_controllers(City city, std::shared_ptr<const Commissioning> commissioning,
                                   std::span<const ActuatorSetting> settings, FrameGrid grid);
// Without controllers.
ReplayOutcome simulate_settings(const City& city, std::span<const ActuatorSetting> settings, FrameGrid grid,
                                std::span<const LevelSample> samples);

}  // namespace stormmesh

// Divides a run into its storms. They follow from the input alone, so every policy has the same.
#pragma once

#include <cstdint>
#include <vector>

#include "model/city/model.h"
#include "model/plant/rain_record.h"

namespace stormmesh {

// Rain within this time of the last belongs to the same storm.
inline constexpr int64_t kStormDrainMs = 12 * int64_t{3'600'000};

// A storm and the dry weather after it, until the next storm or the end of the run. Times are whole minutes.
struct StormPeriod {
  int64_t start_ms = 0;
  int64_t inflow_end_ms = 0;  // Later inflow is dry weather's, and not the storm's.

  bool operator==(const StormPeriod&) const = default;
};

// The storms of `rain`, ascending, each from its first rain to its last at its mean intensity.
std::vector<RainInterval> split_storms(const RainRecord& rain);

// Ascending, and the first starts at 0. docs/comparison.md states the rules.
std::vector<StormPeriod> list_storm_periods(const Model& model);

}  // namespace stormmesh

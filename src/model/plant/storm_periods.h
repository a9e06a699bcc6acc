// Divides a run into its storms. They follow from the input alone, so every policy has the same.
#pragma once

#include <cstdint>
#include <vector>

#include "model/city/model.h"
#include "model/plant/rain_record.h"

namespace stormmesh {

// Rain within this time of the last belongs to the same storm.
inline constexpr int64_t kStormDrainMs = 12 * int64_t{3'600'000};

// The storms of `rain`, ascending, each from its first rain to its last at its mean intensity.
std::vector<RainInterval> split_storms(const RainRecord& rain);

// Ascending, and the first starts at 0. docs/comparison.md states the rules.
std::vector<StormPeriod> list_storm_periods(const Model& model);
// Whether the first of those periods precedes every storm.
bool has_dry_start(const Model& model);

}  // namespace stormmesh

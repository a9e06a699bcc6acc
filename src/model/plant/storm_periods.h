// Divides a run into its storms. They follow from the input alone, so every policy has the same.
#pragma once

#include <cstdint>
#include <vector>

#include "model/city/model.h"

namespace stormmesh {

// A storm and the dry weather after it, until the next storm or the end of the run. Times are whole minutes.
struct StormPeriod {
  int64_t start_ms = 0;
  int64_t inflow_end_ms = 0;  // Later inflow is dry weather's, and not the storm's.

  bool operator==(const StormPeriod&) const = default;
};

// Ascending, and the first starts at 0. docs/comparison.md states the rules.
std::vector<StormPeriod> list_storm_periods(const Model& model);

}  // namespace stormmesh

// The states through which the schedule in a model's control rules passes.
#pragma once

#include <cstdint>
#include <vector>

#include "model/city/model.h"

namespace stormmesh {

// The longest-lasting states that follow a scheduled event of the model's first week, in the order of time.
// Each lasts a third of that week, or of a day if a rule reads the clock time, and is given as
// NativeOptions::rule_clocks_ms. Empty for a model without such events.
std::vector<std::vector<int64_t>> list_schedule_states(const Model& model);

}  // namespace stormmesh

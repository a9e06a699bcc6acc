// The least storage that would save a given spill without control. docs/study.md states the method.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

namespace stormmesh {

// A tank at an outfall catches up to its volume of each spill event there, and is empty before the next.
// Returns the volumes, by the keys of `event_volumes_ml`, whose sum is the least that catches `saving_ml`, or
// all the spill if that is less.
std::map<uint32_t, int64_t> size_equivalent_tanks(
    const std::map<uint32_t, std::vector<int64_t>>& event_volumes_ml, int64_t saving_ml);

}  // namespace stormmesh

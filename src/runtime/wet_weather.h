// Which decisions count as wet-weather ones in the statistics. Only hosts know this; controllers never do.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "city/model.h"

namespace stormmesh {

struct TimeInterval {
  int64_t start_ms = 0;
  int64_t end_ms = 0;
};

// The times with rain at any gauge, then or in the 3 hours before: disjoint and ascending. For a model
// without rain, whose storm is in its inflows, the whole run.
std::vector<TimeInterval> find_wet_intervals(const Model& model);

bool contains_time(std::span<const TimeInterval> intervals, int64_t time_ms);
// The first start or end of an interval after `time_ms`, or INT64_MAX.
int64_t find_next_boundary_ms(std::span<const TimeInterval> intervals, int64_t time_ms);

}  // namespace stormmesh

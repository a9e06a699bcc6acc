#pragma once

#include <cstdint>

#include "model/city/city.h"

namespace stormmesh {

// Returns `city` with its start moved `start_s` later, so that one storm of a long record can run by itself
// on the native plant. Rain, series, temperatures, tides and rules keep their dates, and later rain is
// dropped. The scenario's faults and orders are dropped.
City cut_time_window(City city, int64_t start_s, int64_t duration_s, double warmup_h);

}  // namespace stormmesh

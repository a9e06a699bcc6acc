// Dates a totaliser's readings when the site's clock was wrong for a while.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "services/historian/store/record_table.h"

namespace stormmesh {

// For each of `readings`, which are in the order of the site's log: what to add to its time so that no boot's
// readings start before those of the boot before it, or end after `now_ms`. Times within a boot keep their
// differences, since they run on a monotonic clock.
std::vector<int64_t> compute_time_corrections(std::span<const StoredRecord> readings, int64_t now_ms);

}  // namespace stormmesh

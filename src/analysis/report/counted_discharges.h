// Which parts of a spill reach the flow that the 12/24 rule counts.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace stormmesh {

// The rise between two readings.
struct Discharge {
  int64_t start_ms = 0;
  int64_t end_ms = 0;
  int64_t volume_ml = 0;
  bool is_watched = false;  // The logger read the meter throughout.
  int64_t skipped_ms = 0;   // See Spill.
  bool is_undated = false;  // The water spilled at some time in an outage that is longer than a restart.
};

// `spill` is one spill's discharges in the order of time. Its meter shows water late by up to `max_pause_ms`.
std::vector<Discharge> select_counted_discharges(std::span<const Discharge> spill, int64_t max_pause_ms);

}  // namespace stormmesh

// What a report takes from the historian, in one pass over its records.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "analysis/report/mode_history.h"
#include "analysis/report/revocations.h"
#include "analysis/report/spills.h"

namespace stormmesh {

// A report holds the sites' events for this long, so that its size does not grow with the run's duration.
inline constexpr int64_t kEventWindowMs = 48 * int64_t{3'600'000};

struct RunLog {
  ModeHistory modes;
  ModeHistory permits;
  RevocationCounter revocations;
  std::vector<SpillFinder> outfalls;  // By name.
  std::vector<StoredRecord> events;
  std::vector<StoredOrder> orders;
  std::vector<ActiveOrderStatus> active_orders;  // At the last frame.
  size_t incomplete_log_count = 0;
};

// `frames` is not empty. It and `faults` must outlive the result. The events begin at `events_from_ms`.
RunLog read_run_log(const HistorianReader& reader, std::span<const TimeSeriesFrame> frames,
                    std::span<const Fault> faults, int64_t duration_ms, int64_t events_from_ms);

}  // namespace stormmesh

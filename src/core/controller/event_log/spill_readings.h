// P3: the periods of spill readings, and how one gets into the log.
#pragma once

#include <algorithm>
#include <cstdint>

#include "core/controller/event_log/event_log.h"
#include "core/protocol/reading_context.h"

namespace stormmesh {

// P3 asks for a reading every 60 s while a spill lasts.
inline constexpr int64_t kSpillReadingPeriodMs = 60'000;
// Dry readings at river overflows are the evidence of coverage: they show that the monitor was working.
inline constexpr int64_t kIdleReadingPeriodMs = 900'000;

// A spill has ended if its meter has not moved for this long.
constexpr int64_t compute_max_pause_ms(int64_t refresh_ms, int64_t resolution_ml) {
  return std::max(refresh_ms, std::min(resolution_ml / kMinFlowMlPerMs, kIdleReadingPeriodMs));
}

// The first multiple of `period_ms` after `time_ms`.
constexpr int64_t get_next_reading_ms(int64_t time_ms, int64_t period_ms) {
  return (time_ms / period_ms + 1) * period_ms;
}

// Returns false if the reading is skipped for lack of space. Its volume is then in the next one.
inline bool append_reading(const Record& record, EventLog& log) {
  return log.get_free_count() > log.get_capacity() / LogConfig::kReserveDivisor && log.append(record);
}

}  // namespace stormmesh

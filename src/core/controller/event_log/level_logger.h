// P3: logs when an outfall without a meter spills, by the site's level. Each record describes the level since
// the previous one, so a lost record leaves its interval unknown.
#pragma once

#include <cstdint>

#include "core/controller/event_log/crest_monitor.h"
#include "core/controller/event_log/event_log.h"

namespace stormmesh {

class LevelLogger {
 public:
  // Call after each sample of `monitor`. Returns whether it has logged the start of a spill.
  bool log_level(const CrestMonitor& monitor, int64_t now_ms, EventLog& log);

 private:
  int64_t reading_ms_ = kNeverMs;            // Of the last record.
  int64_t logged_ms_ = kNeverMs;             // When it was logged.
  SpillPhase phase_ = SpillPhase::kNoLevel;  // Since `reading_ms_`.
};

}  // namespace stormmesh

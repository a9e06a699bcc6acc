#pragma once

#include <cstdint>

#include "core/protocol/site_io.h"

namespace stormmesh {

// A smaller flow is a trickle, which adds to an outfall's volume and duration but not to its count. It is
// 3.6 m3 an hour, and stands under 1 cm over a crest of 1 m, which a level sensor cannot tell from no spill.
inline constexpr int64_t kMinCountedFlowLps = 1;
// A flow is the mean between two of the readings that a site logs: at a spill's first sample, at each
// multiple of this period, and at its last sample.
inline constexpr int64_t kFlowPeriodMs = 60'000;

inline bool is_counted_flow(int64_t volume_ml, int64_t duration_ms) {
  return volume_ml >= kMinCountedFlowLps * duration_ms;
}

// England's 12/24 rule for one outfall. The first discharge opens a block of 12 hours, and blocks of 24 hours
// follow. Each block with a discharge counts once, and the first block without one ends the sequence.
class SpillCounter {
 public:
  SpillCounter() = default;
  explicit SpillCounter(int64_t counted_until_ms) : counted_until_ms_(counted_until_ms) {}

  // The end of the last block that has counted.
  int64_t get_counted_until_ms() const { return counted_until_ms_; }
  // Returns what the discharge adds to the count. Discharges must come in the order of time.
  int count_discharge(int64_t start_ms, int64_t end_ms) {
    int count = 0;
    if (start_ms >= counted_until_ms_ + kLaterBlockMs) {
      counted_until_ms_ = start_ms + kFirstBlockMs;
      ++count;
    }
    for (; end_ms > counted_until_ms_; counted_until_ms_ += kLaterBlockMs) {
      ++count;
    }
    return count;
  }

 private:
  static constexpr int64_t kFirstBlockMs = 12 * 3'600'000;
  static constexpr int64_t kLaterBlockMs = 24 * 3'600'000;

  int64_t counted_until_ms_ = kNeverMs;
};

}  // namespace stormmesh

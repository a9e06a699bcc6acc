// A period on the I/O clock.
#pragma once

#include <algorithm>
#include <cstdint>

namespace stormmesh {

inline constexpr int64_t kHourLengthMs = 3'600'000;
inline constexpr int64_t kDayLengthMs = 24 * kHourLengthMs;

// It includes `from_ms` and excludes `to_ms`. The default is all time.
struct TimeRange {
  int64_t from_ms = INT64_MIN;
  int64_t to_ms = INT64_MAX;

  bool operator==(const TimeRange&) const = default;
  bool contains(int64_t time_ms) const { return time_ms >= from_ms && time_ms < to_ms; }
  int64_t clamp_ms(int64_t time_ms) const { return std::clamp(time_ms, from_ms, to_ms); }
  // The length of the part of [`start_ms`, `end_ms`] that lies in this range.
  int64_t compute_overlap_ms(int64_t start_ms, int64_t end_ms) const {
    return clamp_ms(end_ms) - clamp_ms(start_ms);
  }
};

}  // namespace stormmesh

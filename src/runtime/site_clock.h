#pragma once

#include <algorithm>
#include <cstdint>

#include "protocol/units.h"

namespace stormmesh {

// A controller's monotonic clock as a function of the I/O clock: an arbitrary origin and a rate error.
class SiteClock {
 public:
  // The clock reads `instant` at `now_ms`, and runs at the new rate from then on.
  void set(int64_t now_ms, Instant instant, int32_t drift_ppm) {
    const double drift = drift_ppm / 1e6;
    drift_ = static_cast<int32_t>(drift * kDriftScale);
    inverse_drift_ = static_cast<int32_t>(-drift / (1 + drift) * kDriftScale);
    origin_ = instant - Duration(add_drift(now_ms, drift_));
  }

  Instant read_at(int64_t time_ms) const { return origin_ + Duration(add_drift(time_ms, drift_)); }

  // The first time from `from_ms` on at which the clock reads `instant` or later, if its rate does not
  // change. `instant` is at most a day ahead.
  int64_t find_time_ms(Instant instant, int64_t from_ms) const {
    const Instant from = read_at(from_ms);
    const Instant target = std::max(instant, from);
    // The estimate is nearly always early by 0 to 3 ms. Counting those is faster than an unpredictable loop.
    const int64_t early_ms = from_ms + add_drift((target - from).count(), inverse_drift_) - 1;
    int64_t time_ms = early_ms;
    for (int64_t offset_ms = 0; offset_ms < 3; ++offset_ms) {
      time_ms += read_at(early_ms + offset_ms) < target ? 1 : 0;
    }
    while (read_at(time_ms) < target) [[unlikely]] {
      ++time_ms;
    }
    return std::max(time_ms, from_ms);
  }

  bool operator==(const SiteClock&) const = default;

 private:
  static constexpr int kDriftBitCount = 28;
  static constexpr double kDriftScale = 1 << kDriftBitCount;

  static int64_t add_drift(int64_t time_ms, int32_t drift) {
    return time_ms + (time_ms * drift >> kDriftBitCount);
  }

  Instant origin_;
  int32_t drift_ = 0;  // These two are fixed-point fractions.
  int32_t inverse_drift_ = 0;
};

}  // namespace stormmesh

#pragma once

#include <cstdint>

#include "protocol/units.h"

namespace stormmesh {

// A controller's monotonic clock as a function of the I/O clock: an arbitrary origin and a rate error.
class SiteClock {
 public:
  // The clock reads `origin` at `now_ms`.
  void reset(int64_t now_ms, Instant origin, int32_t drift_ppm) {
    anchor_ms_ = now_ms;
    anchor_ = origin;
    const double drift = drift_ppm / 1e6;
    drift_ = static_cast<int32_t>(drift * kDriftScale);
    inverse_drift_ = static_cast<int32_t>(-drift / (1 + drift) * kDriftScale);
  }

  // Changes the rate from `now_ms` on, without a step.
  void set_drift(int64_t now_ms, int32_t drift_ppm) { reset(now_ms, read_at(now_ms), drift_ppm); }

  Instant read_at(int64_t time_ms) const {
    return anchor_ + Duration(add_drift(time_ms - anchor_ms_, drift_));
  }

  // The first time at which the clock reads `instant` or later, if its rate does not change.
  // `instant` is within a year of the last reset.
  int64_t find_time_ms(Instant instant) const {
    int64_t time_ms = anchor_ms_ + add_drift((instant - anchor_).count(), inverse_drift_) - 1;
    while (read_at(time_ms) < instant) {
      ++time_ms;
    }
    return time_ms;
  }

 private:
  static constexpr int kDriftBitCount = 28;
  static constexpr double kDriftScale = 1 << kDriftBitCount;

  static int64_t add_drift(int64_t elapsed_ms, int32_t drift) {
    return elapsed_ms + (elapsed_ms * drift >> kDriftBitCount);
  }

  int64_t anchor_ms_ = 0;
  Instant anchor_;
  int32_t drift_ = 0;  // These two are fixed-point fractions.
  int32_t inverse_drift_ = 0;
};

}  // namespace stormmesh

// P3: tells an outage of the link to a PLC, through which its meters count on, from one of the PLC itself.
#pragma once

#include <cstdint>
#include <cstdlib>
#include <optional>

#include "core/plc/plc_fault.h"
#include "core/protocol/meter_config.h"
#include "core/protocol/site_io.h"

namespace stormmesh {

class StopDetector {
 public:
  // For each attempt to read a sample. Returns Sample::may_follow_stop.
  bool add_sample(int64_t time_ms, const std::optional<PlcFault>& fault, std::optional<uint32_t> plc_clock_ms,
                  std::optional<uint32_t> program_start_count = {}) {
    last_ms_ = last_ms_ == kNeverMs ? time_ms : last_ms_;
    if (fault) {
      failure_count_ += failure_count_ < UINT8_MAX ? 1 : 0;
      has_seen_stop_ |= fault->error == PlcError::kStoppedClock;
      return false;
    }
    const int64_t gap_ms = time_ms - last_ms_;
    const int64_t tolerance_ms = kMeterConfirmation.count() + gap_ms / kDriftDivisor;
    // A clock that restarts from over half of its range seems to have advanced, and one may run without
    // power.
    const bool has_restarted =
        program_start_count && last_start_count_ && program_start_count != last_start_count_;
    // Without a clock, failed attempts tell an outage from a pause of the controller.
    const bool may_have_stopped =
        plc_clock_ms && last_clock_ms_
            ? std::abs(static_cast<int32_t>(*plc_clock_ms - *last_clock_ms_) - gap_ms) > tolerance_ms
            : failure_count_ > 1;
    const bool may_follow_stop =
        gap_ms > kMaxBlipGapMs && (may_have_stopped || has_restarted || has_seen_stop_);
    last_ms_ = time_ms;
    last_clock_ms_ = plc_clock_ms;
    last_start_count_ = program_start_count;
    failure_count_ = 0;
    has_seen_stop_ = false;
    return may_follow_stop;
  }

 private:
  // Two clocks within 1,000 ppm diverge by at most one part in this many.
  static constexpr int64_t kDriftDivisor = 500;
  static constexpr int64_t kMaxBlipGapMs = kMeterConfirmation.count() + kSamplePeriod.count();

  int64_t last_ms_ = kNeverMs;  // Of the last sample with readings, or else of the first attempt.
  std::optional<uint32_t> last_clock_ms_;
  std::optional<uint32_t> last_start_count_;
  uint8_t failure_count_ = 0;  // These two are since then.
  bool has_seen_stop_ = false;
};

}  // namespace stormmesh

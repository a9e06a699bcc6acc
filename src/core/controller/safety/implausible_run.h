// Decides when consecutive implausible readings make a level sensor suspect.
#pragma once

#include <cstdint>

#include "core/controller/safety/sensor_monitor.h"
#include "core/protocol/site_io.h"

namespace stormmesh {

class ImplausibleRun {
 public:
  void record_reading(float depth_m, bool is_plausible) {
    first_m_ = reading_count_ == 0 ? depth_m : first_m_;
    is_rising_ = reading_count_ == 1 ? depth_m > first_m_ : is_rising_;
    may_be_surge_ =
        reading_count_ == 0 ||
        (may_be_surge_ && (is_rising_ ? depth_m - first_m_ : first_m_ - depth_m) > SensorMonitor::kMaxStepM);
    reading_count_ = is_plausible ? 0 : reading_count_ + 1;
    is_erratic_ = reading_count_ >= kSuspectJumpCount &&
                  (is_erratic_ || reading_count_ >= kSuspectSurgeCount || !may_be_surge_);
  }

  bool is_empty() const { return reading_count_ == 0; }
  // `is_jumping` if the last reading was implausible only as an unconfirmed jump.
  bool is_sensor_suspect(bool is_jumping) const {
    return is_jumping ? is_erratic_ : reading_count_ >= kSuspectSampleCount;
  }

 private:
  // A single spike is rejected without an alarm.
  static constexpr uint32_t kSuspectSampleCount = 3;
  // The surge of a pump's start or a sealing pipe moves a small manhole by over 0.5 m a sample for about 20
  // s.
  static constexpr uint32_t kSuspectJumpCount = 6;
  // By then the watchdog has expired, which is reported whatever the cause.
  static constexpr uint32_t kSuspectSurgeCount = kHeartbeatTimeout / kSamplePeriod;

  uint32_t reading_count_ = 0;
  float first_m_ = 0;
  bool is_rising_ = false;  // From the first reading to the second.
  // Every later reading was over one jump beyond the first, on the same side. An erratic gauge returns.
  bool may_be_surge_ = false;
  bool is_erratic_ = false;
};

}  // namespace stormmesh

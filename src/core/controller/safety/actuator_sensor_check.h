// P1: judges the positions and the downstream levels of a site's actuators. The control law needs them. The
// flood level, orders and the log of spills do not, and go on without them.
#pragma once

#include <algorithm>
#include <cstdint>

#include "core/protocol/site_config.h"
#include "core/protocol/site_io.h"

namespace stormmesh {

class ActuatorSensorCheck {
 public:
  void check_sample(const SiteConfig& config, const Sample& sample) {
    is_valid_ = true;
    for (size_t index = 0; index < sample.actuators.size(); ++index) {
      const ActuatorReading& reading = sample.actuators[index];
      const float range_m = config.actuators[index].outlet_range_m.value_or(kDefaultOutletRangeM);
      is_valid_ &= reading.has_valid_position && reading.downstream_depth_m >= kMinDepthM &&
                   reading.downstream_depth_m <= range_m;
    }
    score_ = std::clamp(score_ + (is_valid_ ? -1 : kFaultScore), 0, kMaxScore);
    is_suspect_ = score_ >= (is_suspect_ ? 1 : kSuspectScore);
  }

  // Whether the law may use the last sample.
  bool is_usable() const { return is_valid_ && !is_suspect_; }
  // From the third invalid sample in a row, until 2 minutes after the last.
  bool is_suspect() const { return is_suspect_; }
  bool has_recent_fault() const { return score_ > 0; }

 private:
  // Above any tide at an outfall.
  static constexpr float kDefaultOutletRangeM = 30;
  // Below any offset, and above what an I/O module gives for a broken loop.
  static constexpr float kMinDepthM = -1;
  static constexpr int kFaultScore = 3;
  static constexpr int kSuspectScore = 3 * kFaultScore;
  static constexpr int kMaxScore = 24;

  uint8_t score_ = 0;
  bool is_valid_ = true;
  bool is_suspect_ = false;
};

}  // namespace stormmesh

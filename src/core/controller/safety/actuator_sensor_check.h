// P1: judges the positions and the downstream levels of a site's actuators. The control law needs them. The
// flood level, orders and the log of spills do not, and go on without them.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "core/controller/arena.h"
#include "core/controller/control/dry_range.h"
#include "core/controller/safety/sensor_monitor.h"
#include "core/protocol/site_config.h"
#include "core/protocol/site_io.h"

namespace stormmesh {

class ActuatorSensorCheck {
 public:
  ActuatorSensorCheck(const SiteConfig& config, Arena& arena)
      : gauges_(arena.create_array<Gauge>(config.actuators.size()).data()) {}

  // A host may skip the samples between two decisions, so repeats count only if `is_decision_due`.
  void check_sample(const SiteConfig& config, const Sample& sample, bool is_decision_due) {
    is_valid_ = true;
    for (size_t index = 0; index < sample.actuators.size(); ++index) {
      const ActuatorReading& reading = sample.actuators[index];
      auto& [previous_m, repeat_count] = gauges_[index];
      if (is_decision_due) {
        const bool is_repeat =
            std::exchange(previous_m, reading.downstream_depth_m) == reading.downstream_depth_m;
        repeat_count = is_repeat ? std::min<int>(repeat_count + 1, kMaxRepeatCount) : 0;
      }
      // A pipe may stand empty, and a reading that is too low only makes the law overestimate its release.
      is_valid_ &= repeat_count < kMaxRepeatCount ||
                   config.sensor_noise_m < SensorMonitor::kMinDetectableNoiseM ||
                   reading.downstream_depth_m <= config.reach.dry_outlet_depth_m + kDryDepthMarginM;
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
  // With the least noise that SensorMonitor assumes, this many repeats have probability 3e-9.
  static constexpr int kMaxRepeatCount = 10;
  static constexpr int kFaultScore = 3;
  static constexpr int kSuspectScore = 3 * kFaultScore;
  static constexpr int kMaxScore = 24;

  struct Gauge {
    float depth_m = 0;  // Downstream, at the last decision.
    uint8_t repeat_count = 0;
  };

  Gauge* gauges_;  // One for each actuator.
  uint8_t score_ = 0;
  bool is_valid_ = true;
  bool is_suspect_ = false;
};

}  // namespace stormmesh

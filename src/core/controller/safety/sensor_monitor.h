// P1: judges whether a depth reading is plausible, from the readings alone.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

#include "core/controller/safety/spike_filter.h"
#include "core/protocol/site_config.h"

namespace stormmesh {

// A fault that lasts until the reading changes.
enum class ReadingFault : uint8_t { kNone, kFrozen, kDroppedToZero };

class SensorMonitor {
 public:
  // With noise of two quanta, two readings of a still level agree with probability 0.14, so 15
  // repeats have probability 2e-13. An empty node reads zero with probability 0.6, which needs 60.
  static constexpr float kMinDetectableNoiseM = 0.002F;
  static constexpr uint32_t kMaxRepeatCount = 15;
  static constexpr uint32_t kMaxZeroRepeatCount = 60;
  // A level that truly moves faster than this in one sample period is accepted a sample later.
  static constexpr float kMaxStepM = 0.5F;

  explicit SensorMonitor(const SiteConfig& config)
      : spike_filter_(config.sensor_noise_m),
        max_reading_m_(config.sensor_range_m + kNoiseMarginFactor * config.sensor_noise_m),
        max_step_m_(kMaxStepM + kNoiseMarginFactor * config.sensor_noise_m),
        can_detect_stuck_(config.sensor_noise_m >= kMinDetectableNoiseM) {}

  // A reading is implausible if it is out of range, if it is a jump that the next reading has not
  // confirmed or a spike, if it fell to exactly zero in one jump, or if the sensor's noise has vanished.
  bool check_reading(float depth_m) {
    // An invalid reading says nothing of the level, so it must not count as a spike, a step or a change.
    if (!(depth_m >= -max_step_m_)) [[unlikely]] {
      spike_filter_.end_rejection();
      is_jumping_ = false;
      return false;
    }
    const bool is_return = spike_filter_.ends_large_jump(depth_m);
    if (!spike_filter_.check_reading(depth_m)) [[unlikely]] {
      return false;
    }
    const bool is_repeat = depth_m == previous_m_;
    const bool is_step_small = !(std::fabs(depth_m - previous_m_) > max_step_m_);
    if (wet_reading_count_ > 0 && depth_m != 0) {
      wet_reading_count_ = previous_m_ == 0 ? 0 : wet_reading_count_ - 1;
    }
    previous_m_ = depth_m;
    repeat_count_ = is_repeat ? repeat_count_ + 1 : 0;
    has_dropped_to_zero_ = depth_m == 0 && (has_dropped_to_zero_ || !is_step_small);

    const bool is_continuous = is_step_small || is_return || std::fabs(depth_m - accepted_m_) <= max_step_m_;
    // Of two levels that alternate, the accepted one may be the wrong one.
    alternation_count_ = is_continuous != was_continuous_
                             ? std::min<uint8_t>(alternation_count_ + 1, kMaxAlternationCount)
                             : 0;
    was_continuous_ = is_continuous;
    const bool is_possible =
        !is_alternating() && depth_m <= max_reading_m_ && !is_stuck() && !has_dropped_to_zero_;
    const bool is_plausible = is_possible && is_continuous;
    is_jumping_ = is_possible && !is_continuous;
    if (is_plausible) {
      accepted_m_ = depth_m;
    }
    return is_plausible;
  }

  // Before check_reading(depth_m), if the previous period had no reading. A repeat then counts for both
  // periods, so that a slow link does not delay the verdict.
  void record_gap(float depth_m) { repeat_count_ += depth_m == previous_m_ ? 1 : 0; }

  // After check_reading, while the site drives an actuator. A zero that soon follows water, or a boot, is
  // more likely a failed gauge than an empty node, so it may repeat only as often as any other level.
  void record_control(bool is_first_reading) {
    if (previous_m_ > kMinWetDepthM || (is_first_reading && !is_stuck())) {
      wet_reading_count_ = kMaxWetReadingCount;
    }
  }

  // After check_reading. A pump's dry-run cut-out shows that its well is empty, so zeros do not count as
  // repeats while it has been active since the first of them.
  void record_cut_out(bool is_active) {
    is_zero_unconfirmed_ = previous_m_ == 0 && (!is_active || (is_zero_unconfirmed_ && repeat_count_ > 0));
    if (previous_m_ == 0 && !is_zero_unconfirmed_ && !is_stuck()) {
      repeat_count_ = std::min<uint32_t>(repeat_count_, 1);
    }
  }

  bool is_in_range(float depth_m) const { return depth_m >= -max_step_m_ && depth_m <= max_reading_m_; }

  ReadingFault get_fault() const {
    if (has_dropped_to_zero_) {
      return ReadingFault::kDroppedToZero;
    }
    return is_stuck() ? ReadingFault::kFrozen : ReadingFault::kNone;
  }
  // 0 unless the reading is frozen.
  float get_frozen_m() const { return is_stuck() ? previous_m_ : 0; }
  // Before the first reading, with those two values of an earlier boot.
  void restore_fault(ReadingFault fault, float frozen_m) {
    if (fault != ReadingFault::kNone) {
      previous_m_ = frozen_m;
      has_dropped_to_zero_ = fault == ReadingFault::kDroppedToZero;
      repeat_count_ = has_dropped_to_zero_ ? 0 : get_max_repeat_count();
    }
  }

  // Whether the last reading left nothing that the next must confirm.
  bool is_steady() const { return spike_filter_.is_steady() && (repeat_count_ == 0 || !can_detect_stuck_); }
  bool is_alternating() const { return alternation_count_ == kMaxAlternationCount; }
  const SpikeFilter& get_spike_filter() const { return spike_filter_; }
  SpikeFilter& get_spike_filter() { return spike_filter_; }
  // The last reading was implausible only as an unconfirmed jump, which a true surge can be.
  bool is_jumping() const { return is_jumping_; }
  bool is_stuck_at_zero() const {
    return can_detect_stuck_ && previous_m_ == 0 && repeat_count_ >= kMaxZeroRepeatCount;
  }
  // Whether the reading will count as stuck within one timeout of the heartbeat, if it goes on repeating.
  bool is_sticking() const {
    return can_detect_stuck_ && repeat_count_ + kHeartbeatTimeout / kSamplePeriod > get_max_repeat_count();
  }
  // The same by the next decision.
  bool is_about_to_freeze() const { return count_repeats_until_frozen() <= kActionPeriod / kSamplePeriod; }
  int64_t count_repeats_until_frozen() const {
    return can_detect_stuck_ ? int64_t{get_max_repeat_count()} - repeat_count_ : INT64_MAX;
  }

 private:
  bool is_stuck() const { return can_detect_stuck_ && repeat_count_ >= get_max_repeat_count(); }
  uint32_t get_max_repeat_count() const {
    return previous_m_ == 0 && wet_reading_count_ == 0 ? kMaxZeroRepeatCount : kMaxRepeatCount;
  }

  // A gauge that fails through a damping of up to 30 s falls from this depth to zero within these readings.
  static constexpr float kMinWetDepthM = 0.25F;
  static constexpr uint8_t kMaxWetReadingCount = 12;
  static constexpr uint8_t kMaxAlternationCount = 12;
  static constexpr float kNoiseMarginFactor = 10;

  SpikeFilter spike_filter_;
  float max_reading_m_;
  float max_step_m_;
  float previous_m_ = NAN;
  float accepted_m_ = NAN;
  uint32_t repeat_count_ = 0;
  uint8_t alternation_count_ = 0;
  uint8_t wet_reading_count_ = 0;  // Counts down with each reading but zero. See record_control.
  bool was_continuous_ = true;
  bool can_detect_stuck_;
  bool has_dropped_to_zero_ = false;
  bool is_jumping_ = false;
  bool is_zero_unconfirmed_ = false;
};

}  // namespace stormmesh

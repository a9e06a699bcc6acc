// Rejects the readings of a gauge that returns false echoes. A single jump may be a real surge, so readings
// are rejected only after the gauge has shown spikes: jumps from a steady level that the next reading took
// back, or a later one within a minute if the jump was large.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <cstdlib>

namespace stormmesh {

// The spikes for which a SpikeFilter rejects readings, or zeros.
struct SpikeVerdict {
  int16_t spike_count = 0;
  uint16_t smallest_cm = 0;
  uint16_t largest_cm = 0;

  bool operator==(const SpikeVerdict&) const = default;
};

class SpikeFilter {
 public:
  explicit SpikeFilter(float noise_m = 0) : min_spike_m_(std::max(kSpikeNoiseFactor * noise_m, kMinSpikeM)) {}

  // Returns whether `depth_m` is no spike.
  bool check_reading(float depth_m) {
    const float step_m = depth_m - previous_m_;
    if (std::fabs(step_m) > min_spike_m_ / 2 || spike_count_ != 0 || jump_age_ != 0) [[unlikely]] {
      count_spikes(step_m);
    }
    previous_step_m_ = step_m;
    previous_m_ = depth_m;
    // The more spikes there have been, the longer a jump of their size must last.
    if (rejected_count_ < kRejectionsPerSpike * (std::abs(spike_count_) - 1)) [[unlikely]] {
      const float height_m = spike_count_ > 0 ? depth_m - accepted_m_ : accepted_m_ - depth_m;
      if (height_m > smallest_m_ / 2 && height_m < 2 * largest_m_) {
        ++rejected_count_;
        return false;
      }
    }
    rejected_count_ = 0;
    accepted_m_ = depth_m;
    return true;
  }

  // Before check_reading(depth_m): whether it returns to the steady level from before a large jump.
  bool ends_large_jump(float depth_m) const {
    const float step_m = depth_m - previous_m_;
    return is_jump_large() && was_level_steady_ && undoes_jump(step_m) &&
           std::fabs(step_m + jump_m_) < kLargeJumpM;
  }

  SpikeVerdict get_verdict() const {
    return std::abs(spike_count_) > 1
               ? SpikeVerdict{spike_count_, convert_to_cm(smallest_m_), convert_to_cm(largest_m_)}
               : SpikeVerdict{};
  }
  // Before the first reading, with the verdict of an earlier boot.
  void restore_verdict(SpikeVerdict verdict) {
    spike_count_ = static_cast<int8_t>(verdict.spike_count);
    smallest_m_ = static_cast<float>(verdict.smallest_cm) / 100;
    largest_m_ = static_cast<float>(verdict.largest_cm) / 100;
  }

  // For a reading that bypassed check_reading.
  void end_rejection() { rejected_count_ = 0; }

  // The last reading that was no spike.
  float get_accepted_m() const { return accepted_m_; }
  bool is_steady() const { return spike_count_ == 0 && jump_age_ == 0; }
  bool is_rejecting() const { return rejected_count_ > 0; }
  bool is_spiking() const { return std::abs(spike_count_) > kMaxSpikeCount / 2; }

 private:
  // Two readings of a still level differ by this many standard deviations once in 10^12 samples.
  static constexpr float kSpikeNoiseFactor = 10;
  static constexpr float kMinSpikeM = 0.05F;
  // At most 10 readings in a row are rejected, which is within the timeout of the heartbeat.
  static constexpr int kMaxSpikeCount = 6;
  static constexpr int kRejectionsPerSpike = 2;
  // One spike is forgotten after this many readings without another.
  static constexpr uint8_t kForgettingReadingCount = 36;

  // No level rises by this in one step and falls by it in another within a minute.
  static constexpr float kLargeJumpM = 0.5F;
  static constexpr uint8_t kMaxJumpAge = 12;
  // A jump just after another may be the end of a spike. It is followed only so that its own end starts none.
  static constexpr uint8_t kMaxRepeatedJumpAge = 3;

  static uint16_t convert_to_cm(float height_m) {
    return static_cast<uint16_t>(std::min<float>(UINT16_MAX, 100 * height_m));
  }

  bool is_jump_large() const { return jump_age_ != 0 && std::fabs(jump_m_) > kLargeJumpM; }
  bool undoes_jump(float step_m) const {
    return jump_age_ != 0 && std::fabs(step_m) > min_spike_m_ &&
           std::fabs(step_m + jump_m_) < std::fabs(step_m) / 3;
  }

  // Returns whether `step_m` ends a spike. A level that oscillates has no steady reading before its jump.
  bool track_jump(float step_m) {
    const float height_m = std::fabs(step_m);
    if (undoes_jump(step_m)) {
      jump_age_ = 0;
      return was_level_steady_;
    }
    if (is_jump_large() && jump_age_ < (was_level_steady_ ? kMaxJumpAge : kMaxRepeatedJumpAge) &&
        height_m < std::fabs(jump_m_) / 3) {
      ++jump_age_;
    } else {
      jump_m_ = step_m;
      jump_age_ = height_m > min_spike_m_ / 2 ? 1 : 0;
      was_level_steady_ = !is_rejecting() && std::fabs(previous_step_m_) < height_m / 3;
    }
    return false;
  }

  // Spikes of opposite signs cancel, since an oscillation jumps both ways.
  void count_spikes(float step_m) {
    const float height_m = std::fabs(step_m);
    if (track_jump(step_m)) {
      const int sign = step_m < 0 ? 1 : -1;
      if (sign * spike_count_ >= 0) {
        smallest_m_ = spike_count_ == 0 ? height_m : std::min(smallest_m_, height_m);
        largest_m_ = spike_count_ == 0 ? height_m : std::max(largest_m_, height_m);
      }
      spike_count_ = static_cast<int8_t>(std::clamp(spike_count_ + sign, -kMaxSpikeCount, kMaxSpikeCount));
      steady_count_ = 0;
    } else if (spike_count_ != 0 && ++steady_count_ == kForgettingReadingCount) {
      spike_count_ = static_cast<int8_t>(spike_count_ + (spike_count_ > 0 ? -1 : 1));
      steady_count_ = 0;
    }
  }

  float min_spike_m_;
  float previous_m_ = NAN;
  float previous_step_m_ = 0;
  float jump_m_ = 0;
  float accepted_m_ = NAN;
  // The heights of the spikes that are counted.
  float smallest_m_ = 0;
  float largest_m_ = 0;
  int8_t spike_count_ = 0;  // Recent spikes upward, less those downward.
  uint8_t rejected_count_ = 0;
  uint8_t steady_count_ = 0;
  uint8_t jump_age_ : 7 = 0;           // In readings, or 0 if no jump can be taken back.
  bool was_level_steady_ : 1 = false;  // Before that jump.
};

}  // namespace stormmesh

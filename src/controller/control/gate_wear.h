// What a gate's drive has done in the last hour, judged from its position so that moves by the guard,
// an operator or the hardware count too.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdint>

#include "controller/control/actuator_drive.h"

namespace stormmesh {

class GateWear {
 public:
  // The rating of a modulating drive.
  static constexpr int kMaxReversalsPerHour = 12;

  void record_position(int64_t time_ms, float elapsed_s, float position, float stroke_s) {
    time_s_ = static_cast<int32_t>(time_ms / 1000);
    running_time_s_ *= 1 - elapsed_s * (1 / kSecondsPerHour);
    if (position != position_ && position_ >= 0) {
      const int8_t direction = position > position_ ? 1 : -1;
      if (direction == -direction_) {
        std::shift_right(reversal_expiries_s_.begin(), reversal_expiries_s_.end(), 1);
        reversal_expiries_s_[0] = time_s_ + kWindowS;
      }
      direction_ = direction;
      running_time_s_ += stroke_s * std::fabs(position - position_);
    }
    position_ = position;
  }

  // Of the last move: 1 for opening, -1 for closing, 0 before the first.
  int get_direction() const { return direction_; }
  // Fades over an hour.
  float get_running_time_s() const { return running_time_s_; }

  int count_reversals() const {
    return static_cast<int>(
        std::ranges::count_if(reversal_expiries_s_, [&](int32_t end_s) { return end_s > time_s_; }));
  }

  // `index` 0 is the latest.
  float get_reversal_age_s(size_t index) const {
    return static_cast<float>(time_s_ + kWindowS - reversal_expiries_s_[index]);
  }

 private:
  static constexpr auto kWindowS = static_cast<int32_t>(kSecondsPerHour);

  float position_ = -1;
  float running_time_s_ = 0;
  int32_t time_s_ = 0;
  int8_t direction_ = 0;
  std::array<int32_t, kMaxReversalsPerHour> reversal_expiries_s_{};
};

}  // namespace stormmesh

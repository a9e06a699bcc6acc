// Finds a level sensor whose readings fail again and again, each time too briefly to make it suspect.
#pragma once

#include <algorithm>
#include <cstdint>

namespace stormmesh {

class DropoutCounter {
 public:
  void record_reading(bool is_possible) {
    if (was_possible_ && !is_possible) {
      score_ = std::min<uint8_t>(score_ + kDropoutScore, 3 * kDropoutScore);
    } else if (score_ > 0) {
      --score_;
    }
    was_possible_ = is_possible;
    is_intermittent_ = score_ > (is_intermittent_ ? 0 : 2 * kDropoutScore);
  }

  // Continues from an earlier boot that found the sensor intermittent.
  void restore_verdict() {
    score_ = 3 * kDropoutScore;
    is_intermittent_ = true;
  }

  // From the third dropout within a minute, until up to three minutes after the last.
  bool is_intermittent() const { return is_intermittent_; }
  bool has_recent_dropout() const { return score_ > 0; }

 private:
  // A dropout is forgotten after this many other readings.
  static constexpr uint8_t kDropoutScore = 12;

  uint8_t score_ = 0;
  bool was_possible_ = true;
  bool is_intermittent_ = false;
};

}  // namespace stormmesh

// Bursty loss on one directed link: a two-state Markov process in continuous time (Gilbert's model),
// in which every frame is lost while the link is in its bad state.
//
// It is evaluated lazily, in constant time for each frame. The state is redrawn, bad with probability
// p, at the events of a Poisson process with mean interval `burst x (1 - p)`. That gives a mean loss
// of p and bad periods of mean length `burst`. The process has no memory, so only the first event
// after the last draw needs to be kept.
#pragma once

#include <array>
#include <cstdint>

#include "support/random.h"

namespace stormmesh {

// Evenly spaced quantiles of the exponential distribution with mean 1.
extern const std::array<float, 1024> kExponentialQuantiles;

class LossProcess {
 public:
  LossProcess(uint64_t seed, float mean_loss, float burst_ms) : random_(seed) {
    set_mean_loss(mean_loss, burst_ms);
  }

  void set_mean_loss(float mean_loss, float burst_ms) {
    loss_threshold_ = static_cast<uint32_t>(mean_loss * kLossScale);
    mean_interval_ms_ = burst_ms * (1 - mean_loss);
    redraw_time_ms_ = INT64_MIN;
  }

  bool is_lost(int64_t time_ms) {
    if (time_ms >= redraw_time_ms_) {
      const uint64_t bits = random_.draw_bits();
      is_bad_ = bits >> (64 - kLossBitCount) < loss_threshold_;
      const float interval_ms =
          mean_interval_ms_ * kExponentialQuantiles[bits % kExponentialQuantiles.size()];
      redraw_time_ms_ = time_ms + static_cast<int64_t>(interval_ms);
    }
    return is_bad_;
  }

 private:
  static constexpr int kLossBitCount = 24;
  static constexpr float kLossScale = 1 << kLossBitCount;

  Random random_;
  int64_t redraw_time_ms_ = 0;
  float mean_interval_ms_ = 0;
  uint32_t loss_threshold_ : 31 = 0;
  bool is_bad_ : 1 = false;
};

}  // namespace stormmesh

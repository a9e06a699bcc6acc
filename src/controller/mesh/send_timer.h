#pragma once

#include <algorithm>

#include "controller/mesh/timing.h"
#include "protocol/units.h"

namespace stormmesh {

// When one part of a control frame, the news or the report, is next due.
class SendTimer {
 public:
  explicit SendTimer(Duration interval) : interval_(interval) {}

  Instant get_due() const { return due_; }
  // The longest time between two frames.
  Duration get_interval() const { return interval_; }
  void set_interval(Duration interval) { interval_ = interval; }

  // Brings the next frame forward to `now`, but to no less than `gap` after the last one.
  void expedite(Instant now, Duration gap) { due_ = std::min(due_, std::max(now, sent_at_ + gap)); }
  // Starts a timer that is stopped, and applies a shortened interval.
  void keep_running(Instant now) { expedite(now, interval_); }

  void restart(Instant now) {
    sent_at_ = now;
    due_ = now + interval_;
  }
  void stop() { due_ = Instant::max(); }

 private:
  Instant due_ = Instant::max();
  Instant sent_at_ = kDistantPast;
  Duration interval_;
};

}  // namespace stormmesh

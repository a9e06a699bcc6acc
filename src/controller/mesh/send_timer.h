#pragma once

#include <algorithm>

#include "controller/mesh/timing.h"
#include "protocol/units.h"

namespace stormmesh {

// When one part of a control frame, the news or the report, is next due.
class SendTimer {
 public:
  Instant get_due() const { return due_; }
  bool is_due(Instant time) const { return due_ <= time; }

  // Brings the next frame forward to `now`, but to no less than `gap` after the last one.
  void expedite(Instant now, Duration gap) { due_ = std::min(due_, std::max(now, sent_at_ + gap)); }

  void restart(Instant now, Duration interval) {
    sent_at_ = now;
    due_ = now + interval;
  }
  void stop() { due_ = Instant::max(); }

 private:
  Instant due_ = Instant::max();
  Instant sent_at_ = kDistantPast;
};

}  // namespace stormmesh

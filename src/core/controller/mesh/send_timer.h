// When the two parts of a control frame are due. journal/send-schedule.md has the measurements.
#pragma once

#include <algorithm>

#include "core/controller/mesh/timing.h"
#include "core/protocol/site_config.h"
#include "core/protocol/units.h"

namespace stormmesh {

// Each sample of the plant inlet starts a wave of downstream state. A site forwards a wave when it arrives,
// and repeats it at intervals that double, since every repeat makes it likelier that the children have it.
class DownstreamStateTimer {
 public:
  explicit DownstreamStateTimer(DownstreamStateIntervals intervals)
      : intervals_(intervals), repeat_(intervals.first_repeat) {}

  Instant get_due() const { return due_; }
  void set_intervals(DownstreamStateIntervals intervals) { intervals_ = intervals; }

  void start_wave(Instant now) {
    has_new_wave_ = true;
    expedite(std::max(now, forwarded_at_ + intervals_.forward_gap));
  }
  void expedite(Instant due) { due_ = std::min(due_, due); }

  // After each frame with downstream state.
  void restart(Instant now) {
    forwarded_at_ = has_new_wave_ ? now : forwarded_at_;
    repeat_ = has_new_wave_ ? intervals_.first_repeat : std::min(2 * repeat_, intervals_.max_repeat);
    has_new_wave_ = false;
    due_ = now + repeat_;
  }
  void stop() { due_ = Instant::max(); }

 private:
  Instant due_ = Instant::max();
  Instant forwarded_at_ = kDistantPast;
  DownstreamStateIntervals intervals_;
  ShortDuration repeat_;
  bool has_new_wave_ = false;
};

class ReportTimer {
 public:
  Instant get_due() const { return due_; }

  // Brings the next report forward to `now`, but to no less than `gap` after the last one.
  void expedite(Instant now, Duration gap) { due_ = std::min(due_, std::max(now, sent_at_ + gap)); }

  // After each frame with a report.
  void stop(Instant now) {
    sent_at_ = now;
    cancel();
  }
  void cancel() { due_ = Instant::max(); }

 private:
  Instant due_ = Instant::max();
  Instant sent_at_ = kDistantPast;
};

}  // namespace stormmesh

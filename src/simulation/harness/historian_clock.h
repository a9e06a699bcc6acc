// The historian's clock under the scenario's steps and slews. As in a deployment, it takes the date at a boot
// or a step, never a date before the start, and is monotonic from there. Every `true_ms` is the run's time.
#pragma once

#include <cstdint>
#include <span>

#include "model/city/scenario.h"

namespace stormmesh {

constexpr bool sets_historian_clock(FaultKind kind) {
  return kind == FaultKind::kHistorianClockJump || kind == FaultKind::kHistorianClockDrift;
}

class HistorianClock {
 public:
  // `faults` outlives this object.
  HistorianClock(std::span<const Fault> faults, int64_t true_ms) : faults_(faults) { set_date(true_ms); }

  int64_t read_ms(int64_t true_ms) const { return true_ms + sum_slews_ms(true_ms) + offset_ms_; }
  // Whether the date has been stepped since set_date.
  bool has_wrong_date(int64_t true_ms) const { return sum_steps_ms(true_ms) != step_ms_; }
  void set_date(int64_t true_ms);
  // From the monotonic clock, which the slews affect too.
  int64_t get_offset_ms() const { return offset_ms_; }

 private:
  int64_t sum_steps_ms(int64_t true_ms) const;
  int64_t sum_slews_ms(int64_t true_ms) const;

  std::span<const Fault> faults_;
  int64_t step_ms_ = 0;
  int64_t offset_ms_ = 0;
};

}  // namespace stormmesh

#pragma once

#include <cstdint>
#include <vector>

namespace stormmesh::audit {

// The maximum of a step function over a sliding window of time. Times never decrease.
class WindowMaximum {
 public:
  // The function has `value` from `time_ms` until the next call.
  void set_value(int64_t time_ms, double value) {
    if (!steps_.empty()) {
      steps_.back().end_ms = time_ms;
    }
    while (!steps_.empty() && steps_.back().value <= value) {
      steps_.pop_back();
    }
    steps_.push_back({INT64_MAX, value});
  }

  // The function has `value` at `time_ms` only, and then 0.
  void add_pulse(int64_t time_ms, double value) {
    set_value(time_ms, value);
    set_value(time_ms, 0);
  }

  // The maximum from `start_ms` on, or 0 before the first value. Discards the earlier steps.
  double find_maximum(int64_t start_ms) {
    while (!steps_.empty() && steps_.front().end_ms < start_ms) {
      steps_.erase(steps_.begin());
    }
    return steps_.empty() ? 0 : steps_.front().value;
  }

 private:
  struct Step {
    int64_t end_ms;
    double value;
  };

  std::vector<Step> steps_;  // Values descend.
};

}  // namespace stormmesh::audit

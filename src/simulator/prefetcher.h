#pragma once

#include <algorithm>
#include <cstddef>
#include <span>

namespace stormmesh {

// Fetches a range of memory into the level 2 cache, a few lines at each step of other work, so that the
// processor never waits for it. A pass is expected to have as many steps as the one before it.
class Prefetcher {
 public:
  void set_range(std::span<const std::byte> range) { range_ = range; }

  void start_pass() {
    step_size_ = std::min(range_.size() / step_count_ + kLineSize, kMaxStepSize);
    step_count_ = 1;
    offset_ = 0;
  }

  void step() {
    ++step_count_;
    for (const size_t end = std::min(offset_ + step_size_, range_.size()); offset_ < end;
         offset_ += kLineSize) {
      __builtin_prefetch(range_.data() + offset_, 0, 2);
    }
  }

 private:
  static constexpr size_t kLineSize = 64;
  // About as many lines as a core can have in flight.
  static constexpr size_t kMaxStepSize = 24 * kLineSize;

  std::span<const std::byte> range_;
  size_t offset_ = 0;
  size_t step_size_ = 0;
  size_t step_count_ = 1;
};

}  // namespace stormmesh

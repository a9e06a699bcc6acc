#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <functional>
#include <numeric>
#include <span>

namespace stormmesh::cluster {

// Simulated latencies up to the lifetime of a command, in bins of 50 ms. Trivially copyable.
class LatencyHistogram {
 public:
  static constexpr int64_t kBinMs = 50;

  void add(int64_t latency_ms) {
    ++counts_[std::clamp<int64_t>(latency_ms / kBinMs, 0, kBinCount - 1)];
    max_ms_ = std::max(max_ms_, latency_ms);
  }

  void merge(const LatencyHistogram& other) {
    std::ranges::transform(counts_, other.counts_, counts_.begin(), std::plus());
    max_ms_ = std::max(max_ms_, other.max_ms_);
  }

  // Up to the last bin that is not empty.
  std::span<const uint32_t> get_counts() const {
    return std::span(counts_).first(std::min(max_ms_ / kBinMs + 1, kBinCount));
  }

  // Rounds up to the end of a bin. 0 if the histogram is empty.
  int64_t compute_percentile_ms(double fraction) const {
    double remaining_count = fraction * std::accumulate(counts_.begin(), counts_.end(), 0.0);
    for (int64_t bin = 0; bin < kBinCount - 1; ++bin) {
      remaining_count -= counts_[bin];
      if (remaining_count <= 0) {
        return std::min((bin + 1) * kBinMs, max_ms_);
      }
    }
    return max_ms_;
  }

 private:
  static constexpr int64_t kBinCount = 201;

  int64_t max_ms_ = 0;
  std::array<uint32_t, kBinCount> counts_{};
};

}  // namespace stormmesh::cluster

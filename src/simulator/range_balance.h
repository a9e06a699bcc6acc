#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace stormmesh {

// One of consecutive ranges, the first of which begins at 0.
struct RangeCost {
  uint32_t end = 0;
  double cost = 0;
};

// Returns new ends, halfway to those that would equalise the costs if each were even within its range.
// A full step would oscillate where it is not. Ranges may become empty.
std::vector<uint32_t> balance_ranges(std::span<const RangeCost> ranges);

}  // namespace stormmesh

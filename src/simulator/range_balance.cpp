#include "simulator/range_balance.h"

#include <algorithm>
#include <cmath>

namespace stormmesh {

std::vector<uint32_t> balance_ranges(std::span<const RangeCost> ranges) {
  double total_cost = 0;
  for (const RangeCost& range : ranges) {
    total_cost += range.cost;
  }
  std::vector<uint32_t> ends;
  size_t source = 0;
  double cost_before_source = 0;
  for (size_t index = 0; index + 1 < ranges.size(); ++index) {
    const double target_cost =
        total_cost * static_cast<double>(index + 1) / static_cast<double>(ranges.size());
    while (source + 1 < ranges.size() && cost_before_source + ranges[source].cost < target_cost) {
      cost_before_source += ranges[source++].cost;
    }
    const double begin = source == 0 ? 0 : ranges[source - 1].end;
    const double fraction =
        ranges[source].cost > 0 ? (target_cost - cost_before_source) / ranges[source].cost : 0;
    const double even_end = begin + std::min(fraction, 1.0) * (ranges[source].end - begin);
    ends.push_back(std::lround((even_end + ranges[index].end) / 2));
  }
  ends.push_back(ranges.back().end);
  return ends;
}

}  // namespace stormmesh

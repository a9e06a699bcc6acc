#include "model/commissioning/pool_grid.h"

#include <cmath>
#include <numeric>
#include <vector>

namespace stormmesh {

// Ward's clustering of adjacent intervals. An inflow errs by the same fraction as the area, so the distance
// is the relative difference of their areas. It is weighted by depth, or the invert of each pipe would take
// points.
PoolTable PoolGrid::make_table() const {
  std::vector<size_t> steps(volumes_m3.size());
  std::iota(steps.begin(), steps.end(), 0);
  const auto compute_area = [&](size_t low, size_t high) {
    return (volumes_m3[high] - volumes_m3[low]) / static_cast<double>(high - low);
  };
  const auto compute_removal_cost = [&](size_t index) -> double {
    if (index == 0 || index + 1 == steps.size()) {
      return INFINITY;
    }
    const size_t low = steps[index - 1];
    const size_t middle = steps[index];
    const size_t high = steps[index + 1];
    const double low_area = compute_area(low, middle);
    const double high_area = compute_area(middle, high);
    const double difference = low_area == high_area ? 0 : (low_area - high_area) / (low_area + high_area);
    return difference * difference * static_cast<double>(middle * (middle - low) * (high - middle)) /
           static_cast<double>(high - low);
  };
  std::vector<double> costs;
  costs.reserve(steps.size());
  for (size_t index = 0; index < steps.size(); ++index) {
    costs.push_back(compute_removal_cost(index));
  }
  PoolTable table{.intervals_per_m = static_cast<float>(PoolTable::kIntervalCount / top_m)};
  while (steps.size() > table.values.size()) {
    const auto index = std::min_element(costs.begin() + 1, costs.end() - 1) - costs.begin();
    steps.erase(steps.begin() + index);
    costs.erase(costs.begin() + index);
    costs[index - 1] = compute_removal_cost(index - 1);
    costs[index] = compute_removal_cost(index);
  }
  for (size_t index = 0; index < steps.size(); ++index) {
    table.point_steps[index] = static_cast<uint8_t>(steps[index]);
    table.values[index] = static_cast<float>(volumes_m3[steps[index]]);
  }
  return table;
}

}  // namespace stormmesh

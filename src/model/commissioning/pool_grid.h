// A pool's volume at each step of a PoolTable's grid, and the choice of the table's points from them.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>

#include "core/protocol/site_hydraulics.h"

namespace stormmesh {

struct PoolGrid {
  explicit PoolGrid(double top_depth_m) : top_m(std::max(top_depth_m, kMinTopM)) {}

  double get_depth_m(size_t step) const { return top_m * static_cast<double>(step) / PoolTable::kStepCount; }
  // Keeps the steps at which the area changes most. See journal/pool-table.md.
  PoolTable make_table() const;

  static constexpr double kMinTopM = 1e-3;
  double top_m;
  std::array<double, PoolTable::kStepCount + 1> volumes_m3{};
};

}  // namespace stormmesh

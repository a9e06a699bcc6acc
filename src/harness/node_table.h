// DIR/nodes.csv. docs/results.md defines its columns.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "city/city.h"

namespace stormmesh {

class Plant;

inline constexpr std::string_view kNodeTableHeader =
    "node,peak_depth_m,limit_depth_m,over_limit_s,flood_m3\n";

struct NodeResult {
  double peak_depth_m = 0;
  int64_t over_limit_s = 0;
  int64_t flood_ml = 0;  // 0 at outfalls and permitted overflows.

  bool operator==(const NodeResult&) const = default;
};

// By node.
std::vector<NodeResult> collect_node_results(const City& city, const Plant& plant);

// A row for each node, each after `row_prefix`, without the header.
std::string format_node_rows(const City& city, std::span<const NodeResult> nodes,
                             std::string_view row_prefix = {});

}  // namespace stormmesh

// Divides the capacity of every bottleneck among the nodes that drain through it.
#pragma once

#include <span>
#include <vector>

#include "city/city.h"
#include "commissioning/drainage.h"
#include "protocol/site_config.h"

namespace stormmesh {

struct NodeShare {
  double dry_flow_m3s = 0;  // At the daily peak.
  double capacity_m3s = 0;  // Of the links that leave the node toward its outfall.
  // Its part of the bottlenecks downstream. The shares of the nodes that drain to one node sum to
  // no more than that node's share, which is within its capacity.
  double share_m3s = 0;
};

// Peak dry-weather flow is served first, and the rest is divided by runoff. `sites` need their
// volume tables.
std::vector<NodeShare> compute_node_shares(const City& city, const DrainageTree& tree,
                                           std::span<const SiteConfig> sites);

}  // namespace stormmesh

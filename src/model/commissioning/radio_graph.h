// Chooses each controller's neighbours from the sites that its radio reaches.
#pragma once

#include "model/commissioning/commissioning.h"

namespace stormmesh {

// Fills in `neighbours` and each site's `neighbours`, `parent_index` and `gateway_hop_count`. Needs
// the topology and the shares. The relation is symmetric. Where a site has more than kMaxNeighbours
// to choose from, the control tree comes first and the shortest routes to a gateway second. Throws InputError
// if more than kMaxUploadSenders sites would have to route through one.
void connect_neighbours(const City& city, Commissioning& commissioning);

}  // namespace stormmesh

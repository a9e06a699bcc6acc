// Gives every pipe that granted water passes an owner: the next site downstream, or the relay that stands on
// it.
#pragma once

#include <span>

#include "model/commissioning/capacities.h"
#include "model/commissioning/commissioning.h"
#include "model/commissioning/design_loads.h"
#include "model/commissioning/level_limits.h"

namespace stormmesh {

// Sets SiteConfig::bottlenecks, and the table of flows of each relay that has any. Needs the shares and the
// neighbours. `loads` and `limits` are by node.
void plan_bottlenecks(const City& city, const DrainageTree& tree, const Capacities& capacities,
                      std::span<const DesignLoad> loads, std::span<const LevelLimit> limits,
                      Commissioning& commissioning);

}  // namespace stormmesh

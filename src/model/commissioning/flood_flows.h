#pragma once

#include <span>
#include <vector>

#include "model/commissioning/capacities.h"
#include "model/commissioning/commissioning.h"
#include "model/commissioning/design_loads.h"

namespace stormmesh {

// Sets the flood flow of each site that holds water. Returns, by site, the least rain in mm/h that floods a
// street on its route to the next overflow; infinite if the trial run had none, and at an overflow.
std::vector<double> assign_flood_flows(const City& city, const DrainageTree& tree, const TrialRun& trial,
                                       const Capacities& capacities, std::span<const DesignLoad> loads,
                                       Commissioning& commissioning);

}  // namespace stormmesh

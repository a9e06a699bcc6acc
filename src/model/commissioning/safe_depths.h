// Finds how high each site may hold water, so that a handover floods no street.
#pragma once

#include <vector>

#include "model/commissioning/drainage.h"
#include "model/commissioning/storm_run.h"

namespace stormmesh {

// Returns `full_sites` with each `depth_m` lowered to the site's safe depth, or to 0 if it has none. A site
// that depends on an early handover gets a lower `revoking_level`.
std::vector<StoringSite> find_safe_depths(const City& city, const DrainageTree& tree,
                                          std::vector<StoringSite> full_sites, double design_storm_mm_per_h,
                                          StormRunner& runner);

}  // namespace stormmesh

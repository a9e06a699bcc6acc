// Finds which sites may store water, so that full storage adds no flooding in the design storms.
#pragma once

#include <cmath>
#include <cstdint>
#include <span>
#include <vector>

#include "core/protocol/site_config.h"
#include "model/commissioning/drainage.h"

namespace stormmesh {

struct StorageLimit {
  float depth_m = INFINITY;         // The full depth that passed the trial; infinite if none was tried.
  uint32_t harmed_node = kNoIndex;  // If set, the site must store nothing, since this node would flood more.
};

// By site. A `design_storm_mm_per_h` of 0 limits nothing.
std::vector<StorageLimit> find_storage_limits(const City& city, const DrainageTree& tree,
                                              std::span<const SiteConfig> sites,
                                              double design_storm_mm_per_h);

}  // namespace stormmesh

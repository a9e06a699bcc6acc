// Finds which sites may store water, so that full storage adds no flooding in the design storms.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "core/protocol/site_config.h"
#include "model/commissioning/drainage.h"
#include "model/commissioning/storm_run.h"

namespace stormmesh {

// By site: a node that floods more if the site is full, or else kNoIndex.
std::vector<uint32_t> run_storage_trial(const City& city, const DrainageTree& tree,
                                        std::span<const SiteConfig> sites, double design_storm_mm_per_h,
                                        StormRunner& runner);

}  // namespace stormmesh

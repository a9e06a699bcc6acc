// Finds which sites may store water, so that full storage adds no flooding in the design storms.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "core/protocol/site_config.h"
#include "model/commissioning/drainage.h"
#include "platform/support/worker_pool.h"

namespace stormmesh {

// By site: a node that floods more if the site is full, or else kNoIndex. A `design_storm_mm_per_h` of 0
// finds no harm.
std::vector<uint32_t> run_storage_trial(const City& city, const DrainageTree& tree,
                                        std::span<const SiteConfig> sites, double design_storm_mm_per_h,
                                        WorkerPool& pool);

}  // namespace stormmesh

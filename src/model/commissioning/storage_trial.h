// Finds the sites whose storage floods streets if it is full at the onset of the design storm.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "core/protocol/site_config.h"
#include "model/commissioning/design_loads.h"
#include "model/commissioning/drainage.h"

namespace stormmesh {

// By site: a node that floods more if that site stores water, or kNoIndex. With all the other sites of
// `sites` full, `design_storm_mm_per_h` floods no node more than it does under the model's own operation.
std::vector<uint32_t> find_harmful_storage(const City& city, const DrainageTree& tree,
                                           std::span<const DesignLoad> loads,
                                           std::span<const SiteConfig> sites, double design_storm_mm_per_h);

}  // namespace stormmesh

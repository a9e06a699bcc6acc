// The order in which the plant sends a period's samples, and which of its shards serves each site.
#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "core/protocol/site_config.h"
#include "simulation/cluster/layout.h"

namespace stormmesh::cluster {

// Sites of one machine whose samples leave together.
struct SampleGroup {
  size_t host_index = 0;
  size_t shard_index = 0;
  std::vector<SiteIndex> sites;
};

// Every site is in one group. First come the groups with sources of downstream state, then those with sites
// that act, then the relays. Within each class the machines take turns, and throughout so do the shards.
std::vector<SampleGroup> plan_sample_groups(const Layout& layout, std::span<const SiteConfig> configs);

}  // namespace stormmesh::cluster

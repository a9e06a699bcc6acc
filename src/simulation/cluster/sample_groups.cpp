#include "simulation/cluster/sample_groups.h"

#include <algorithm>
#include <map>
#include <tuple>

namespace stormmesh::cluster {

std::vector<SampleGroup> plan_sample_groups(const Layout& layout, std::span<const SiteConfig> configs) {
  const auto get_class = [&](SiteIndex site) {
    return !configs[site].is_owner ? 2 : configs[site].actuators.empty() ? 0 : 1;
  };
  // By the class of the first site, the position among the machine's groups, and the machine.
  std::map<std::tuple<int, size_t, size_t>, std::vector<SiteIndex>> sites_by_priority;
  for (size_t host = 0; host < layout.get_host_count(); ++host) {
    std::vector<SiteIndex> sites(layout.get_sites(host).begin(), layout.get_sites(host).end());
    std::ranges::stable_sort(sites, {}, get_class);
    for (size_t index = 0; index < sites.size(); ++index) {
      const size_t first = index - index % kMaxBundledSampleCount;
      sites_by_priority[{get_class(sites[first]), first, host}].push_back(sites[index]);
    }
  }
  std::vector<SampleGroup> groups;
  groups.reserve(sites_by_priority.size());
  for (auto& [priority, sites] : sites_by_priority) {
    groups.push_back({std::get<2>(priority), groups.size() % layout.get_shard_count(), std::move(sites)});
  }
  return groups;
}

}  // namespace stormmesh::cluster

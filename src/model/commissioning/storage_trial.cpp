#include "model/commissioning/storage_trial.h"

#include <algorithm>
#include <utility>

#include "model/commissioning/design_storms.h"

namespace stormmesh {
namespace {

using SiteList = std::vector<const SiteConfig*>;

// By node: the sites of `storing_sites` whose route passes it.
std::vector<SiteList> list_upstream_storage(const City& city, const DrainageTree& tree,
                                            const SiteList& storing_sites) {
  std::vector<SiteList> upstream_sites(city.model.nodes.size());
  for (const SiteConfig* config : storing_sites) {
    for (uint32_t node = city.sites[config->site].node; node != kNoIndex; node = tree.get_next_node(node)) {
      upstream_sites[node].push_back(config);
    }
  }
  return upstream_sites;
}

// The storage to give up for added flooding at `node`: that upstream of it, or else of the first node on its
// route that has any, or else all. Sites with a flood flow go first, since no overflow relieves them.
SiteList select_suspects(const DrainageTree& tree, const SiteList& storing_sites,
                         std::span<const SiteList> upstream_sites, uint32_t node) {
  while (node != kNoIndex && upstream_sites[node].empty()) {
    node = tree.get_next_node(node);
  }
  SiteList suspects = node == kNoIndex ? storing_sites : upstream_sites[node];
  const auto is_relieved = [](const SiteConfig* config) { return config->reach.flood_flow_m3s == 0; };
  if (!std::ranges::all_of(suspects, is_relieved)) {
    std::erase_if(suspects, is_relieved);
  }
  return suspects;
}

// A node's added flooding is shared by volume among the storage upstream of it, whose water it gets, and the
// next storage downstream, whose backwater it gets.
std::vector<float> compute_flood_ratios(const City& city, const DrainageTree& tree,
                                        std::span<const SiteConfig> sites,
                                        std::span<const SiteList> upstream_sites,
                                        std::span<const double> added_floods_m3) {
  std::vector<float> ratios(sites.size());
  std::vector<const SiteConfig*> next_storage(added_floods_m3.size());  // By node, at or downstream of it.
  for (const uint32_t node : tree.get_root_first_order()) {
    const SiteIndex site = city.site_by_node[node];
    const uint32_t next = tree.get_next_node(node);
    const bool is_storing = site != kNoSite && sites[site].takes_grants();
    next_storage[node] = is_storing ? &sites[site] : next == kNoIndex ? nullptr : next_storage[next];
    if (added_floods_m3[node] == 0) {
      continue;
    }
    SiteList causes = upstream_sites[node];
    if (!is_storing && next_storage[node] != nullptr) {
      causes.push_back(next_storage[node]);
    }
    double volume_m3 = 0;
    for (const SiteConfig* config : causes) {
      volume_m3 += config->reach.volumes_m3.interpolate(config->reach.full_depth_m);
    }
    for (const SiteConfig* config : causes) {
      ratios[config->site] = std::min(1.0, ratios[config->site] + added_floods_m3[node] / volume_m3);
    }
  }
  return ratios;
}

}  // namespace

StorageTrial run_storage_trial(const City& city, const DrainageTree& tree, std::span<const SiteConfig> sites,
                               double design_storm_mm_per_h, WorkerPool& pool) {
  StorageTrial trial{std::vector(sites.size(), kNoIndex), std::vector<float>(sites.size())};
  if (design_storm_mm_per_h == 0 || std::ranges::none_of(sites, &SiteConfig::takes_grants)) {
    return trial;
  }
  SiteList storing_sites;
  for (const SiteConfig& config : sites) {
    if (config.takes_grants()) {
      storing_sites.push_back(&config);
    }
  }
  const DesignStorms storms(city, design_storm_mm_per_h, pool);
  for (bool is_first_round = true; !storing_sites.empty(); is_first_round = false) {
    std::vector<StoringSite> full_sites;
    for (const SiteConfig* config : storing_sites) {
      full_sites.push_back({config, config->reach.full_depth_m});
    }
    const FilledStorage storage = storms.fill_storage(std::move(full_sites));
    const std::vector<SiteList> upstream_sites = list_upstream_storage(city, tree, storing_sites);
    const std::vector<uint32_t> harmed_nodes = storms.find_harmed_nodes(storage);
    if (harmed_nodes.empty()) {
      break;
    }
    if (is_first_round) {
      trial.flood_ratios =
          compute_flood_ratios(city, tree, sites, upstream_sites, storms.measure_added_flooding_m3(storage));
    }
    for (const uint32_t node : harmed_nodes) {
      for (const SiteConfig* config : select_suspects(tree, storing_sites, upstream_sites, node)) {
        trial.harmed_nodes[config->site] = node;
      }
    }
    std::erase_if(storing_sites,
                  [&](const SiteConfig* config) { return trial.harmed_nodes[config->site] != kNoIndex; });
  }
  return trial;
}

}  // namespace stormmesh

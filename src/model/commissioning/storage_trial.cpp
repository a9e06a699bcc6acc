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

}  // namespace

std::vector<uint32_t> run_storage_trial(const City& city, const DrainageTree& tree,
                                        std::span<const SiteConfig> sites, double design_storm_mm_per_h,
                                        StormRunner& runner) {
  std::vector nodes_by_site(sites.size(), kNoIndex);
  SiteList storing_sites;
  for (const SiteConfig& config : sites) {
    if (config.can_store()) {
      storing_sites.push_back(&config);
    }
  }
  DesignStorms storms(design_storm_mm_per_h, runner);
  while (!storing_sites.empty()) {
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
    for (const uint32_t node : harmed_nodes) {
      for (const SiteConfig* config : select_suspects(tree, storing_sites, upstream_sites, node)) {
        nodes_by_site[config->site] = node;
      }
    }
    std::erase_if(storing_sites,
                  [&](const SiteConfig* config) { return nodes_by_site[config->site] != kNoIndex; });
  }
  return nodes_by_site;
}

}  // namespace stormmesh

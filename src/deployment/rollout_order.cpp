#include "deployment/rollout_order.h"

#include <algorithm>

namespace stormmesh {
namespace {

bool is_active(const ControllerConfig& config) { return config.state == ServiceState::kActive; }

std::span<const NeighbourConfig> get_neighbours(const ControllerConfig& config) {
  return is_active(config) ? config.neighbours : std::span<const NeighbourConfig>();
}

const NeighbourConfig* find_neighbour(const ControllerConfig& config, SiteIndex site) {
  const std::span<const NeighbourConfig> neighbours = get_neighbours(config);
  const auto entry = std::ranges::find(neighbours, site, &NeighbourConfig::site);
  return entry == neighbours.end() ? nullptr : &*entry;
}

uint32_t get_share_mlps(const ControllerConfig& config) {
  return is_active(config) ? config.site.share_mlps : 0;
}

uint32_t get_counted_mlps(const ControllerConfig& parent, SiteIndex child) {
  const NeighbourConfig* entry = find_neighbour(parent, child);
  return entry != nullptr && entry->is_child ? entry->share_mlps : 0;
}

SiteIndex get_parent(const ControllerConfig& config) {
  return is_active(config) && config.site.parent_index != kNoNeighbour
             ? config.neighbours[config.site.parent_index].site
             : kNoSite;
}

}  // namespace

std::vector<std::vector<Prerequisite>> list_prerequisites(std::span<const ControllerConfig> installed,
                                                          std::span<const ControllerConfig> targets) {
  std::vector<std::vector<Prerequisite>> prerequisites(targets.size());
  for (size_t site = 0; site < targets.size(); ++site) {
    const uint32_t old_mlps = get_share_mlps(installed[site]);
    const uint32_t new_mlps = get_share_mlps(targets[site]);
    const SiteIndex new_parent = get_parent(targets[site]);
    if (new_parent != kNoSite) {
      const uint32_t counted_mlps = get_counted_mlps(installed[new_parent], site);
      if (new_mlps > std::max(old_mlps, counted_mlps)) {
        prerequisites[site].push_back({new_parent, Milestone::kInstalled});
      } else if (new_mlps > counted_mlps) {
        // The site comes from another parent, under which it may have held more.
        prerequisites[new_parent].push_back({static_cast<EndpointId>(site), Milestone::kSettled});
      }
    }
    for (const NeighbourConfig& neighbour : get_neighbours(installed[site])) {
      const SiteIndex other = neighbour.site;
      // A branch that moves to a larger share under a new parent is covered by that parent's share.
      const bool waits_for_new_parent = get_parent(targets[other]) != site &&
                                        get_share_mlps(targets[other]) > get_share_mlps(installed[other]);
      const bool is_counted_lower =
          get_counted_mlps(targets[site], other) < get_counted_mlps(installed[site], other);
      // A retiring site delivers its log through its neighbours, and needs none of them to change first.
      if (is_active(targets[site]) &&
          ((is_counted_lower && !waits_for_new_parent) || !is_active(targets[other]))) {
        prerequisites[site].push_back({other, Milestone::kSettled});
      }
    }
    for (const NeighbourConfig& neighbour : get_neighbours(targets[site])) {
      if (!is_active(installed[neighbour.site])) {
        prerequisites[site].push_back({neighbour.site, Milestone::kAnswering});
      }
    }
  }
  return prerequisites;
}

}  // namespace stormmesh

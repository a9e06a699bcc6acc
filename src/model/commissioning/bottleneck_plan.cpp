#include "model/commissioning/bottleneck_plan.h"

#include <algorithm>
#include <bit>
#include <map>
#include <ranges>
#include <vector>

namespace stormmesh {
namespace {

// No site stores under a permit in heavier rain, so a pipe keeps no more capacity for runoff.
constexpr double kMaxRainMmPerH = 30;

// By node: the most that enters it in that rain without passing a site that takes grants.
std::vector<double> sum_runoff_m3s(const City& city, const DrainageTree& tree, const Capacities& capacities,
                                   std::span<const DesignLoad> loads, std::span<const SiteConfig> sites) {
  std::vector<double> flows_m3s(loads.size());
  for (const uint32_t node : tree.get_root_first_order() | std::views::reverse) {
    flows_m3s[node] += loads[node].dry_m3s + loads[node].runoff_m3s * kMaxRainMmPerH / kReferenceRainMmPerH;
    const SiteIndex site = city.site_by_node[node];
    if (const uint32_t next = tree.get_next_node(node);
        next != kNoIndex && (site == kNoSite || !sites[site].takes_grants())) {
      flows_m3s[next] += std::min(flows_m3s[node], capacities.get_capacity_m3s(node));
    }
  }
  return flows_m3s;
}

struct Junction {
  uint32_t branch_mask = 0;
  uint32_t share_sum_mlps = 0;
};

// By node: the branches of `site` that drain through it. A relay's own node is one of them.
std::map<uint32_t, Junction> find_junctions(const City& city, const DrainageTree& tree,
                                            const SiteConfig& site) {
  const uint32_t site_node = city.sites[site.site].node;
  const uint32_t end_node = site.role == SiteRole::kRelay ? tree.get_next_node(site_node) : site_node;
  std::map<uint32_t, Junction> junctions;
  uint32_t branch_bit = 1;
  for (const NeighbourConfig& branch : site.neighbours | std::views::filter(&NeighbourConfig::takes_leases)) {
    for (uint32_t node = tree.get_next_node(city.sites[branch.site].node); node != end_node;
         node = tree.get_next_node(node)) {
      junctions[node].branch_mask |= branch_bit;
      junctions[node].share_sum_mlps += branch.share_mlps;
    }
    branch_bit <<= 1;
  }
  return junctions;
}

}  // namespace

void plan_bottlenecks(const City& city, const DrainageTree& tree, const Capacities& capacities,
                      std::span<const DesignLoad> loads, std::span<const LevelLimit> limits,
                      Commissioning& commissioning) {
  const std::vector<double> runoff_m3s = sum_runoff_m3s(city, tree, capacities, loads, commissioning.sites);
  commissioning.bottlenecks.resize(commissioning.sites.size());
  for (SiteConfig& site : commissioning.sites) {
    std::vector<BottleneckConfig>& pipes = commissioning.bottlenecks[site.site];
    for (const auto& [node, junction] : find_junctions(city, tree, site)) {
      // A branch keeps to the capacity of its own route by itself.
      if (std::has_single_bit(junction.branch_mask) && runoff_m3s[node] == 0) {
        continue;
      }
      const double capacity_m3s = capacities.compute_grantable_flow_m3s(node, limits[node].elevation_m);
      const auto cover_shares = [&](double flow_m3s) {
        return std::max(junction.share_sum_mlps, convert_to_mlps(std::max(0.0, flow_m3s)));
      };
      const BottleneckConfig pipe{junction.branch_mask, cover_shares(capacity_m3s),
                                  cover_shares(capacity_m3s - runoff_m3s[node])};
      const auto same = std::ranges::find(pipes, pipe.branch_mask, &BottleneckConfig::branch_mask);
      if (same == pipes.end()) {
        pipes.push_back(pipe);
      } else {
        same->capacity_mlps = std::min(same->capacity_mlps, pipe.capacity_mlps);
        same->assured_mlps = std::min(same->assured_mlps, pipe.assured_mlps);
      }
    }
    std::ranges::stable_sort(pipes, {}, [](const auto& pipe) { return std::popcount(pipe.branch_mask); });
    site.bottlenecks = pipes;
    if (site.role == SiteRole::kRelay && !pipes.empty()) {
      capacities.tabulate_outflows(city.sites[site.site].node, site.reach);
    }
  }
}

}  // namespace stormmesh

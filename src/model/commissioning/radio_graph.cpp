#include "model/commissioning/radio_graph.h"

#include <algorithm>
#include <map>

#include "platform/support/input_error.h"

namespace stormmesh {
namespace {

class BoundedGraph {
 public:
  explicit BoundedGraph(size_t site_count) : neighbours_(site_count) {}

  // Returns whether the edge exists afterwards.
  bool add_edge(SiteIndex first, SiteIndex second) {
    if (std::ranges::find(neighbours_[first], second) != neighbours_[first].end()) {
      return true;
    }
    if (std::max(neighbours_[first].size(), neighbours_[second].size()) == kMaxNeighbours) {
      return false;
    }
    neighbours_[first].push_back(second);
    neighbours_[second].push_back(first);
    return true;
  }

  std::vector<SiteIndex>& get_neighbours(SiteIndex site) { return neighbours_[site]; }

 private:
  std::vector<std::vector<SiteIndex>> neighbours_;
};

// A breadth-first search from the gateways that adds the edges which it follows. UINT8_MAX marks a
// site that reaches no gateway.
std::vector<uint8_t> connect_gateways(const City& city, BoundedGraph& graph) {
  std::vector<uint8_t> hop_counts(city.sites.size(), UINT8_MAX);
  std::vector<SiteIndex> queue;
  for (size_t site = 0; site < city.sites.size(); ++site) {
    if (!city.sites[site].is_gateway) {
      continue;
    }
    hop_counts[site] = 0;
    queue.push_back(site);
  }
  std::map<SiteIndex, SiteIndex> full_relays;  // By a site for which that relay had no monitor left.
  for (size_t head = 0; head < queue.size(); ++head) {
    const SiteIndex site = queue[head];
    size_t sender_count = kMaxNeighbours;  // Once its table is full.
    for (const SiteIndex other : city.sites[site].neighbours) {
      if (hop_counts[other] <= hop_counts[site] + 1) {
        continue;
      }
      // The control tree leaves one entry of each table free, and a full next hop serves unlisted senders.
      if (!graph.add_edge(site, other)) {
        if (++sender_count > kMaxUploadSenders) {
          full_relays.emplace(other, site);
          continue;
        }
        graph.get_neighbours(other).push_back(site);
      }
      hop_counts[other] = hop_counts[site] + 1;
      queue.push_back(other);
    }
  }
  for (const auto& [site, relay] : full_relays) {
    if (hop_counts[site] == UINT8_MAX) {
      throw InputError(fmt::format(
          "site '{}' reaches a gateway only through site '{}', which already watches the most sites that it "
          "can, {}; make '{}' or a site near it a gateway",
          city.sites[site].name, city.sites[relay].name, kMaxUploadSenders, city.sites[site].name));
    }
  }
  return hop_counts;
}

}  // namespace

void connect_neighbours(const City& city, Commissioning& commissioning) {
  const std::vector<SiteTopology>& topology = commissioning.topology;
  BoundedGraph graph(city.sites.size());
  for (const SiteIndex site : commissioning.root_first_order) {
    if (topology[site].parent != kNoSite) {
      graph.add_edge(site, topology[site].parent);
    }
  }
  const std::vector<uint8_t> hop_counts = connect_gateways(city, graph);
  size_t neighbour_count = 0;
  for (const SiteConfig& config : commissioning.sites) {
    for (const SiteIndex other : city.sites[config.site].neighbours) {
      graph.add_edge(config.site, other);
    }
    neighbour_count += graph.get_neighbours(config.site).size();
  }

  commissioning.neighbours.reserve(neighbour_count);  // The spans below need stable addresses.
  for (SiteConfig& config : commissioning.sites) {
    const size_t first = commissioning.neighbours.size();
    std::vector<SiteIndex>& others = graph.get_neighbours(config.site);
    std::ranges::sort(others);
    for (const SiteIndex other : others) {
      if (other == topology[config.site].parent) {
        config.parent_index = commissioning.neighbours.size() - first;
      }
      const bool is_child = topology[other].parent == config.site;
      commissioning.neighbours.push_back({.site = other,
                                          .is_child = is_child,
                                          .share_mlps = is_child ? commissioning.sites[other].share_mlps : 0,
                                          .gateway_hop_count = hop_counts[other]});
    }
    config.neighbours = std::span(commissioning.neighbours).subspan(first);
    config.gateway_hop_count = hop_counts[config.site];
  }
}

}  // namespace stormmesh

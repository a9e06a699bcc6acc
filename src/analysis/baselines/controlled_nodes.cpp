#include "analysis/baselines/controlled_nodes.h"

#include <algorithm>

#include "model/commissioning/link_ratings.h"

namespace stormmesh {
namespace {

// Whether control can only lower the flow of the link `index` from `node`, and so never the level there.
bool is_at_full_capacity(const SewerGeometry& sewer, const PassiveEpisode& episode, uint32_t index,
                         uint32_t node) {
  const auto sets_link = [&](const ControlRule& rule) {
    return std::ranges::count(rule.then_actions, index, &RuleAction::link) +
               std::ranges::count(rule.else_actions, index, &RuleAction::link) >
           0;
  };
  return is_free_gravity_outlet(sewer, episode, index, node) &&
         std::ranges::none_of(sewer.model.rules, sets_link);
}

}  // namespace

bool is_free_gravity_outlet(const SewerGeometry& sewer, const PassiveEpisode& episode, uint32_t index,
                            uint32_t node) {
  const Model& model = sewer.model;
  const Link& link = model.links[index];
  const uint32_t next = get_other_node(link, node);
  return link.kind != LinkKind::kPump &&
         (sewer.is_outfall(next) || model.nodes[next].invert_m + episode.peak_depths_m[next] <=
                                        get_link_elevation_m(model, link, node));
}

std::vector<bool> find_controlled_nodes(const SewerGeometry& sewer, const PassiveEpisode& episode,
                                        bool includes_throttled_nodes) {
  const Model& model = sewer.model;
  std::vector<bool> is_controlled(model.nodes.size());
  std::vector<uint32_t> nodes;
  const auto add_node = [&](uint32_t node) {
    if (!is_controlled[node]) {
      is_controlled[node] = true;
      nodes.push_back(node);
    }
  };
  // Adds every node that can be reached over links for which `is_passable(node, link)` holds.
  const auto spread_nodes = [&](const auto& is_passable) {
    for (size_t index = 0; index < nodes.size(); ++index) {
      const uint32_t node = nodes[index];
      for (const uint32_t link : sewer.city.adjacency.get_links(node)) {
        if (!sewer.is_outfall(node) && is_passable(node, link)) {
          add_node(get_other_node(model.links[link], node));
        }
      }
    }
  };
  for (const Site& site : sewer.city.sites) {
    if (!std::ranges::all_of(site.actuators, [&](const DrivenLink& actuator) {
          return is_at_full_capacity(sewer, episode, actuator.link, site.node);
        })) {
      add_node(site.node);
    }
  }
  spread_nodes([&](uint32_t node, uint32_t index) {
    const Link& link = model.links[index];
    const uint32_t upstream_node = sewer.get_upstream_node(index);
    return upstream_node != node && link.kind != LinkKind::kPump &&
           model.nodes[node].invert_m + episode.peak_depths_m[node] >
               get_link_elevation_m(model, link, upstream_node);
  });
  for (const Site& site : sewer.city.sites) {
    for (const DrivenLink& actuator : site.actuators) {
      if (includes_throttled_nodes) {
        add_node(get_other_node(model.links[actuator.link], site.node));
      }
    }
  }
  spread_nodes([&](uint32_t node, uint32_t link) {
    return sewer.get_upstream_node(link) == node &&
           (episode.peak_flows_m3s[link] > 0 || sewer.city.driver_by_link[link] != kNoSiteIndex);
  });
  return is_controlled;
}

}  // namespace stormmesh

#include "model/commissioning/reaches.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <limits>
#include <map>
#include <queue>
#include <set>

#include "model/city/cross_section.h"
#include "model/commissioning/link_ratings.h"
#include "model/commissioning/pool_grid.h"

namespace stormmesh {
namespace {

// A typical celerity of a change of flow in a part-full sewer.
constexpr double kWaveSpeedMps = 2;
// How far such a change travels in the three decisions that it takes to stop a surge.
constexpr double kChamberLengthM = 30 * kWaveSpeedMps;

// Adds `compute_volume_m3(level)` at each tabulated level above `sill_m`, an elevation.
template <typename Function>
void add_pool_volumes(PoolGrid& pool, double datum_m, double sill_m, Function compute_volume_m3) {
  const double sill_volume_m3 = compute_volume_m3(sill_m);
  for (size_t index = 0; index < pool.volumes_m3.size(); ++index) {
    const double level_m = datum_m + pool.get_depth_m(index);
    // Water below the sill cannot drain to the owner, so it is no part of the pool.
    if (level_m > sill_m) {
      pool.volumes_m3[index] += compute_volume_m3(level_m) - sill_volume_m3;
    }
  }
}

double compute_node_volume_m3(const Model& model, const Node& node, double level_m) {
  const double depth_m = std::max(0.0, level_m - node.invert_m);
  return node.kind == NodeKind::kStorage ? get_storage_volume_m3(model, node, depth_m)
                                         : model.options.min_surface_area_m2 * depth_m;
}

// As the model stores it: a quarter of the length at each end's depth, and half at their mean.
double compute_conduit_volume_m3(const Model& model, const Link& link, const SectionGeometry& geometry,
                                 double level_m) {
  const double from_m = get_link_elevation_m(model, link, link.from_node);
  const double to_m = get_link_elevation_m(model, link, link.to_node);
  const double from_depth_m = std::max(0.0, level_m - from_m);
  const double to_depth_m = std::max(0.0, level_m - to_m);
  const double area_sum_m2 = geometry.get_area_m2(from_depth_m) + geometry.get_area_m2(to_depth_m) +
                             2 * geometry.get_area_m2((from_depth_m + to_depth_m) / 2);
  return area_sum_m2 / 4 * link.conduit.length_m * link.section.barrel_count;
}

double compute_chamber_area_m2(const City& city, const Site& site) {
  const Model& model = city.model;
  const Node& node = model.nodes[site.node];
  double area_m2 = node.kind == NodeKind::kStorage ? get_storage_area_m2(model, node, site.max_depth_m) : 0;
  for (const uint32_t link_index : city.adjacency.get_links(site.node)) {
    const Link& link = model.links[link_index];
    if (link.kind != LinkKind::kConduit) {
      continue;
    }
    const SectionGeometry geometry(link.section, model);
    const double depth_m = node.invert_m + site.max_depth_m - get_link_elevation_m(model, link, site.node);
    if (depth_m <= 0 || (geometry.is_closed() && depth_m >= geometry.get_full_depth_m())) {
      continue;
    }
    area_m2 += geometry.get_top_width_m(depth_m) * std::min(link.conduit.length_m / 2, kChamberLengthM);
  }
  return std::max(area_m2, model.options.min_surface_area_m2);
}

// Adds `node` and the pipes that enter it.
void add_node_to_reach(const City& city, const DrainageTree& tree, uint32_t node, double sill_m,
                       double distance_m, SiteConfig& owner, PoolGrid& pool) {
  const Model& model = city.model;
  ReachConfig& reach = owner.reach;
  const double datum_m = model.nodes[city.sites[owner.site].node].invert_m;
  add_pool_volumes(pool, datum_m, sill_m,
                   [&](double level_m) { return compute_node_volume_m3(model, model.nodes[node], level_m); });
  for (const uint32_t link_index : city.adjacency.get_links(node)) {
    const Link& link = model.links[link_index];
    const bool is_drawn_backward = tree.get_outlet_link(link.to_node) == link_index;
    if (node != (is_drawn_backward ? link.from_node : link.to_node)) {
      continue;
    }
    if (city.driver_by_link[link_index] != kNoSiteIndex) {
      reach.travel_time_s = std::max<float>(reach.travel_time_s, distance_m / kWaveSpeedMps);
    }
    if (link.kind != LinkKind::kConduit || link.has_flap_gate) {
      continue;
    }
    const SectionGeometry geometry(link.section, model);
    add_pool_volumes(
        pool, datum_m, std::max(sill_m, get_link_elevation_m(model, link, node)),
        [&](double level_m) { return compute_conduit_volume_m3(model, link, geometry, level_m); });
  }
}

// Floods the network from the node of `site` by any link, as far as other actuators and the sewer below.
PoolTable measure_connected_pool(const City& city, const DrainageTree& tree, const Site& site,
                                 double top_depth_m) {
  PoolGrid pool(top_depth_m);
  const Model& model = city.model;
  const double datum_m = model.nodes[site.node].invert_m;
  const double top_m = datum_m + pool.top_m;
  std::set<uint32_t> visited_nodes;
  for (uint32_t node = tree.get_next_node(site.node); node != kNoIndex; node = tree.get_next_node(node)) {
    visited_nodes.insert(node);
  }
  std::set<uint32_t> visited_links{tree.get_outlet_link(site.node)};
  using Entry = std::pair<double, uint32_t>;  // The level at which the pool reaches a node.
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> queue;
  for (queue.emplace(datum_m, site.node); !queue.empty() && queue.top().first < top_m;) {
    const auto [sill_m, node] = queue.top();
    queue.pop();
    if (!visited_nodes.insert(node).second) {
      continue;
    }
    add_pool_volumes(pool, datum_m, sill_m,
                     std::bind_front(compute_node_volume_m3, std::cref(model), std::cref(model.nodes[node])));
    for (const uint32_t link_index : city.adjacency.get_links(node)) {
      const Link& link = model.links[link_index];
      const uint32_t other = get_other_node(link, node);
      if (link.kind == LinkKind::kPump || (link.has_flap_gate && link.from_node != node) ||
          city.driver_by_link[link_index] != kNoSiteIndex || tree.is_diversion(node, link_index) ||
          !visited_links.insert(link_index).second) {
        continue;
      }
      const double near_sill_m = std::max(sill_m, get_link_elevation_m(model, link, node));
      if (link.kind == LinkKind::kConduit) {
        const SectionGeometry geometry(link.section, model);
        add_pool_volumes(pool, datum_m, near_sill_m, [&](double level_m) {
          return compute_conduit_volume_m3(model, link, geometry, level_m);
        });
      }
      const SiteIndex other_site = city.site_by_node[other];
      if (find_drain_level_m(model, tree, other) >= datum_m &&
          (other_site == kNoSiteIndex || city.sites[other_site].actuators.empty())) {
        queue.emplace(std::max(near_sill_m, get_link_elevation_m(model, link, other)), other);
      }
    }
  }
  return pool.make_table();
}

}  // namespace

double find_drain_level_m(const Model& model, const DrainageTree& tree, uint32_t node) {
  double level_m = model.nodes[node].invert_m;
  while (tree.get_outlet_link(node) != kNoIndex &&
         model.links[tree.get_outlet_link(node)].kind != LinkKind::kPump) {
    node = tree.get_next_node(node);
    level_m = std::max(level_m, model.nodes[node].invert_m);
  }
  return level_m;
}

void measure_reaches(const City& city, const DrainageTree& tree, Commissioning& commissioning) {
  const Model& model = city.model;
  std::vector<SiteIndex> owners(model.nodes.size(), kNoSite);
  // For each node: the level that the pool must exceed to reach it, and the pipe length to its owner.
  std::vector<double> sills_m(model.nodes.size());
  std::vector<double> distances_m(model.nodes.size());
  std::map<SiteIndex, PoolGrid> pools;

  for (const uint32_t node : tree.get_root_first_order()) {
    const SiteIndex site = city.site_by_node[node];
    const uint32_t next = tree.get_next_node(node);
    if (site != kNoSiteIndex && commissioning.sites[site].is_owner) {
      owners[node] = site;
      sills_m[node] = model.nodes[node].invert_m;
      ReachConfig& reach = commissioning.sites[site].reach;
      reach.chamber_area_m2 = compute_chamber_area_m2(city, city.sites[site]);
      const double top_depth_m = std::max<double>(city.sites[site].max_depth_m, reach.full_depth_m);
      pools.emplace(site, top_depth_m);
      if (!city.sites[site].actuators.empty()) {
        reach.connected_volumes_m3 = measure_connected_pool(city, tree, city.sites[site], top_depth_m);
      }
    } else if (next != kNoIndex && owners[next] != kNoSite) {
      const Link& link = model.links[tree.get_outlet_link(node)];
      owners[node] = owners[next];
      distances_m[node] = distances_m[next] + link.conduit.length_m;
      sills_m[node] = link.kind == LinkKind::kPump || link.has_flap_gate
                          ? std::numeric_limits<double>::infinity()
                          : std::max({sills_m[next], get_link_elevation_m(model, link, next),
                                      get_link_elevation_m(model, link, node)});
    } else {
      continue;
    }
    add_node_to_reach(city, tree, node, sills_m[node], distances_m[node], commissioning.sites[owners[node]],
                      pools.at(owners[node]));
  }
  for (const auto& [site, pool] : pools) {
    commissioning.sites[site].reach.volumes_m3 = pool.make_table();
  }
}

}  // namespace stormmesh

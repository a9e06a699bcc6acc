#include "model/city/rain_gauge_sites.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <ranges>
#include <tuple>

#include "model/city/text.h"

namespace stormmesh {
namespace {

// By subcatchment: the node that its runoff reaches, or kNoIndex.
std::vector<uint32_t> find_runoff_nodes(const Model& model) {
  const std::vector<Subcatchment>& subcatchments = model.subcatchments;
  std::vector<uint32_t> nodes(subcatchments.size(), kNoIndex);
  std::vector<bool> is_visited(subcatchments.size());
  for (uint32_t first = 0; first < subcatchments.size(); ++first) {
    std::vector<uint32_t> path;
    uint32_t current = first;
    for (; current != kNoIndex && !is_visited[current];
         current = subcatchments[current].outlet_subcatchment) {
      is_visited[current] = true;
      path.push_back(current);
    }
    const uint32_t node = current == kNoIndex ? subcatchments[path.back()].outlet_node : nodes[current];
    for (const uint32_t subcatchment : path) {
      nodes[subcatchment] = node;
    }
  }
  return nodes;
}

// By gauge: the area under it whose water enters the network nearest to each site.
std::vector<std::map<uint16_t, double>> sum_catchment_areas_m2(const City& city) {
  const Model& model = city.model;
  std::vector<std::map<uint16_t, double>> areas_m2(model.gauges.size());
  const auto add_area = [&](uint32_t gauge, uint32_t node, double area_m2) {
    if (gauge != kNoIndex && node != kNoIndex && city.logger_by_node[node] != kNoSiteIndex) {
      areas_m2[gauge][city.logger_by_node[node]] += area_m2;
    }
  };
  const std::vector<uint32_t> runoff_nodes = find_runoff_nodes(model);
  for (size_t index = 0; index < runoff_nodes.size(); ++index) {
    add_area(model.subcatchments[index].gauge, runoff_nodes[index], model.subcatchments[index].area_m2);
  }
  for (const RdiiInflow& inflow : model.rdii_inflows) {
    add_area(model.hydrographs[inflow.hydrograph].gauge, inflow.node, inflow.area_m2);
  }
  return areas_m2;
}

// By site; see move_rain_gauges.
std::vector<uint32_t> find_local_gauges(const City& city) {
  std::vector<uint32_t> gauges(city.sites.size(), kNoIndex);
  std::vector<double> max_areas_m2(city.sites.size(), -1);
  for (uint32_t gauge = 0; const std::map<uint16_t, double>& areas_m2 : sum_catchment_areas_m2(city)) {
    for (const auto& [site, area_m2] : areas_m2) {
      if (area_m2 > max_areas_m2[site]) {
        max_areas_m2[site] = area_m2;
        gauges[site] = gauge;
      }
    }
    ++gauge;
  }
  std::vector<uint16_t> queue;
  for (size_t site = 0; site < gauges.size(); ++site) {
    if (gauges[site] != kNoIndex) {
      queue.push_back(site);
    }
  }
  for (size_t index = 0; index < queue.size(); ++index) {
    for (const uint16_t neighbour : city.sites[queue[index]].neighbours) {
      if (gauges[neighbour] == kNoIndex) {
        gauges[neighbour] = gauges[queue[index]];
        queue.push_back(neighbour);
      }
    }
  }
  return gauges;
}

// A breadth-first spanning forest of the radio graph.
struct RadioForest {
  std::vector<uint16_t> root_first_order;
  std::vector<uint16_t> parents;  // A root is its own parent.
};

RadioForest build_radio_forest(const City& city) {
  RadioForest forest{.parents = std::vector<uint16_t>(city.sites.size(), kNoSiteIndex)};
  std::vector<uint16_t>& order = forest.root_first_order;
  for (size_t root = 0, index = 0; root < city.sites.size(); ++root) {
    if (forest.parents[root] == kNoSiteIndex) {
      order.push_back(forest.parents[root] = root);
    }
    for (; index < order.size(); ++index) {
      for (const uint16_t neighbour : city.sites[order[index]].neighbours) {
        if (forest.parents[neighbour] == kNoSiteIndex) {
          forest.parents[neighbour] = order[index];
          order.push_back(neighbour);
        }
      }
    }
  }
  return forest;
}

// How well the radio connects a site to a catchment. Greater is better.
struct Centrality {
  double reachable_area_m2 = 0;
  double saved_hops_m2 = 0;  // The sum of area times hops, from the root of its tree less from this site.

  auto operator<=>(const Centrality&) const = default;
};

std::vector<Centrality> compute_centralities(const RadioForest& forest,
                                             const std::map<uint16_t, double>& areas_m2) {
  std::vector<double> subtree_areas_m2(forest.parents.size());
  for (const auto& [site, area_m2] : areas_m2) {
    subtree_areas_m2[site] = area_m2;
  }
  for (const uint16_t site : forest.root_first_order | std::views::reverse) {
    subtree_areas_m2[forest.parents[site]] += forest.parents[site] == site ? 0 : subtree_areas_m2[site];
  }
  std::vector<Centrality> centralities(forest.parents.size());
  for (const uint16_t site : forest.root_first_order) {
    const auto [area_m2, saved_hops_m2] = centralities[forest.parents[site]];
    centralities[site] = forest.parents[site] == site
                             ? Centrality{subtree_areas_m2[site]}
                             : Centrality{area_m2, saved_hops_m2 + 2 * subtree_areas_m2[site] - area_m2};
  }
  return centralities;
}

}  // namespace

void place_rain_gauges(City& city) {
  const RadioForest forest = build_radio_forest(city);
  const std::vector<std::map<uint16_t, double>> areas_m2 = sum_catchment_areas_m2(city);
  // A gauge with few candidate sites chooses first, so that one with many does not take its only site.
  std::vector<uint32_t> gauges(areas_m2.size());
  std::iota(gauges.begin(), gauges.end(), 0);
  std::ranges::stable_sort(gauges, {}, [&](uint32_t gauge) { return areas_m2[gauge].size(); });
  for (const uint32_t gauge : gauges) {
    const std::vector<Centrality> centralities = compute_centralities(forest, areas_m2[gauge]);
    const auto best = std::ranges::max_element(areas_m2[gauge], {}, [&](const auto& candidate) {
      const Site& site = city.sites[candidate.first];
      return std::tuple(site.rain_gauge == kNoIndex, !site.actuators.empty(), centralities[candidate.first],
                        candidate.second);
    });
    if (best != areas_m2[gauge].end() && city.sites[best->first].rain_gauge == kNoIndex) {
      city.sites[best->first].rain_gauge = gauge;
    }
  }
}

void move_rain_gauges(const std::vector<bool>& has_gauge, City& city) {
  const std::vector<uint32_t> local_gauges = find_local_gauges(city);
  for (size_t site = 0; site < city.sites.size(); ++site) {
    uint32_t& gauge = city.sites[site].rain_gauge;
    if (has_gauge[site] != (gauge != kNoIndex)) {
      gauge = has_gauge[site] ? local_gauges[site] : kNoIndex;
    }
  }
  if (city.commissioning_city) {
    City commissioning_city = *city.commissioning_city;
    copy_rain_gauges(city, commissioning_city);
    city.commissioning_city = std::make_shared<City>(std::move(commissioning_city));
  }
}

void copy_rain_gauges(const City& source, City& target) {
  const NameIndex gauge_names(target.model.gauges);
  for (size_t site = 0; site < source.sites.size(); ++site) {
    const uint32_t gauge = source.sites[site].rain_gauge;
    target.sites[site].rain_gauge =
        gauge == kNoIndex ? kNoIndex
                          : gauge_names.find_index(source.model.gauges[gauge].name).value_or(kNoIndex);
  }
}

}  // namespace stormmesh

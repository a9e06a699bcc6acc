#include "simulation/audit/shared_pipes.h"

#include <algorithm>
#include <map>

namespace stormmesh::audit {
namespace {

// The nodes from `node` to its treatment outfall. Empty if it reaches none, as where the lowest path
// from a pump's discharge leads back to its well.
std::vector<uint32_t> list_route(const City& city, const NetworkGeometry& network, uint32_t node) {
  std::vector<uint32_t> route{node};
  for (uint32_t link = network.get_treatment_link(node);
       link != kNoIndex && route.size() <= city.model.nodes.size();
       link = network.get_treatment_link(route.back())) {
    route.push_back(get_other_node(city.model.links[link], route.back()));
  }
  return city.discharge_classes[route.back()] == DischargeClass::kTreatment ? route : std::vector<uint32_t>();
}

double compute_brim_flow_m3s(const Model& model, const Link& link, uint32_t node) {
  const bool is_one_way = link.has_flap_gate || link.kind == LinkKind::kPump;
  const double depth_m = model.nodes[node].max_depth_m + model.nodes[node].surcharge_depth_m;
  return is_one_way && node != link.from_node ? 0 : compute_link_capacity_m3s(model, link, node, depth_m);
}

// By node: the most that can leave the nodes whose route passes it, by its own link and by every bypass.
std::vector<double> compute_cut_capacities_m3s(const City& city, const NetworkGeometry& network) {
  const Model& model = city.model;
  std::vector<double> capacities_m3s(model.nodes.size());
  for (uint32_t index = 0; index < model.links.size(); ++index) {
    const Link& link = model.links[index];
    for (const uint32_t source : {link.from_node, link.to_node}) {
      const uint32_t target = get_other_node(link, source);
      if (network.get_treatment_link(source) == index) {
        capacities_m3s[source] += compute_brim_flow_m3s(model, link, source);
      } else if (network.get_treatment_link(target) != index && !network.drains_to_river(target)) {
        const std::vector<uint32_t> route = list_route(city, network, source);
        const std::vector<uint32_t> bypass = list_route(city, network, target);
        const auto end = std::mismatch(route.rbegin(), route.rend(), bypass.rbegin(), bypass.rend()).first;
        const double flow_m3s = compute_brim_flow_m3s(model, link, source);
        std::for_each(end, route.rend(), [&](uint32_t node) { capacities_m3s[node] += flow_m3s; });
      }
    }
  }
  return capacities_m3s;
}

}  // namespace

void find_shared_pipes(const City& city, const NetworkGeometry& network, std::span<AuditedSite> sites) {
  // By parent, and then by node.
  std::map<std::pair<SiteIndex, uint32_t>, std::vector<SiteIndex>> branches_by_node;
  for (size_t index = 0; index < sites.size(); ++index) {
    const SiteIndex parent = sites[index].parent;
    if (parent == kNoSite) {
      continue;
    }
    const std::vector<uint32_t> route = list_route(city, network, city.sites[index].node);
    const auto end = std::ranges::find(route, city.sites[parent].node);
    for (auto node = route.begin(); end != route.end() && node != end; ++node) {
      branches_by_node[{parent, *node}].push_back(index);
    }
  }
  const std::vector<double> capacities_m3s = compute_cut_capacities_m3s(city, network);
  for (const auto& [key, branches] : branches_by_node) {
    if (branches.size() < 2) {
      continue;
    }
    const auto [parent, node] = key;
    const AuditedPipe pipe{city.model.links[network.get_treatment_link(node)].name,
                           1000 * capacities_m3s[node], branches};
    std::vector<AuditedPipe>& pipes = sites[parent].shared_pipes;
    const auto same = std::ranges::find(pipes, branches, &AuditedPipe::branches);
    if (same == pipes.end()) {
      pipes.push_back(pipe);
    } else if (pipe.capacity_lps < same->capacity_lps) {
      *same = pipe;
    }
  }
}

}  // namespace stormmesh::audit

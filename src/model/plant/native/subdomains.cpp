#include "model/plant/native/subdomains.h"

#include <algorithm>
#include <deque>
#include <ranges>

#include "model/city/runoff_outlet.h"
#include "model/plant/native/rule_groups.h"
#include "model/plant/native/sections.h"

namespace stormmesh::native {
namespace {

// A subdomain is complete once it lacks less than this fraction of its size. Each further subtree adds a
// halo.
constexpr double kSizeTolerance = 0.08;

uint32_t find_index(std::span<const uint32_t> sorted_values, uint32_t value) {
  const auto entry = std::ranges::lower_bound(sorted_values, value);
  return entry != sorted_values.end() && *entry == value ? entry - sorted_values.begin() : kNoIndex;
}

// The spanning tree of a depth-first order, from which subtrees are removed. Indices are into that order.
class SpanningTree {
 public:
  SpanningTree(const City& city, std::span<const uint32_t> node_order)
      : node_order_(node_order), parents_(node_order.size(), kNoIndex), sizes_(node_order.size(), 1) {
    std::vector<uint32_t> index_by_node(node_order.size(), kNoIndex);
    for (uint32_t index = 0; index < node_order.size(); ++index) {
      const uint32_t node = node_order[index];
      for (const uint32_t link : city.adjacency.get_links(node)) {
        const uint32_t other = index_by_node[get_other_node(city.model.links[link], node)];
        if (other != kNoIndex && (parents_[index] == kNoIndex || other > parents_[index])) {
          parents_[index] = other;
        }
      }
      // Separate networks hang below each other, so that one subtree can hold many small ones.
      if (parents_[index] == kNoIndex && index > 0) {
        parents_[index] = index - 1;
      }
      index_by_node[node] = index;
    }
    for (size_t index = node_order.size(); index-- > 0;) {
      if (parents_[index] != kNoIndex) {
        sizes_[parents_[index]] += sizes_[index];
      }
    }
  }

  // Removes the largest subtree of at most `max_size` nodes, and appends them to `nodes`. The tree must not
  // be empty.
  void remove_subtree(size_t max_size, std::vector<uint32_t>& nodes) {
    const uint32_t root =
        std::ranges::max_element(sizes_, {}, [=](uint32_t size) { return size <= max_size ? size : 0; }) -
        sizes_.begin();
    const uint32_t size = sizes_[root];
    for (uint32_t index = parents_[root]; index != kNoIndex; index = parents_[index]) {
      sizes_[index] -= size;
    }
    for (uint32_t index = root, count = 0; count < size; ++index) {
      if (sizes_[index] > 0) {
        sizes_[index] = 0;
        nodes.push_back(node_order_[index]);
        ++count;
      }
    }
  }

 private:
  std::span<const uint32_t> node_order_;
  std::vector<uint32_t> parents_;
  std::vector<uint32_t> sizes_;  // Of what remains of each subtree; 0 once its root is removed.
};

// Such a link empties its inlet by an overdraft, so a change can pass it and the next link in one step.
bool is_instantaneous(const Link& link) {
  return link.kind == LinkKind::kPump ? link.pump.kind == PumpKind::kIdeal
                                      : link.kind == LinkKind::kConduit && !is_true_conduit(link);
}

Subdomain add_halo(const City& city, const RuleGroups& groups, std::span<const uint32_t> owned_nodes,
                   size_t halo_depth) {
  const Model& model = city.model;
  std::vector<uint32_t> distances(model.nodes.size(), kNoIndex);
  std::deque<uint32_t> queue;
  const auto reach_node = [&](uint32_t node, uint32_t distance) {
    if (distance <= halo_depth && distance < distances[node]) {
      distances[node] = distance;
      queue.push_back(node);
    }
  };
  for (const uint32_t node : owned_nodes) {
    reach_node(node, 0);
  }
  for (; !queue.empty(); queue.pop_front()) {
    const uint32_t node = queue.front();
    for (const uint32_t link : city.adjacency.get_links(node)) {
      reach_node(get_other_node(model.links[link], node),
                 distances[node] + (is_instantaneous(model.links[link]) ? 0 : 1));
    }
    reach_node(groups.get_representative(node), distances[node]);
    for (const uint32_t member : groups.get_members(node)) {
      reach_node(member, distances[node]);
    }
  }
  Subdomain subdomain;
  for (uint32_t node = 0; node < model.nodes.size(); ++node) {
    if (distances[node] == kNoIndex) {
      continue;
    }
    subdomain.nodes.push_back(node);
    for (const uint32_t link : city.adjacency.get_outgoing_links(node)) {
      if (distances[model.links[link].to_node] != kNoIndex) {
        subdomain.links.push_back(link);
      }
    }
  }
  std::ranges::sort(subdomain.links);
  return subdomain;
}

}  // namespace

uint32_t Subdomain::find_node(uint32_t node) const { return find_index(nodes, node); }

uint32_t Subdomain::find_link(uint32_t link) const { return find_index(links, link); }

bool is_decomposable(const Model& model) {
  const auto is_positive = [](double value) { return value > 0; };
  const bool evaporates = model.evaporation.series != kNoIndex ||
                          std::ranges::any_of(model.evaporation.monthly_mps, is_positive) ||
                          std::ranges::any_of(model.climate.added_evaporation_mps, is_positive);
  return model.options.routing == FlowRouting::kDynamicWave && !evaporates && are_rules_independent(model) &&
         model.inlets.empty() && model.lid_units.empty() && model.aquifers.empty() &&
         model.rdii_inflows.empty() && model.dry_weather_inflows.empty() &&
         std::ranges::none_of(model.nodes,
                              [](const Node& node) {
                                return node.storage.seepage.conductivity_mps > 0 ||
                                       node.outfall.route_to_subcatchment != kNoIndex ||
                                       node.outfall.stage_table != kNoIndex;
                              }) &&
         std::ranges::none_of(model.links, [](const Link& link) { return link.conduit.seepage_mps > 0; }) &&
         std::ranges::none_of(model.subcatchments,
                              [](const Subcatchment& land) { return land.snow_pack != kNoIndex; });
}

Decomposition decompose_network(const City& city, std::span<const uint32_t> node_order, size_t max_count,
                                size_t halo_depth) {
  std::vector<uint32_t> owner_by_node(node_order.size());
  SpanningTree tree(city, node_order);
  for (size_t owner = 0, remaining_count = node_order.size(); remaining_count > 0; ++owner) {
    const size_t open_count = max_count - owner;
    const size_t size = (remaining_count + open_count - 1) / open_count;
    const auto tolerance =
        open_count > 1 ? static_cast<size_t>(kSizeTolerance * static_cast<double>(size)) : 0;
    std::vector<uint32_t> nodes;
    while (nodes.size() + tolerance < size) {
      tree.remove_subtree(size + tolerance - nodes.size(), nodes);
    }
    for (const uint32_t node : nodes) {
      owner_by_node[node] = owner;
    }
    remaining_count -= nodes.size();
  }
  const RuleGroups groups(city.model);
  std::vector<std::vector<uint32_t>> nodes_by_owner(max_count);
  for (uint32_t node = 0; node < owner_by_node.size(); ++node) {
    owner_by_node[node] = owner_by_node[groups.get_representative(node)];
    nodes_by_owner[owner_by_node[node]].push_back(node);
  }
  Decomposition decomposition{.owner_by_node = std::move(owner_by_node)};
  for (const std::vector<uint32_t>& nodes : nodes_by_owner) {
    if (nodes.empty()) {
      continue;
    }
    for (const uint32_t node : nodes) {
      decomposition.owner_by_node[node] = decomposition.subdomains.size();
    }
    decomposition.subdomains.push_back(add_halo(city, groups, nodes, halo_depth));
  }
  return decomposition;
}

SubdomainExtractor::SubdomainExtractor(const City& city) : city_(city) {
  for (const Subcatchment& subcatchment : city.model.subcatchments) {
    outlet_nodes_.push_back(find_outlet_node(city.model, subcatchment));
  }
}

City SubdomainExtractor::extract_city(const Subdomain& subdomain) const {
  const Model& whole = city_.model;
  City city{.model = {.options = whole.options,
                      .transects = whole.transects,
                      .curves = whole.curves,
                      .series = std::vector<Curve>(whole.series.size()),
                      .patterns = whole.patterns,
                      .gauges = whole.gauges,
                      .evaporation = whole.evaporation,
                      .climate = whole.climate},
            .scenario = city_.scenario};
  Model& model = city.model;
  for (const uint32_t node : subdomain.nodes) {
    model.nodes.push_back(whole.nodes[node]);
    city.discharge_classes.push_back(city_.discharge_classes[node]);
  }
  for (const uint32_t index : subdomain.links) {
    Link& link = model.links.emplace_back(whole.links[index]);
    link.from_node = subdomain.find_node(link.from_node);
    link.to_node = subdomain.find_node(link.to_node);
  }
  for (ExternalInflow inflow : whole.external_inflows) {
    inflow.node = subdomain.find_node(inflow.node);
    if (inflow.node == kNoIndex) {
      continue;
    }
    model.external_inflows.push_back(inflow);
    if (inflow.series != kNoIndex && model.series[inflow.series].points.empty()) {
      model.series[inflow.series] = whole.series[inflow.series];
    }
  }
  std::vector<uint32_t> subcatchments;
  for (uint32_t index = 0; index < outlet_nodes_.size(); ++index) {
    if (subdomain.find_node(outlet_nodes_[index]) != kNoIndex) {
      subcatchments.push_back(index);
    }
  }
  for (const uint32_t index : subcatchments) {
    Subcatchment& subcatchment = model.subcatchments.emplace_back(whole.subcatchments[index]);
    subcatchment.outlet_node = subdomain.find_node(subcatchment.outlet_node);
    subcatchment.outlet_subcatchment = find_index(subcatchments, subcatchment.outlet_subcatchment);
  }
  extract_rules(whole, subdomain, model);
  city.adjacency = NodeAdjacency(model);
  return city;
}

}  // namespace stormmesh::native

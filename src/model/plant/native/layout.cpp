#include "model/plant/native/layout.h"

#include <algorithm>
#include <utility>

namespace stormmesh::native {

std::vector<uint32_t> order_nodes_depth_first(const City& city) {
  const Model& model = city.model;
  std::vector<uint32_t> order;
  std::vector<bool> is_visited(model.nodes.size());
  std::vector<uint32_t> stack;
  for (uint32_t root = 0; root < model.nodes.size(); ++root) {
    for (stack.push_back(root); !stack.empty();) {
      const uint32_t node = stack.back();
      stack.pop_back();
      if (is_visited[node]) {
        continue;
      }
      is_visited[node] = true;
      order.push_back(node);
      for (const uint32_t link : city.adjacency.get_links(node)) {
        stack.push_back(get_other_node(model.links[link], node));
      }
    }
  }
  return order;
}

Layout::Layout(const City& city, std::vector<uint32_t> node_order)
    : store_by_node(city.model.nodes.size()),
      node_by_store(std::move(node_order)),
      slot_by_link(city.model.links.size()) {
  const Model& model = city.model;
  std::vector<uint32_t> conduits;
  std::vector<uint32_t> orifices;
  std::vector<uint32_t> structures;
  for (uint32_t store = 0; store < node_by_store.size(); ++store) {
    store_by_node[node_by_store[store]] = store;
    for (const uint32_t index : city.adjacency.get_outgoing_links(node_by_store[store])) {
      const Link& link = model.links[index];
      (is_true_conduit(link)             ? conduits
       : link.kind == LinkKind::kOrifice ? orifices
                                         : structures)
          .push_back(index);
    }
  }

  const auto append_blocks = [&](const std::vector<uint32_t>& links) {
    link_by_slot.insert(link_by_slot.end(), links.begin(), links.end());
    link_by_slot.resize(get_block_count(link_by_slot.size()) * kLaneCount, kNoIndex);
    return link_by_slot.size();
  };
  first_orifice_slot = append_blocks(conduits);
  first_structure_slot = append_blocks(orifices);
  link_by_slot.insert(link_by_slot.end(), structures.begin(), structures.end());

  is_link_reversed.resize(model.links.size());
  from_stores.resize(link_by_slot.size());
  to_stores.resize(link_by_slot.size());
  for (uint32_t slot = 0; slot < link_by_slot.size(); ++slot) {
    if (link_by_slot[slot] == kNoIndex) {
      from_stores[slot] = to_stores[slot] = from_stores[slot - slot % kLaneCount];
      continue;
    }
    const Link& link = model.links[link_by_slot[slot]];
    slot_by_link[link_by_slot[slot]] = slot;
    from_stores[slot] = store_by_node[link.from_node];
    to_stores[slot] = store_by_node[link.to_node];
    if (is_reversed(model, link)) {
      std::swap(from_stores[slot], to_stores[slot]);
      is_link_reversed[link_by_slot[slot]] = true;
    }
  }
}

bool is_reversed(const Model& model, const Link& link) {
  return is_true_conduit(link) && model.nodes[link.from_node].invert_m + link.from_offset_m <
                                      model.nodes[link.to_node].invert_m + link.to_offset_m;
}

FlowRange get_flow_range(const Model& model, const Link& link) {
  if (link.from_node == link.to_node) {
    return {0, 0};
  }
  const auto is_gated_outfall = [&](uint32_t node) {
    return model.nodes[node].kind == NodeKind::kOutfall && model.nodes[node].outfall.has_flap_gate;
  };
  float limit_m3s = link.conduit.max_flow_m3s > 0
                        ? std::min<double>(link.conduit.max_flow_m3s * link.section.barrel_count, kMaxFlowM3s)
                        : kMaxFlowM3s;
  // A model that was calibrated without surcharge relies on conduits that never exceed their full flow.
  if (model.options.routing != FlowRouting::kDynamicWave && is_true_conduit(link)) {
    limit_m3s = std::min<float>(limit_m3s, get_full_flow_m3s(model, link));
  }
  const float forward_m3s = is_gated_outfall(link.from_node) ? 0 : limit_m3s;
  const float backward_m3s = link.has_flap_gate || is_gated_outfall(link.to_node) ? 0 : limit_m3s;
  return is_reversed(model, link) ? FlowRange{-forward_m3s, backward_m3s}
                                  : FlowRange{-backward_m3s, forward_m3s};
}

}  // namespace stormmesh::native

#pragma once

#include <cstdint>
#include <vector>

#include "model/city/city.h"
#include "model/plant/native/partition.h"
#include "model/plant/native/sections.h"
#include "model/plant/native/slice.h"

namespace stormmesh::native {

// The order in which the solver keeps the model's nodes, as "stores", and its links, as "slots".
// Connected nodes are near each other, so a slice of the arrays is a district of the city. Slots hold the
// conduits and then the orifices, in whole blocks, and then the other links.
struct Layout {
  // `node_order` becomes `node_by_store`. It decides the order in which overdrafts are cut.
  Layout(const City& city, std::vector<uint32_t> node_order);

  size_t get_store_count() const { return node_by_store.size(); }
  size_t get_slot_count() const { return link_by_slot.size(); }
  // Of `link_count` links of one kind, by the model's first node of each, in the slots get_slot(index).
  Partition partition_links(const Model& model, size_t link_count, const auto& get_slot) const {
    return {get_store_count(), link_count, [&](size_t index) {
              return store_by_node[model.links[link_by_slot[get_slot(index)]].from_node];
            }};
  }

  std::vector<uint32_t> store_by_node;
  std::vector<uint32_t> node_by_store;
  std::vector<uint32_t> slot_by_link;
  std::vector<bool> is_link_reversed;  // See is_reversed().
  std::vector<uint32_t> link_by_slot;  // kNoIndex where a block has lanes to spare.
  // By slot. A spare lane joins the first store of its block to itself.
  AlignedVector<uint32_t> from_stores;
  AlignedVector<uint32_t> to_stores;
  size_t first_orifice_slot = 0;
  size_t first_structure_slot = 0;
};

// In preorder, along links in either direction.
std::vector<uint32_t> order_nodes_depth_first(const City& city);

// Whether the solver swaps the link's ends, as it does to make every conduit fall.
bool is_reversed(const Model& model, const Link& link);

struct FlowRange {
  float min_m3s;
  float max_m3s;
};

// What flap gates, on the link or on an outfall at its end, and the link's own limit allow, in the
// solver's orientation.
FlowRange get_flow_range(const Model& model, const Link& link);

}  // namespace stormmesh::native

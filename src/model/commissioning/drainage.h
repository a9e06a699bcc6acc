// The route that water takes from each node when nothing overflows. It reduces a network with loops,
// flow splits and overflows to a forest.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "model/city/city.h"

namespace stormmesh {

struct Overflow {
  double depth_m;                  // Above this, the node spills.
  uint32_t outfall;                // The node at which that water reaches the river.
  uint32_t first_link = kNoIndex;  // Of its way there, which then follows the tree.
};

class DrainageTree {
 public:
  // `usual_flows_m3s` are by link; see TrialRun.
  DrainageTree(const City& city, std::span<const double> usual_flows_m3s);
  // Runs the trial for them.
  explicit DrainageTree(const City& city);

  // kNoIndex at an outfall, and at one node of each part of the network that has none.
  uint32_t get_outlet_link(uint32_t node) const { return outlet_links_[node]; }
  uint32_t get_next_node(uint32_t node) const;
  bool is_treated(uint32_t node) const { return is_treated_[node]; }
  // Every node, each after its next node.
  const std::vector<uint32_t>& get_root_first_order() const { return root_first_order_; }

  // Whether water that enters `link` from `node` leaves the route to treatment for good.
  bool is_diversion(uint32_t node, uint32_t link) const;
  // How `node` spills to the river with no controller acting, if it ever does.
  std::optional<Overflow> find_overflow(uint32_t node) const;
  std::optional<double> find_overflow_depth_m(uint32_t node) const {
    const std::optional<Overflow> overflow = find_overflow(node);
    return overflow ? std::optional(overflow->depth_m) : std::nullopt;
  }

 private:
  Overflow trace_route(uint32_t node, uint32_t first_link) const;

  const City& city_;
  std::vector<uint32_t> outlet_links_;
  std::vector<uint32_t> root_first_order_;
  std::vector<bool> is_treated_;
};

// The elevation of `link`'s invert or crest at `node`, which is one of its ends.
double get_link_elevation_m(const Model& model, const Link& link, uint32_t node);

}  // namespace stormmesh

#include "baselines/storage_graph.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <ranges>

#include "commissioning/drainage.h"
#include "commissioning/link_ratings.h"
#include "plant/native/area_profile.h"
#include "plant/native/time_step.h"

namespace stormmesh {
namespace {

constexpr double kInfinity = std::numeric_limits<double>::infinity();
// Manning's formula omits the drawdown at a free outlet and the higher conveyance just below the crown.
constexpr double kConduitCapacityFactor = 1.25;
// More head over a weir spills far more than it stores or pushes toward the plant.
constexpr double kMaxWeirHeadM = 0.1;
constexpr int kSliceCount = 8;
constexpr double kLayerHeightM = 0.05;
constexpr double kMaxLayerCount = 200;

// The depths are those of standing water at the two ends, and may be negative. A backwater curve rounds
// the corner between that surface and the flow's normal depth, and stays below their root sum of squares.
double compute_conduit_volume_m3(const Link& link, const SectionGeometry& geometry, double from_depth_m,
                                 double to_depth_m, double normal_depth_m) {
  double area_sum_m2 = 0;
  for (int slice = 0; slice < kSliceCount; ++slice) {
    const double pool_depth_m = std::lerp(from_depth_m, to_depth_m, (slice + 0.5) / kSliceCount);
    area_sum_m2 += geometry.get_area_m2(std::hypot(std::max(pool_depth_m, 0.0), normal_depth_m));
  }
  return area_sum_m2 / kSliceCount * link.conduit.length_m * link.section.barrel_count;
}

class GraphBuilder {
 public:
  // The graph is loose without a `window`.
  GraphBuilder(const City& city, std::span<const float> passive_depths_m, const FlowWindow* window)
      : city_(city),
        model_(city.model),
        tree_(city),
        sections_(model_),
        step_s_(native::choose_step_ms(city, sections_) / 1000.0),
        is_tight_(window != nullptr),
        peak_flows_m3s_(model_.nodes.size(), kInfinity),
        highest_depths_m_(model_.nodes.size()),
        levels_m_(model_.nodes.size()) {
    for (const uint32_t node : tree_.get_root_first_order()) {
      highest_depths_m_[node] = std::max<double>(compute_depth_limit_m(node), passive_depths_m[node]);
      levels_m_[node] = model_.nodes[node].invert_m + highest_depths_m_[node];
    }
    if (is_tight_) {
      sum_peak_flows(*window);
      lower_levels_to_pools();
    }
    assign_reservoirs();
    for (uint32_t link = 0; link < model_.links.size(); ++link) {
      add_link(link);
    }
    for (uint32_t node = 0; node < model_.nodes.size(); ++node) {
      if (is_outfall(node)) {
        continue;
      }
      const auto compute_volume_m3 = [&](double level_m) { return compute_node_volume_m3(node, level_m); };
      add_free_volume(graph_.reservoir_by_node[node], compute_volume_m3(levels_m_[node]), compute_volume_m3);
    }
  }

  StorageGraph take_graph() { return std::move(graph_); }

 private:
  // How a reservoir drains along the drainage tree.
  struct Exit {
    uint32_t reservoir = StorageGraph::kSink;
    double backwater_level_m = -kInfinity;  // To which the water of that reservoir can rise in this one.
    bool has_capacity = true;
  };

  bool is_outfall(uint32_t node) const { return model_.nodes[node].kind == NodeKind::kOutfall; }

  uint32_t get_upstream_node(uint32_t link) const {
    const Link& properties = model_.links[link];
    return tree_.get_outlet_link(properties.to_node) == link ? properties.to_node : properties.from_node;
  }

  // Includes the storage that both plants add to the drawn geometry.
  double compute_node_volume_m3(uint32_t index, double level_m) const {
    const Node& node = model_.nodes[index];
    const double depth_m = std::max(level_m - node.invert_m, 0.0);
    if (is_outfall(index) || depth_m == 0) {
      return 0;
    }
    const native::AreaProfile profile(city_, sections_, index, step_s_);
    const int layer_count = std::min(std::ceil(depth_m / kLayerHeightM), kMaxLayerCount);
    double volume_m3 =
        model_.options.allows_ponding ? node.ponded_area_m2 * std::max(depth_m - node.max_depth_m, 0.0) : 0;
    for (int layer = 0; layer < layer_count; ++layer) {
      volume_m3 += profile.compute_area_outside_conduits_m2(depth_m * (layer + 0.5) / layer_count) * depth_m /
                   layer_count;
    }
    return volume_m3;
  }

  // The levels downstream of `node` must be known.
  double compute_depth_limit_m(uint32_t node) const {
    if (is_outfall(node)) {
      return 0;
    }
    const double rim_m = model_.nodes[node].max_depth_m + model_.nodes[node].surcharge_depth_m;
    if (const std::optional<double> crest_m = tree_.find_overflow_depth_m(node)) {
      return std::min(*crest_m + kMaxWeirHeadM, rim_m);
    }
    const uint16_t site = city_.site_by_node[node];
    if (site != kNoSiteIndex) {
      return city_.sites[site].max_depth_m;
    }
    const uint32_t outlet = tree_.get_outlet_link(node);
    if (outlet == kNoIndex || model_.nodes[node].kind == NodeKind::kStorage ||
        model_.links[outlet].kind != LinkKind::kConduit) {
      return rim_m;
    }
    const double crown_m =
        get_link_elevation_m(model_, model_.links[outlet], node) + model_.links[outlet].section.full_depth_m;
    return std::min(std::max(crown_m, levels_m_[tree_.get_next_node(node)]) - model_.nodes[node].invert_m,
                    rim_m);
  }

  void sum_peak_flows(const FlowWindow& window) {
    for (uint32_t node = 0; node < model_.nodes.size(); ++node) {
      has_lateral_inflow_.push_back(window.peak_inflows_m3s[node] > 0);
      peak_flows_m3s_[node] =
          window.peak_inflows_m3s[node] + compute_node_volume_m3(node, levels_m_[node]) / window.duration_s;
    }
    for (uint32_t index = 0; index < model_.links.size(); ++index) {
      const Link& link = model_.links[index];
      const uint32_t node = get_upstream_node(index);
      const uint32_t other = get_other_node(link, node);
      if (other != tree_.get_next_node(node)) {
        // Water that leaves the tree may come back anywhere downstream of either end.
        peak_flows_m3s_[other] = kInfinity;
        if (!is_outfall(other) && can_flow_backward(link)) {
          peak_flows_m3s_[node] = kInfinity;
        }
      }
      if (!native::is_true_conduit(link)) {
        continue;
      }
      const double area_m2 = sections_.get_geometry(index).get_full_area_m2() * link.section.barrel_count;
      peak_flows_m3s_[node] += area_m2 * link.conduit.length_m / window.duration_s;
    }
    for (const uint32_t node : tree_.get_root_first_order() | std::views::reverse) {
      if (const uint32_t next = tree_.get_next_node(node); next != kNoIndex) {
        peak_flows_m3s_[next] += peak_flows_m3s_[node];
      }
    }
  }

  double compute_full_flow_fraction(uint32_t link) const {
    const Link& conduit = model_.links[link];
    const uint32_t node = get_upstream_node(link);
    const bool falls = get_link_elevation_m(model_, conduit, node) >
                       get_link_elevation_m(model_, conduit, get_other_node(conduit, node));
    const double full_flow_m3s = get_full_flow_m3s(model_, conduit);
    const bool is_free = falls && full_flow_m3s > 0 && conduit.conduit.max_flow_m3s == 0 &&
                         tree_.get_outlet_link(node) == link;
    return is_free ? peak_flows_m3s_[node] / full_flow_m3s : kInfinity;
  }

  // A junction whose outlet conduit has capacity to spare holds no pool of its own. Its level is that of
  // the pool downstream, plus the friction of the flow in a full pipe.
  void lower_levels_to_pools() {
    for (const uint32_t node : tree_.get_root_first_order()) {
      const uint32_t index = tree_.get_outlet_link(node);
      if (index == kNoIndex || model_.nodes[node].kind == NodeKind::kStorage) {
        continue;
      }
      const Link& link = model_.links[index];
      const double fraction = link.kind == LinkKind::kConduit ? compute_full_flow_fraction(index) : kInfinity;
      if (fraction >= 1) {
        continue;
      }
      const double friction_m =
          std::abs(get_conduit_slope(model_, link)) * link.conduit.length_m * fraction * fraction;
      const uint32_t next = tree_.get_next_node(node);
      const double sill_m = get_link_elevation_m(model_, link, next);
      levels_m_[node] = std::min(levels_m_[node], std::max(levels_m_[next], sill_m) + friction_m);
    }
  }

  void assign_reservoirs() {
    graph_.reservoir_by_node.assign(model_.nodes.size(), StorageGraph::kSink);
    for (const uint32_t node : tree_.get_root_first_order()) {
      if (!is_spill(city_.discharge_classes[node])) {
        continue;
      }
      const uint32_t next = tree_.get_next_node(node);
      Exit exit;
      if (next != kNoIndex && !is_outfall(next)) {
        const Link& link = model_.links[tree_.get_outlet_link(node)];
        const bool can_overflow = tree_.find_overflow_depth_m(node).has_value();
        if (!can_overflow && (!is_tight_ || link.kind == LinkKind::kConduit)) {
          graph_.reservoir_by_node[node] = graph_.reservoir_by_node[next];
          continue;
        }
        const bool has_backflow = can_flow_backward(link) && is_tight_;
        exit.backwater_level_m = has_backflow ? find_backwater_level_m(next) : -kInfinity;
        exit.has_capacity = can_overflow || !has_backflow;
      }
      if (next != kNoIndex) {
        exit.reservoir = graph_.reservoir_by_node[next];
      }
      graph_.reservoir_by_node[node] = exits_.size();
      exits_.push_back(exit);
    }
    graph_.free_volumes_m3.resize(exits_.size());
  }

  // Other water than that which has just come down enters no earlier than the next confluence.
  double find_backwater_level_m(uint32_t node) const {
    double level_m = levels_m_[node];
    while (!has_lateral_inflow_[node] && city_.adjacency.get_links(node).size() == 2 &&
           tree_.get_next_node(node) != kNoIndex) {
      node = tree_.get_next_node(node);
      if (!is_outfall(node)) {
        level_m = std::min(level_m, levels_m_[node]);
      }
    }
    return level_m;
  }

  bool can_flow_backward(const Link& link) const {
    return link.kind != LinkKind::kPump && !link.has_flap_gate &&
           levels_m_[link.to_node] > get_link_elevation_m(model_, link, link.from_node);
  }

  double compute_capacity_m3s(const Link& link, uint32_t node) const {
    const double depth_m = highest_depths_m_[node];
    const double estimate_m3s = estimate_link_capacity_m3s(model_, link, node, depth_m);
    if (estimate_m3s >= kUnlimitedFlowM3s || (node != link.from_node && link.kind != LinkKind::kConduit)) {
      return kInfinity;
    }
    if (link.kind == LinkKind::kPump) {
      return std::ranges::max(model_.curves[link.pump.curve].points, {}, &CurvePoint::y).y;
    }
    if (link.kind != LinkKind::kConduit) {
      return estimate_m3s;
    }
    const double limit_m3s =
        link.conduit.max_flow_m3s > 0 ? link.conduit.max_flow_m3s * link.section.barrel_count : kInfinity;
    return std::min(kConduitCapacityFactor * estimate_m3s, limit_m3s);
  }

  void add_link(uint32_t index) {
    const Link& link = model_.links[index];
    const uint32_t upstream_node = get_upstream_node(index);
    const uint32_t downstream_node = get_other_node(link, upstream_node);
    const uint32_t from = graph_.reservoir_by_node[upstream_node];
    const uint32_t to = graph_.reservoir_by_node[downstream_node];
    if (from == StorageGraph::kSink) {
      return;
    }
    if (native::is_true_conduit(link)) {
      add_conduit_free_volume(index, is_outfall(downstream_node) ? from : to);
    }
    if (from == to) {
      return;
    }
    const bool is_exit = exits_[from].reservoir == to;
    const bool has_capacity = !is_exit || exits_[from].has_capacity;
    graph_.edges.push_back({from, to, has_capacity ? compute_capacity_m3s(link, upstream_node) : kInfinity});
    if (!is_exit && !is_outfall(downstream_node) && can_flow_backward(link)) {
      graph_.edges.push_back({to, from, compute_capacity_m3s(link, downstream_node)});
    }
  }

  void add_conduit_free_volume(uint32_t index, uint32_t reservoir) {
    const Link& link = model_.links[index];
    const SectionGeometry& geometry = sections_.get_geometry(index);
    const auto compute_volume_m3 = [&](double from_level_m, double to_level_m, double normal_depth_m) {
      return compute_conduit_volume_m3(
          link, geometry, from_level_m - get_link_elevation_m(model_, link, link.from_node),
          to_level_m - get_link_elevation_m(model_, link, link.to_node), normal_depth_m);
    };
    const double fraction = compute_full_flow_fraction(index);
    // The area at normal depth is concave in the flow, so the mean flow bounds the mean area.
    const double normal_depth_m =
        fraction < 1 ? native::compute_normal_depth_m(geometry, fraction) : geometry.get_full_depth_m();
    add_free_volume(reservoir,
                    compute_volume_m3(levels_m_[link.from_node], levels_m_[link.to_node], normal_depth_m),
                    [&](double level_m) { return compute_volume_m3(level_m, level_m, 0); });
  }

  // The part that backwater can fill moves to the reservoir downstream, where water from both can use it.
  // Where a capacity lies between the two, that part counts in both instead.
  template <typename Function>
  void add_free_volume(uint32_t reservoir, double free_volume_m3, Function compute_volume_below_m3) {
    for (double level_m = kInfinity; free_volume_m3 > 0; reservoir = exits_[reservoir].reservoir) {
      const Exit& exit = exits_[reservoir];
      level_m = std::min(level_m, exit.backwater_level_m);
      const double shared_m3 =
          level_m > -kInfinity ? std::min(free_volume_m3, compute_volume_below_m3(level_m)) : 0;
      graph_.free_volumes_m3[reservoir] += exit.has_capacity ? free_volume_m3 : free_volume_m3 - shared_m3;
      free_volume_m3 = shared_m3;
    }
  }

  const City& city_;
  const Model& model_;
  DrainageTree tree_;
  native::Sections sections_;
  double step_s_;
  bool is_tight_;
  std::vector<double> peak_flows_m3s_;  // By node: the most that can leave it, as a mean over the window.
  std::vector<bool> has_lateral_inflow_;
  std::vector<double> highest_depths_m_;
  std::vector<double> levels_m_;  // By node: the highest elevation of standing water.
  std::vector<Exit> exits_;
  StorageGraph graph_;
};

}  // namespace

StorageGraph build_loose_graph(const City& city, std::span<const float> passive_depths_m) {
  return GraphBuilder(city, passive_depths_m, nullptr).take_graph();
}

StorageGraph build_tight_graph(const City& city, std::span<const float> passive_depths_m,
                               const FlowWindow& window) {
  return GraphBuilder(city, passive_depths_m, &window).take_graph();
}

}  // namespace stormmesh

#include "analysis/baselines/foresight_estimate.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <set>
#include <utility>

#include "analysis/baselines/controlled_nodes.h"
#include "analysis/baselines/minimum_spill.h"
#include "model/commissioning/link_ratings.h"

namespace stormmesh {
namespace {

// A storm's rising limb is this long, up to its first spill. A spill is the first if control has had this
// long to release what it stored of the previous storm.
constexpr auto kRisingStepCount = static_cast<size_t>(2 * 3600 / kEpisodeStepS);
constexpr auto kDrainStepCount = static_cast<size_t>(2 * 86'400 / kEpisodeStepS);

std::set<size_t> list_rising_steps(const PassiveEpisode& episode) {
  std::set<size_t> steps;
  for (size_t step = 0, drained_step = 0; step < episode.is_spilling.size(); ++step) {
    if (!episode.is_spilling[step]) {
      continue;
    }
    for (size_t age = 0; step >= drained_step && age <= std::min(step, kRisingStepCount); ++age) {
      steps.insert(step - age);
    }
    drained_step = step + kDrainStepCount;
  }
  return steps;
}

class SpillEstimator {
 public:
  SpillEstimator(const SewerGeometry& sewer, const PassiveEpisode& episode)
      : sewer_(sewer), episode_(episode) {}

  // Water that reaches a node of `is_sink` is no spill.
  double estimate_spill_m3(double extra_depth_m, const std::vector<bool>& is_sink = {}) const {
    const FullState state = make_full_state(extra_depth_m);
    StorageGraph graph = build_storage_graph(sewer_, state);
    std::set<uint32_t> drained_reservoirs{StorageGraph::kSink};
    for (size_t node = 0; node < is_sink.size(); ++node) {
      if (const uint32_t reservoir = graph.reservoir_by_node[node];
          is_sink[node] && drained_reservoirs.insert(reservoir).second) {
        graph.edges.push_back({reservoir, StorageGraph::kSink, std::numeric_limits<double>::infinity()});
      }
    }
    const std::vector<double> travel_times_s = compute_travel_times_s(state.flow_depths_m);
    limit_rising_flows(travel_times_s, graph);
    return compute_minimum_spill_m3(graph, delay_inflows(travel_times_s), kEpisodeStepS, episode_);
  }

  // The most spill that control can save. Where no actuator can pass more than under `passive`, a node gains
  // only what those upstream withhold.
  double compute_max_gain_m3() const {
    const std::vector<bool> is_relievable = find_controlled_nodes(sewer_, episode_, false);
    const std::vector<double> storages_m3 = sum_upstream_storages_m3();
    const std::vector<bool> feeds_spill = find_nodes_above_spill();
    double gain_m3 = 0;
    for (uint32_t node = 0; node < model_.nodes.size(); ++node) {
      gain_m3 += is_relievable[node] ? episode_.spills_m3[node] : 0;
    }
    for (const Site& site : sewer_.city.sites) {
      for (const DrivenLink& actuator : site.actuators) {
        if (feeds_spill[get_other_node(model_.links[actuator.link], site.node)]) {
          gain_m3 += sum_withheld_m3(actuator.link, storages_m3[site.node]);
        }
      }
    }
    return gain_m3;
  }

 private:
  FullState make_full_state(double extra_depth_m) const {
    FullState state{.levels_m = compute_pool_levels_m(extra_depth_m),
                    .flow_depths_m = sewer_.compute_flow_depths_m(compute_sustained_flows_m3s()),
                    .counts_flowing_water = false};
    state.backwater_levels_m = state.levels_m;
    for (uint32_t node = 0; node < model_.nodes.size(); ++node) {
      state.is_bottleneck.push_back(episode_.spills_m3[node] > 0 || tree_.find_overflow_depth_m(node));
      // Backwater through a bottleneck would count the volume behind it twice.
      if (const uint32_t next = tree_.get_next_node(node); next != kNoIndex && state.is_bottleneck[node]) {
        state.backwater_levels_m[next] = -std::numeric_limits<double>::infinity();
      }
    }
    state.compute_capacity_m3s = [&](uint32_t link, uint32_t node) {
      const double depth_m = state.levels_m[node] - model_.nodes[node].invert_m;
      return std::max(
          episode_.peak_flows_m3s[link],
          was_saturated(node) ? 0 : estimate_link_capacity_m3s(model_, model_.links[link], node, depth_m));
    };
    return state;
  }

  // For each period of spill, the flow of `link` since the previous one, and at most `storage_m3`.
  double sum_withheld_m3(uint32_t link, double storage_m3) const {
    const std::vector<bool>& is_spilling = episode_.is_spilling;
    double sum_m3 = 0;
    double passed_m3 = 0;
    for (size_t step = 0; step < is_spilling.size(); ++step) {
      passed_m3 += std::abs(episode_.mean_flows_m3s[step][link]) * kEpisodeStepS;
      if (is_spilling[step] && (step + 1 == is_spilling.size() || !is_spilling[step + 1])) {
        sum_m3 += std::min(std::exchange(passed_m3, 0), storage_m3);
      }
    }
    return sum_m3;
  }

  // By node: the free volume of its reservoir, if it is that one's outlet, and of all upstream. It is
  // infinite if water that is held back there can take another route.
  std::vector<double> sum_upstream_storages_m3() const {
    FullState state = make_full_state(0);
    std::ranges::fill(state.backwater_levels_m, -std::numeric_limits<double>::infinity());
    StorageGraph graph = build_storage_graph(sewer_, state);
    std::vector<double> storages_m3(model_.nodes.size());
    for (const uint32_t node : tree_.get_root_first_order()) {
      if (const uint32_t reservoir = graph.reservoir_by_node[node]; reservoir != StorageGraph::kSink) {
        storages_m3[node] = std::exchange(graph.free_volumes_m3[reservoir], 0);
      }
    }
    for (uint32_t link = 0; link < model_.links.size(); ++link) {
      const uint32_t node = sewer_.get_upstream_node(link);
      const uint32_t next = get_other_node(model_.links[link], node);
      if (next != tree_.get_next_node(node) &&
          !(sewer_.is_outfall(next) && is_spill(sewer_.city.discharge_classes[next]))) {
        storages_m3[node] = std::numeric_limits<double>::infinity();
      }
    }
    for (const uint32_t node : tree_.get_root_first_order() | std::views::reverse) {
      if (const uint32_t next = tree_.get_next_node(node); next != kNoIndex) {
        storages_m3[next] += storages_m3[node];
      }
    }
    return storages_m3;
  }

  // By node: whether it spills, or its water can flow to one that does.
  std::vector<bool> find_nodes_above_spill() const {
    std::vector<bool> is_found(model_.nodes.size());
    std::vector<uint32_t> nodes;
    for (uint32_t node = 0; node < model_.nodes.size(); ++node) {
      if (episode_.spills_m3[node] > 0) {
        nodes.push_back(node);
      }
    }
    while (!nodes.empty()) {
      const uint32_t node = nodes.back();
      nodes.pop_back();
      if (!is_found[node]) {
        is_found[node] = true;
        for (const uint32_t link : sewer_.city.adjacency.get_links(node)) {
          nodes.push_back(sewer_.get_upstream_node(link));
        }
      }
    }
    return is_found;
  }

  // A gravity outlet needs head to pass its capacity. If it discharges freely, no control makes it pass more
  // than `passive` does before the first spill.
  void limit_rising_flows(const std::vector<double>& travel_times_s, StorageGraph& graph) const {
    const std::set<size_t> steps = list_rising_steps(episode_);
    for (StorageGraph::Edge& edge : graph.edges) {
      const uint32_t node = edge.link == kNoIndex ? kNoIndex : sewer_.get_upstream_node(edge.link);
      if (node == kNoIndex || !was_saturated(node) ||
          !is_free_gravity_outlet(sewer_, episode_, edge.link, node)) {
        continue;
      }
      const auto lag_step_count = static_cast<size_t>(std::lround(travel_times_s[node] / kEpisodeStepS));
      double head_m3 = 0;  // What the node holds in dry weather, and its reservoir must first retain too.
      for (const size_t step : steps) {
        if (!steps.contains(step - 1)) {
          head_m3 = sewer_.compute_node_volume_m3(
              node, model_.nodes[node].invert_m + episode_.start_depths_m[step][node]);
        }
        const double passed_m3 = std::abs(episode_.mean_flows_m3s[step][edge.link]) * kEpisodeStepS;
        const double retained_m3 = std::min(head_m3, passed_m3);
        head_m3 -= retained_m3;
        edge.step_capacities_m3s[step + lag_step_count] = (passed_m3 - retained_m3) / kEpisodeStepS;
      }
    }
  }

  bool was_saturated(uint32_t node) const {
    const std::optional<double> crest_m = tree_.find_overflow_depth_m(node);
    return episode_.spills_m3[node] > 0 || (crest_m && episode_.peak_depths_m[node] > *crest_m);
  }

  // Whether water in the next node of the drainage tree can back up to `node`.
  bool has_backwater(uint32_t node) const {
    const uint32_t link = tree_.get_outlet_link(node);
    return link != kNoIndex && model_.links[link].kind != LinkKind::kPump &&
           !sewer_.is_outfall(tree_.get_next_node(node));
  }

  // By node: the highest elevation that keeps it, and every node within its backwater, under its limit.
  std::vector<double> compute_level_limits_m(double extra_depth_m) const {
    std::vector<double> limits_m(model_.nodes.size(), std::numeric_limits<double>::infinity());
    for (const uint32_t index : tree_.get_root_first_order() | std::views::reverse) {
      const Node& node = model_.nodes[index];
      const double rim_m = node.max_depth_m + node.surcharge_depth_m;
      const double allowed_m =
          std::max<double>(sewer_.city.depth_limits_m[index] + extra_depth_m, episode_.peak_depths_m[index]);
      limits_m[index] = std::min(
          limits_m[index],
          node.invert_m + std::min({allowed_m, rim_m, tree_.find_overflow_depth_m(index).value_or(rim_m)}));
      if (has_backwater(index)) {
        double& next_limit_m = limits_m[tree_.get_next_node(index)];
        next_limit_m = std::min(next_limit_m, limits_m[index]);
      }
    }
    return limits_m;
  }

  // Whether the depth at `node` under `passive` was that of stored water, and not of water flowing through.
  bool was_pooled(uint32_t node) const {
    const uint32_t index = tree_.get_outlet_link(node);
    if (index == kNoIndex || model_.links[index].kind != LinkKind::kConduit || was_saturated(node)) {
      return true;
    }
    const Link& link = model_.links[index];
    return model_.nodes[node].invert_m + episode_.peak_depths_m[node] >
           get_link_elevation_m(model_, link, node) + link.section.full_depth_m;
  }

  // A driven outlet holds its node at the limit. Any other node keeps its passive pool, or takes the
  // backwater.
  std::vector<double> compute_pool_levels_m(double extra_depth_m) const {
    std::vector<double> levels_m = compute_level_limits_m(extra_depth_m);
    for (const uint32_t node : tree_.get_root_first_order()) {
      const uint32_t link = tree_.get_outlet_link(node);
      if (link == kNoIndex || sewer_.city.driver_by_link[link] == kNoSiteIndex) {
        const double own_m =
            model_.nodes[node].invert_m + (was_pooled(node) ? episode_.peak_depths_m[node] : 0);
        levels_m[node] =
            std::min(levels_m[node],
                     has_backwater(node) ? std::max(own_m, levels_m[tree_.get_next_node(node)]) : own_m);
      }
    }
    return levels_m;
  }

  // By node: the outflow while the network is full. Each node's peak flow under `passive` limits the sum of
  // its branches, which share it by their inflow volumes.
  std::vector<double> compute_sustained_flows_m3s() const {
    std::vector<double> volumes_m3(model_.nodes.size());
    for (const std::vector<double>& inflows_m3 : episode_.inflows_m3) {
      std::ranges::transform(volumes_m3, inflows_m3, volumes_m3.begin(), std::plus());
    }
    for (const uint32_t node : tree_.get_root_first_order() | std::views::reverse) {
      if (const uint32_t next = tree_.get_next_node(node); next != kNoIndex) {
        volumes_m3[next] += volumes_m3[node];
      }
    }
    std::vector<double> flows_m3s(model_.nodes.size());
    for (const uint32_t node : tree_.get_root_first_order()) {
      if (const uint32_t next = tree_.get_next_node(node); next == kNoIndex) {
        flows_m3s[node] = std::numeric_limits<double>::infinity();
      } else if (volumes_m3[node] > 0) {
        flows_m3s[node] =
            std::min(flows_m3s[next] * volumes_m3[node] / volumes_m3[next], sum_peak_outflows_m3s(node));
      }
    }
    return flows_m3s;
  }

  double sum_peak_outflows_m3s(uint32_t node) const {
    double sum_m3s = 0;
    for (const uint32_t link : sewer_.city.adjacency.get_links(node)) {
      sum_m3s += get_other_node(model_.links[link], node) == tree_.get_next_node(node)
                     ? episode_.peak_flows_m3s[link]
                     : 0;
    }
    return sum_m3s;
  }

  // By node: the time that water takes to the outfall at the sustained flows.
  std::vector<double> compute_travel_times_s(const std::vector<double>& flow_depths_m) const {
    constexpr double kMinVelocityMps = 0.3;
    const std::vector<double> flows_m3s = compute_sustained_flows_m3s();
    std::vector<double> times_s(model_.nodes.size());
    for (const uint32_t node : tree_.get_root_first_order()) {
      const uint32_t index = tree_.get_outlet_link(node);
      if (index == kNoIndex) {
        continue;
      }
      times_s[node] = times_s[tree_.get_next_node(node)];
      if (const Link& link = model_.links[index]; flows_m3s[node] > 0 && flow_depths_m[index] > 0) {
        const double area_m2 =
            sewer_.sections.get_geometry(index).get_area_m2(flow_depths_m[index]) * link.section.barrel_count;
        times_s[node] += link.conduit.length_m / std::max(flows_m3s[node] / area_m2, kMinVelocityMps);
      }
    }
    return times_s;
  }

  // In a tree, a delay on each link is equivalent to delaying each inflow by its whole travel time.
  InflowVolumes delay_inflows(const std::vector<double>& travel_times_s) const {
    const size_t step_count = episode_.inflows_m3.size();
    InflowVolumes delayed_m3(step_count, std::vector<double>(model_.nodes.size()));
    for (size_t step = 0; step < step_count; ++step) {
      for (size_t node = 0; node < model_.nodes.size(); ++node) {
        const double lag = travel_times_s[node] / kEpisodeStepS;
        const auto get_earlier_m3 = [&](double lag_step_count) {
          return lag_step_count > step
                     ? 0
                     : episode_.inflows_m3[step - static_cast<size_t>(lag_step_count)][node];
        };
        delayed_m3[step][node] = std::lerp(get_earlier_m3(std::floor(lag)),
                                           get_earlier_m3(std::floor(lag) + 1), lag - std::floor(lag));
      }
    }
    return delayed_m3;
  }

  const SewerGeometry& sewer_;
  const PassiveEpisode& episode_;
  const Model& model_ = sewer_.model;
  const DrainageTree& tree_ = sewer_.tree;
};

}  // namespace

double estimate_minimum_spill_m3(const SewerGeometry& sewer, const PassiveEpisode& episode,
                                 double extra_depth_m) {
  return SpillEstimator(sewer, episode).estimate_spill_m3(extra_depth_m);
}

double compute_max_gain_m3(const SewerGeometry& sewer, const PassiveEpisode& episode) {
  return SpillEstimator(sewer, episode).compute_max_gain_m3();
}

double compute_false_gain_m3(const SewerGeometry& sewer, const PassiveEpisode& episode) {
  const std::vector<bool> is_controlled = find_controlled_nodes(sewer, episode);
  double uncontrolled_m3 = 0;
  for (size_t node = 0; node < is_controlled.size(); ++node) {
    uncontrolled_m3 += is_controlled[node] ? 0 : episode.spills_m3[node];
  }
  return uncontrolled_m3 > 0
             ? std::max(0.0,
                        uncontrolled_m3 - SpillEstimator(sewer, episode).estimate_spill_m3(0, is_controlled))
             : 0;
}

}  // namespace stormmesh

#include "baselines/foresight_bound.h"

#include <algorithm>
#include <boost/graph/compressed_sparse_row_graph.hpp>
#include <boost/graph/push_relabel_max_flow.hpp>
#include <boost/range/iterator_range.hpp>
#include <cmath>
#include <numeric>

#include "baselines/storage_graph.h"
#include "plant/native/lateral_inflows.h"
#include "plant/native/native_hydraulics.h"

namespace stormmesh {
namespace {

// A longer step only relaxes the problem, so the bound stays true when a long run needs one.
constexpr int64_t kMinStepMs = 600'000;
constexpr int64_t kMaxStepCount = 150;
// Each window gives a true bound. A longer one leaves less free volume in steep pipes, but flattens the
// storm.
constexpr size_t kWindowStepCounts[] = {3, 6};

class FlowNetwork {
 public:
  uint32_t add_vertices(size_t count) { return std::exchange(vertex_count_, vertex_count_ + count); }

  // Returns the capacity after rounding to whole litres, which makes the algorithm exact.
  int64_t add_edge(uint32_t from, uint32_t to, double capacity_m3) {
    constexpr double kMaxCapacityM3 = 1e11;
    const int64_t capacity_l = std::llround(std::min(capacity_m3, kMaxCapacityM3) * 1000);
    if (capacity_l <= 0) {
      return 0;
    }
    const auto index = static_cast<uint32_t>(arcs_.size());
    ends_.insert(ends_.end(), {{from, to}, {to, from}});
    arcs_.insert(arcs_.end(), {{.capacity_l = capacity_l, .index = index}, {.index = index + 1}});
    return capacity_l;
  }

  int64_t compute_max_flow_l(uint32_t source, uint32_t sink) const {
    Graph graph(boost::edges_are_unsorted_multi_pass, ends_.begin(), ends_.end(), arcs_.begin(),
                vertex_count_);
    std::vector<Graph::edge_descriptor> edges(arcs_.size());
    std::vector<Graph::edge_descriptor> reverse_edges(arcs_.size());
    for (const auto edge : boost::make_iterator_range(boost::edges(graph))) {
      edges[graph[edge].index] = edge;
    }
    for (size_t index = 0; index < edges.size(); ++index) {
      reverse_edges[edges[index].idx] = edges[index ^ 1];
    }
    return boost::push_relabel_max_flow(
        graph, source, sink, get(&Arc::capacity_l, graph), get(&Arc::residual_l, graph),
        boost::make_iterator_property_map(reverse_edges.begin(), get(boost::edge_index, graph)),
        get(boost::vertex_index, graph));
  }

 private:
  struct Arc {
    int64_t capacity_l = 0;
    int64_t residual_l = 0;
    uint32_t index = 0;  // In arcs_; an arc and its reverse differ in the lowest bit.
  };
  using Graph = boost::compressed_sparse_row_graph<boost::directedS, boost::no_property, Arc,
                                                   boost::no_property, uint32_t, uint32_t>;

  uint32_t vertex_count_ = 0;
  std::vector<std::pair<uint32_t, uint32_t>> ends_;
  std::vector<Arc> arcs_;
};

int64_t get_duration_ms(const City& city) { return std::llround(city.model.options.duration_s * 1000); }

struct PassiveRun {
  std::vector<float> peak_depths_m;
  double initial_storage_m3 = 0;
  // What may stay in the network or leave it by evaporation, seepage or withdrawal without being spill.
  double excused_m3 = 0;
};

PassiveRun run_passive(const City& city) {
  PassiveRun run{.peak_depths_m = std::vector<float>(city.model.nodes.size())};
  const std::unique_ptr<Hydraulics> hydraulics = make_native_hydraulics(city);
  hydraulics->warm_up(nullptr);
  for (int64_t time_ms = 0; time_ms < get_duration_ms(city); time_ms += Hydraulics::kStepMs) {
    hydraulics->advance(std::min(Hydraulics::kStepMs, get_duration_ms(city) - time_ms), nullptr);
    const NodeDepths depths_m = hydraulics->get_node_depths_m();
    for (size_t node = 0; node < run.peak_depths_m.size(); ++node) {
      run.peak_depths_m[node] = std::max(run.peak_depths_m[node], depths_m[node]);
    }
  }
  const WaterLedger ledger = hydraulics->compute_ledger();
  int64_t lost_ml = ledger.other_outflow_ml;
  for (size_t node = 0; node < city.model.nodes.size(); ++node) {
    if (city.discharge_classes[node] == DischargeClass::kOther) {
      lost_ml -= hydraulics->get_node_outflows_ml()[node];
    }
  }
  run.initial_storage_m3 = ledger.initial_storage_ml / 1e6;
  run.excused_m3 = (ledger.storage_ml + lost_ml) / 1e6;
  return run;
}

struct Inflows {
  double step_s = 0;
  std::vector<std::vector<double>> volumes_m3;  // By step, then by node.
};

Inflows measure_inflows(const City& city) {
  const int64_t duration_ms = get_duration_ms(city);
  const int64_t step_ms = (duration_ms / kMaxStepCount / kMinStepMs + 1) * kMinStepMs;
  Inflows inflows{step_ms / 1000.0,
                  {static_cast<size_t>((duration_ms + step_ms - 1) / step_ms),
                   std::vector<double>(city.model.nodes.size())}};
  native::LateralInflows source(city.model);
  for (int64_t start_ms = 0; start_ms < duration_ms; start_ms += native::kForcingIntervalMs) {
    const double interval_s = std::min(native::kForcingIntervalMs, duration_ms - start_ms) / 1000.0;
    const auto add_flow = [&](size_t node, double flow_m3s) {
      inflows.volumes_m3[start_ms / step_ms][node] += std::max(flow_m3s, 0.0) * interval_s;
    };
    source.begin_interval(start_ms);
    for (size_t node = 0; node < city.model.nodes.size(); ++node) {
      add_flow(node, source.get_steady_flows_m3s()[node]);
    }
    source.visit_series_flows(start_ms / 1000.0 + interval_s / 2, add_flow);
  }
  return inflows;
}

// The moving average of any feasible flow is feasible for the moving average of the inflows.
Inflows average_inflows(const Inflows& inflows, size_t window_step_count) {
  const size_t node_count = inflows.volumes_m3.front().size();
  Inflows averages{inflows.step_s,
                   {inflows.volumes_m3.size() + window_step_count, std::vector<double>(node_count)}};
  for (size_t step = 0; step < inflows.volumes_m3.size(); ++step) {
    for (size_t lag = 0; lag <= window_step_count; ++lag) {
      const double weight = (lag % window_step_count == 0 ? 0.5 : 1.0) / window_step_count;
      for (size_t node = 0; node < node_count; ++node) {
        averages.volumes_m3[step + lag][node] += weight * inflows.volumes_m3[step][node];
      }
    }
  }
  return averages;
}

FlowWindow make_flow_window(const Inflows& averages, size_t window_step_count) {
  FlowWindow window{averages.step_s * window_step_count,
                    std::vector<double>(averages.volumes_m3.front().size())};
  for (const std::vector<double>& volumes_m3 : averages.volumes_m3) {
    std::ranges::transform(
        window.peak_inflows_m3s, volumes_m3, window.peak_inflows_m3s.begin(),
        [&](double peak_m3s, double volume_m3) { return std::max(peak_m3s, volume_m3 / averages.step_s); });
  }
  return window;
}

// Whatever the maximum flow leaves at the source is spill.
double compute_bound_m3(const StorageGraph& graph, const Inflows& inflows, const PassiveRun& passive) {
  const size_t reservoir_count = graph.free_volumes_m3.size();
  const size_t step_count = inflows.volumes_m3.size();
  FlowNetwork network;
  network.add_vertices(step_count * reservoir_count);
  const uint32_t source = network.add_vertices(1);
  const uint32_t sink = network.add_vertices(1);
  const uint32_t initial_water = network.add_vertices(1);
  const uint32_t final_water = network.add_vertices(1);
  int64_t supply_l = network.add_edge(source, initial_water, passive.initial_storage_m3);
  network.add_edge(final_water, sink, passive.excused_m3);
  for (size_t step = 0; step < step_count; ++step) {
    const uint32_t first = step * reservoir_count;
    for (const StorageGraph::Edge& edge : graph.edges) {
      network.add_edge(first + edge.from, edge.to == StorageGraph::kSink ? sink : first + edge.to,
                       edge.capacity_m3s * inflows.step_s);
    }
    std::vector<double> inflows_m3(reservoir_count);
    for (size_t node = 0; node < graph.reservoir_by_node.size(); ++node) {
      const uint32_t reservoir = graph.reservoir_by_node[node];
      if (reservoir != StorageGraph::kSink) {
        inflows_m3[reservoir] += inflows.volumes_m3[step][node];
      }
    }
    for (uint32_t reservoir = 0; reservoir < reservoir_count; ++reservoir) {
      const uint32_t vertex = first + reservoir;
      supply_l += network.add_edge(source, vertex, inflows_m3[reservoir]);
      network.add_edge(vertex, step + 1 < step_count ? vertex + reservoir_count : final_water,
                       graph.free_volumes_m3[reservoir]);
      if (step == 0) {
        network.add_edge(initial_water, vertex, passive.initial_storage_m3);
      }
    }
  }
  return static_cast<double>(supply_l - network.compute_max_flow_l(source, sink)) / 1000;
}

}  // namespace

ForesightBounds compute_foresight_bounds(const City& city) {
  const PassiveRun passive = run_passive(city);
  const Inflows inflows = measure_inflows(city);
  ForesightBounds bounds;
  bounds.tight_m3 = bounds.loose_m3 =
      compute_bound_m3(build_loose_graph(city, passive.peak_depths_m), inflows, passive);
  for (const size_t window_step_count : kWindowStepCounts) {
    const Inflows averages = average_inflows(inflows, window_step_count);
    const StorageGraph graph =
        build_tight_graph(city, passive.peak_depths_m, make_flow_window(averages, window_step_count));
    bounds.tight_m3 = std::max(bounds.tight_m3, compute_bound_m3(graph, averages, passive));
    bounds.free_volume_m3 = std::accumulate(graph.free_volumes_m3.begin(), graph.free_volumes_m3.end(), 0.0);
  }
  return bounds;
}

}  // namespace stormmesh

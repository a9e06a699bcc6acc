#include "analysis/baselines/foresight_bound.h"

#include <algorithm>
#include <numeric>

#include "analysis/baselines/bound_graphs.h"
#include "analysis/baselines/foresight_estimate.h"
#include "analysis/baselines/loss_limits.h"
#include "analysis/baselines/minimum_spill.h"

namespace stormmesh {
namespace {

// The bounds hold at any step, and a longer one solves faster.
constexpr size_t kMergedStepCount = 2;
constexpr double kBoundStepS = kMergedStepCount * kEpisodeStepS;
// Each window gives a true bound. A longer one leaves less free volume in steep pipes, but flattens the
// storm.
constexpr size_t kWindowStepCounts[] = {3, 6};

InflowVolumes merge_steps(const InflowVolumes& inflows_m3) {
  InflowVolumes merged_m3((inflows_m3.size() + kMergedStepCount - 1) / kMergedStepCount,
                          std::vector<double>(inflows_m3.front().size()));
  for (size_t step = 0; step < inflows_m3.size(); ++step) {
    std::vector<double>& volumes_m3 = merged_m3[step / kMergedStepCount];
    std::ranges::transform(volumes_m3, inflows_m3[step], volumes_m3.begin(), std::plus());
  }
  return merged_m3;
}

// The moving average of any feasible flow is feasible for the moving average of the inflows.
InflowVolumes average_inflows(const InflowVolumes& inflows, size_t window_step_count) {
  const size_t node_count = inflows.front().size();
  InflowVolumes averages(inflows.size() + window_step_count, std::vector<double>(node_count));
  for (size_t step = 0; step < inflows.size(); ++step) {
    for (size_t lag = 0; lag <= window_step_count; ++lag) {
      const double weight = (lag % window_step_count == 0 ? 0.5 : 1.0) / window_step_count;
      for (size_t node = 0; node < node_count; ++node) {
        averages[step + lag][node] += weight * inflows[step][node];
      }
    }
  }
  return averages;
}

FlowWindow make_flow_window(const InflowVolumes& averages, size_t window_step_count) {
  FlowWindow window{kBoundStepS * window_step_count, std::vector<double>(averages.front().size())};
  for (const std::vector<double>& volumes_m3 : averages) {
    std::ranges::transform(
        window.peak_inflows_m3s, volumes_m3, window.peak_inflows_m3s.begin(),
        [&](double peak_m3s, double volume_m3) { return std::max(peak_m3s, volume_m3 / kBoundStepS); });
  }
  return window;
}

// An episode starts empty and may end full, which only relaxes the problem, so the episodes' bounds add up.
void add_episode(const SewerGeometry& sewer, const PassiveEpisode& episode, ForesightBounds& bounds) {
  // `passive` is one of the controls, so a result of 0 needs no solver.
  const auto solve_m3 = [&](const StorageGraph& graph, const InflowVolumes& inflows_m3) {
    return episode.spill_m3 > 0 ? compute_minimum_spill_m3(add_loss_edges(graph, sewer, kBoundStepS),
                                                           inflows_m3, kBoundStepS, episode)
                                : 0;
  };
  const InflowVolumes merged_m3 = merge_steps(episode.inflows_m3);
  const double loose_m3 = solve_m3(build_loose_graph(sewer, episode.peak_depths_m), merged_m3);
  double tight_m3 = loose_m3;
  for (const size_t window_step_count : kWindowStepCounts) {
    const InflowVolumes averages = average_inflows(merged_m3, window_step_count);
    const StorageGraph graph =
        build_tight_graph(sewer, episode.peak_depths_m, make_flow_window(averages, window_step_count));
    tight_m3 = std::max(tight_m3, solve_m3(graph, averages));
    if (window_step_count == std::ranges::max(kWindowStepCounts)) {
      bounds.free_volume_m3 =
          std::max(bounds.free_volume_m3,
                   std::accumulate(graph.free_volumes_m3.begin(), graph.free_volumes_m3.end(), 0.0));
    }
  }
  bounds.loose_m3 += loose_m3;
  bounds.tight_m3 += tight_m3;
  if (episode.spill_m3 > 0) {
    const double solution_m3 = estimate_minimum_spill_m3(sewer, episode, 0);
    const double gain_m3 =
        solution_m3 - estimate_minimum_spill_m3(sewer, episode, kDeeperEstimateExtraDepthM);
    const double estimate_m3 =
        std::max({tight_m3, episode.spill_m3 - compute_max_gain_m3(sewer, episode),
                  std::min(solution_m3 + compute_false_gain_m3(sewer, episode), episode.spill_m3)});
    bounds.estimate_m3 += estimate_m3;
    bounds.deeper_estimate_m3 += estimate_m3 - std::clamp(gain_m3, 0.0, estimate_m3);
  }
}

}  // namespace

ForesightBounds compute_foresight_bounds(const City& city) {
  ForesightBounds bounds;
  std::optional<SewerGeometry> sewer;  // Built only once the native plant has accepted the model.
  visit_passive_episodes(city, [&](const PassiveEpisode& episode) {
    add_episode(sewer ? *sewer : sewer.emplace(city), episode, bounds);
  });
  return bounds;
}

}  // namespace stormmesh

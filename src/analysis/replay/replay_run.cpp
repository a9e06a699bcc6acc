#include "analysis/replay/replay_run.h"

#include <cmath>

#include "platform/support/temporary_directory.h"
#include "simulation/simulator/simulation.h"

namespace stormmesh {

ReplayOutcome simulate_period(const City& city, std::shared_ptr<const Commissioning> commissioning,
                              FrameGrid grid, std::span<const LevelSample> samples) {
  const TemporaryDirectory directory;
  const RunOptions options{.output_directory = directory.get_path(),
                           .policy = commissioning ? Policy::kMesh : Policy::kPassive};
  Simulation simulation(city, options, std::move(commissioning));
  const Plant& plant = simulation.get_plant();
  while (plant.get_time_ms() < kReplayLeadMs) {
    simulation.step();
  }
  const std::span<const int64_t> outflows_ml = plant.get_hydraulics().get_node_outflows_ml();
  const NodeDepths depths_m = plant.get_hydraulics().get_node_depths_m();
  ReplayOutcome outcome{.outflows_ml = {outflows_ml.begin(), outflows_ml.end()},
                        .peak_depths_mm = std::vector<int32_t>(city.sites.size() * grid.frame_count)};
  while (!simulation.is_finished()) {
    const int64_t time_ms = plant.get_time_ms() - kReplayLeadMs;
    for (; !samples.empty() && samples.front().time_ms < time_ms + kSamplePeriod.count();
         samples = samples.subspan(1)) {
      outcome.sampled_depths_m.push_back(depths_m[city.sites[samples.front().site].node]);
    }
    for (size_t site = 0; grid.frame_count > 0 && site < city.sites.size(); ++site) {
      int32_t& peak_mm = outcome.peak_depths_mm[grid.find_value_index(site, time_ms)];
      peak_mm = std::max(peak_mm, static_cast<int32_t>(1000 * depths_m[city.sites[site].node]));
    }
    simulation.step();
  }
  std::ranges::transform(plant.get_hydraulics().get_node_outflows_ml(), outcome.outflows_ml,
                         outcome.outflows_ml.begin(), std::minus());
  outcome.final_storage_ml = plant.get_hydraulics().compute_ledger().storage_ml;
  return outcome;
}

}  // namespace stormmesh

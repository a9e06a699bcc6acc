#include "model/commissioning/handover_trial.h"

#include <algorithm>
#include <array>
#include <functional>
#include <utility>

#include "model/commissioning/design_loads.h"

namespace stormmesh {
namespace {

// Storage is full only in rain or soon after it, so light rain follows the filling.
constexpr std::array kFillingStepsMmPerH{CurvePoint{0, kReferenceRainMmPerH}, CurvePoint{kFillingEndS, 2}};
constexpr double kAntecedentStartS = kOnsetS - 3600;
// From this time on, full sites drain to the depths under test. All storms share the run before it.
constexpr double kDrawdownStartS = kAntecedentStartS - kRampS;

StormCheckpoint fill_storage(StormRunner& runner, std::span<const StoringSite> storing_sites) {
  runner.select_rain(kFillingStepsMmPerH);
  runner.restore_initial_state();
  runner.advance_to(kDrawdownStartS, storing_sites);
  return runner.save_checkpoint();
}

}  // namespace

HandoverTrial::HandoverTrial(const City& city, std::span<const StoringSite> full_sites, StormRunner& runner)
    : city_(city), runner_(runner), empty_checkpoint_(fill_storage(runner, {})) {
  // A large tank with a small catchment fills only in longer rain than this.
  StormRunner full_runner(city, runner.get_thread_count(), runner.get_rule_clocks_ms(), full_sites);
  full_checkpoint_ = fill_storage(full_runner, full_sites);
}

void HandoverTrial::select_storm(HandoverStorm storm) {
  storm_ = std::move(storm);
  std::vector steps_mm_per_h(kFillingStepsMmPerH.begin(), kFillingStepsMmPerH.end());
  steps_mm_per_h.push_back({kAntecedentStartS, storm_.antecedent_mm_per_h});
  for (double time_s = kOnsetS; const RainPhase& phase : storm_.phases) {
    steps_mm_per_h.push_back({time_s, phase.intensity_mm_per_h});
    time_s += phase.duration_s;
  }
  runner_.select_rain(steps_mm_per_h);
  baseline_ = measure_volumes(empty_checkpoint_, {});
}

StormVolumes HandoverTrial::measure_added_volumes(std::span<const StoringSite> storing_sites) const {
  StormVolumes volumes = measure_volumes(full_checkpoint_, storing_sites);
  std::ranges::transform(
      volumes.floods_m3, baseline_.floods_m3, volumes.floods_m3.begin(),
      [](double volume_m3, double baseline_m3) { return std::max(0.0, volume_m3 - baseline_m3); });
  std::ranges::transform(volumes.link_volumes_m3, baseline_.link_volumes_m3, volumes.link_volumes_m3.begin(),
                         std::minus());
  return volumes;
}

StormVolumes HandoverTrial::measure_volumes(const StormCheckpoint& checkpoint,
                                            std::span<const StoringSite> storing_sites) const {
  runner_.restore_checkpoint(checkpoint);
  runner_.advance_to(kOnsetS, storing_sites);
  double end_s = kOnsetS;
  for (const RainPhase& phase : storm_.phases) {
    end_s += phase.duration_s;
  }
  StormVolumes volumes{.link_volumes_m3 = std::vector<double>(city_.model.links.size())};
  volumes.floods_m3 =
      runner_.measure_floods_m3(end_s, storing_sites, storm_.release, volumes.link_volumes_m3);
  return volumes;
}

}  // namespace stormmesh

#include "model/commissioning/handover_trial.h"

#include <algorithm>
#include <array>
#include <functional>
#include <utility>

#include "model/commissioning/trial_run.h"

namespace stormmesh {
namespace {

// Storage is full only in rain or soon after it, so light rain follows the filling.
constexpr std::array kFillingStepsMmPerH{CurvePoint{0, kReferenceRainMmPerH}, CurvePoint{kFillingEndS, 2}};
constexpr double kAntecedentStartS = kOnsetS - 3600;
// From this time on, full sites drain to the depths under test. All storms share the run before it.
constexpr double kDrawdownStartS = kAntecedentStartS - kRampS;

}  // namespace

HandoverTrial::HandoverTrial(const City& city, std::span<const StoringSite> full_sites, WorkerPool& pool)
    : city_(city),
      pool_(pool),
      empty_checkpoint_(fill_storage({})),
      full_checkpoint_(fill_storage(full_sites)) {}

void HandoverTrial::select_storm(HandoverStorm storm) {
  storm_ = std::move(storm);
  std::vector steps_mm_per_h(kFillingStepsMmPerH.begin(), kFillingStepsMmPerH.end());
  steps_mm_per_h.push_back({kAntecedentStartS, storm_.antecedent_mm_per_h});
  for (double time_s = kOnsetS; const RainPhase& phase : storm_.phases) {
    steps_mm_per_h.push_back({time_s, phase.intensity_mm_per_h});
    time_s += phase.duration_s;
  }
  storm_city_ = make_storm_city(city_, steps_mm_per_h);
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

std::vector<std::byte> HandoverTrial::fill_storage(std::span<const StoringSite> storing_sites) const {
  City filling_city = make_storm_city(city_, kFillingStepsMmPerH);
  // A large tank with a small catchment fills only in longer rain than this.
  for (const StoringSite& site : storing_sites) {
    if (Node& node = filling_city.model.nodes[city_.sites[site.config->site].node];
        node.kind == NodeKind::kStorage) {
      node.initial_depth_m = site.depth_m;
    }
  }
  const std::unique_ptr<Hydraulics> hydraulics = make_trial_hydraulics(filling_city);
  hydraulics->warm_up(nullptr);
  advance_hydraulics(filling_city, storing_sites, 0, kDrawdownStartS, {}, *hydraulics, pool_);
  return hydraulics->save_state();
}

StormVolumes HandoverTrial::measure_volumes(std::span<const std::byte> checkpoint,
                                            std::span<const StoringSite> storing_sites) const {
  const std::unique_ptr<Hydraulics> hydraulics = make_trial_hydraulics(storm_city_);
  hydraulics->restore_state(checkpoint);
  advance_hydraulics(storm_city_, storing_sites, kDrawdownStartS, kOnsetS, {}, *hydraulics, pool_);
  const std::vector initial_outflows_ml(hydraulics->get_node_outflows_ml().begin(),
                                        hydraulics->get_node_outflows_ml().end());
  StormVolumes volumes{std::vector<double>(city_.model.nodes.size()),
                       std::vector<double>(city_.model.links.size())};
  double end_s = kOnsetS;
  for (const RainPhase& phase : storm_.phases) {
    end_s += phase.duration_s;
  }
  advance_hydraulics(storm_city_, storing_sites, kOnsetS, end_s, storm_.release, *hydraulics, pool_,
                     volumes.link_volumes_m3);
  const std::span<const int64_t> outflows_ml = hydraulics->get_node_outflows_ml();
  for (size_t node = 0; node < outflows_ml.size(); ++node) {
    if (city_.discharge_classes[node] == DischargeClass::kFlood) {
      volumes.floods_m3[node] = static_cast<double>(outflows_ml[node] - initial_outflows_ml[node]) / 1e6;
    }
  }
  return volumes;
}

}  // namespace stormmesh

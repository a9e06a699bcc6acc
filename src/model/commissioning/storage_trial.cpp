#include "model/commissioning/storage_trial.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "model/commissioning/trial_run.h"

namespace stormmesh {
namespace {

// The reference rain fills the storage. In the pause that follows, the model's own operation drains.
constexpr double kFillingEndS = 90 * 60;
constexpr double kOnsetS = kFillingEndS + 30 * 60;
constexpr double kStormEndS = kOnsetS + 20 * 60;
constexpr double kTrialEndS = kStormEndS + 30 * 60;
// The time in which the runoff follows a change of the rain.
constexpr double kRampS = 10 * 60;
// A gate opens over this part of the full depth, and a pump stops this far under it.
constexpr float kHoldBandFraction = 0.15F;
// As in the verdict on harm: the added flooding that counts as none, as a part of the inflow and at least.
constexpr double kToleranceFraction = 1e-4;
constexpr double kMinToleranceM3 = 1;

using SiteList = std::vector<const SiteConfig*>;

Curve make_design_storm(double design_storm_mm_per_h) {
  const double factor = design_storm_mm_per_h / kReferenceRainMmPerH;
  Curve rain;
  rain.points = {{0, 0},
                 {kRampS, 1},
                 {kFillingEndS, 1},
                 {kFillingEndS + kRampS, 0},
                 {kOnsetS, 0},
                 {kOnsetS + kRampS, factor},
                 {kStormEndS, factor},
                 {kStormEndS + kRampS, 0}};
  return rain;
}

// Releases only what would lift the site above its full depth, as the control law does at worst.
void hold_full_depth(const Site& site, const SiteConfig& config, Hydraulics& hydraulics) {
  const float fill = hydraulics.get_node_depths_m()[site.node] / config.reach.full_depth_m;
  const float opening = std::clamp(1 + (fill - 1) / kHoldBandFraction, 0.0F, 1.0F);
  for (size_t index = 0; index < config.actuators.size(); ++index) {
    const ActuatorConfig& actuator = config.actuators[index];
    if (actuator.takes_grants() &&
        (actuator.limits.kind == ActuatorKind::kGate || opening == 0 || opening == 1)) {
      hydraulics.drive_link(site.actuators[index].link, opening, INFINITY);
    }
  }
}

// From the onset of the design storm.
struct Flooding {
  std::vector<double> volumes_m3;  // By node.
  double inflow_m3 = 0;
};

// Runs the design storm while `storing_sites` stay full.
Flooding measure_flooding(const City& trial_city, const SiteList& storing_sites) {
  const std::unique_ptr<Hydraulics> hydraulics = make_trial_hydraulics(trial_city);
  hydraulics->warm_up(nullptr);
  int64_t time_ms = 0;
  const auto run_until = [&](double end_s) {
    for (; static_cast<double>(time_ms) < end_s * 1000; time_ms += Hydraulics::kStepMs) {
      for (const SiteConfig* config : storing_sites) {
        hold_full_depth(trial_city.sites[config->site], *config, *hydraulics);
      }
      hydraulics->advance(Hydraulics::kStepMs, nullptr);
    }
    const std::span<const int64_t> outflows_ml = hydraulics->get_node_outflows_ml();
    return std::vector<double>(outflows_ml.begin(), outflows_ml.end());
  };
  const std::vector<double> onset_ml = run_until(kOnsetS);
  const int64_t onset_inflow_ml = hydraulics->compute_ledger().inflow_ml;
  const std::vector<double> end_ml = run_until(kTrialEndS);
  Flooding flooding{
      .volumes_m3 = std::vector<double>(end_ml.size()),
      .inflow_m3 = static_cast<double>(hydraulics->compute_ledger().inflow_ml - onset_inflow_ml) / 1e6};
  for (size_t node = 0; node < end_ml.size(); ++node) {
    if (trial_city.discharge_classes[node] == DischargeClass::kFlood) {
      flooding.volumes_m3[node] = (end_ml[node] - onset_ml[node]) / 1e6;
    }
  }
  return flooding;
}

// The nodes that flood more than in `baseline`, least first, without the first ones whose increases sum to at
// most `tolerance_m3`.
std::vector<uint32_t> list_harmed_nodes(const Flooding& flooding, const Flooding& baseline,
                                        double tolerance_m3) {
  std::vector<std::pair<double, uint32_t>> increases_m3;
  for (uint32_t node = 0; node < baseline.volumes_m3.size(); ++node) {
    increases_m3.emplace_back(std::max(0.0, flooding.volumes_m3[node] - baseline.volumes_m3[node]), node);
  }
  std::ranges::sort(increases_m3);
  std::vector<uint32_t> nodes;
  double sum_m3 = 0;
  for (const auto& [increase_m3, node] : increases_m3) {
    sum_m3 += increase_m3;
    if (sum_m3 > tolerance_m3) {
      nodes.push_back(node);
    }
  }
  return nodes;
}

// By node: the sites of `storing_sites` whose route passes it.
std::vector<SiteList> list_upstream_storage(const City& city, const DrainageTree& tree,
                                            const SiteList& storing_sites) {
  std::vector<SiteList> upstream_sites(city.model.nodes.size());
  for (const SiteConfig* config : storing_sites) {
    for (uint32_t node = city.sites[config->site].node; node != kNoIndex; node = tree.get_next_node(node)) {
      upstream_sites[node].push_back(config);
    }
  }
  return upstream_sites;
}

// The storage to give up for added flooding at `node`: that upstream of it, or else of the first node on its
// route that has any, or else all. Sites with a flood flow go first, since no overflow relieves them.
SiteList select_suspects(const DrainageTree& tree, const SiteList& storing_sites,
                         std::span<const SiteList> upstream_sites, uint32_t node) {
  while (node != kNoIndex && upstream_sites[node].empty()) {
    node = tree.get_next_node(node);
  }
  SiteList suspects = node == kNoIndex ? storing_sites : upstream_sites[node];
  const auto is_relieved = [](const SiteConfig* config) { return config->reach.flood_flow_m3s == 0; };
  if (!std::ranges::all_of(suspects, is_relieved)) {
    std::erase_if(suspects, is_relieved);
  }
  return suspects;
}

}  // namespace

std::vector<uint32_t> find_harmful_storage(const City& city, const DrainageTree& tree,
                                           std::span<const DesignLoad> loads,
                                           std::span<const SiteConfig> sites, double design_storm_mm_per_h) {
  std::vector<uint32_t> harmed_nodes(sites.size(), kNoIndex);
  SiteList storing_sites;
  for (const SiteConfig& config : sites) {
    if (config.takes_grants()) {
      storing_sites.push_back(&config);
    }
  }
  if (storing_sites.empty() || design_storm_mm_per_h == 0) {
    return harmed_nodes;
  }
  City trial_city = make_trial_city(city, loads, make_design_storm(design_storm_mm_per_h));
  trial_city.model.options.allows_ponding = false;  // Ponded water is flooding too.
  const Flooding baseline = measure_flooding(trial_city, {});
  const double tolerance_m3 = std::max(kMinToleranceM3, kToleranceFraction * baseline.inflow_m3);
  while (!storing_sites.empty()) {
    const std::vector<SiteList> upstream_sites = list_upstream_storage(city, tree, storing_sites);
    const std::vector<uint32_t> nodes =
        list_harmed_nodes(measure_flooding(trial_city, storing_sites), baseline, tolerance_m3);
    if (nodes.empty()) {
      break;
    }
    for (const uint32_t node : nodes) {
      for (const SiteConfig* config : select_suspects(tree, storing_sites, upstream_sites, node)) {
        harmed_nodes[config->site] = node;
      }
    }
    std::erase_if(storing_sites,
                  [&](const SiteConfig* config) { return harmed_nodes[config->site] != kNoIndex; });
  }
  return harmed_nodes;
}

}  // namespace stormmesh

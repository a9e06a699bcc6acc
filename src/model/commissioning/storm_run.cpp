#include "model/commissioning/storm_run.h"

#include <algorithm>
#include <set>
#include <utility>
#include <vector>

#include "model/commissioning/trial_run.h"

namespace stormmesh {
namespace {

// A gate opens over this part of the storage depth, and a pump stops this far under it. The control law
// holds a level about as high.
constexpr float kHoldBandFraction = 0.04F;
// From the onset until a handover, by revoking rain. At 15 mm/h that is two tips, the radio and a decision.
constexpr double kRevocationDelaySPerMmPerH = 4;
constexpr double kMmPerHPerMps = 3.6e6;

std::vector<DesignLoad> compute_loads_without_subcatchments(Model model) {
  model.subcatchments.clear();
  return compute_design_loads(model);
}

// The mean intensity over the last kRampS, as a multiple of the reference rain.
Curve compute_load_factors(std::span<const CurvePoint> steps_mm_per_h) {
  std::set<double> times_s;
  for (const auto& [time_s, step_mm_per_h] : steps_mm_per_h) {
    times_s.insert({time_s, time_s + kRampS});
  }
  Curve load_factors;
  for (const double time_s : times_s) {
    double mean_mm_per_h = 0;
    for (double previous_mm_per_h = 0; const auto& [start_s, step_mm_per_h] : steps_mm_per_h) {
      mean_mm_per_h += (step_mm_per_h - std::exchange(previous_mm_per_h, step_mm_per_h)) *
                       std::clamp((time_s - start_s) / kRampS, 0.0, 1.0);
    }
    load_factors.points.push_back({time_s, std::max(0.0, mean_mm_per_h) / kReferenceRainMmPerH});
  }
  return load_factors;
}

// The control law at its worst: it frees no volume until it is released. Indices are local to a subdomain.
class StorageHolders {
 public:
  explicit StorageHolders(native::Solver& solver) : solver_(solver) {}

  void add_site(const Site& site, const StoringSite& storing_site, ReleaseTimes release,
                const native::Subdomain& subdomain) {
    const uint32_t node = subdomain.find_node(site.node);
    if (node == kNoIndex) {
      return;
    }
    const double revocation_delay_s =
        storing_site.revoking_level == kUnknownRain
            ? INFINITY
            : kRevocationDelaySPerMmPerH * kRainLevelsMmPerH[storing_site.revoking_level];
    for (size_t index = 0; const ActuatorConfig& actuator : storing_site.config->actuators) {
      const uint32_t link = subdomain.find_link(site.actuators[index++].link);
      if (actuator.is_left_to_model || link == kNoIndex) {
        continue;
      }
      const bool is_gate = actuator.limits.kind == ActuatorKind::kGate;
      const float stroke_s = is_gate ? convert_to_seconds(actuator.limits.stroke) : 0;
      drives_.push_back(
          {.handover_time_s = storing_site.depth_m == 0
                                  ? 0
                                  : std::min(release.failure_s, release.cloudburst_s + revocation_delay_s),
           .opening_time_s = storing_site.config->reach.flood_flow_m3s > 0 ? release.detection_s : INFINITY,
           .depth_index = solver_.get_node_depths_m().indices[node],
           .held_depth_m = storing_site.depth_m,
           .link = link,
           .rate_per_s = stroke_s > 0 ? 1 / stroke_s : INFINITY,
           .is_gate = is_gate});
    }
  }

  // What it remembers depends on the time alone, so it is the same in a halo.
  void operator()(int64_t time_ms) {
    const double time_s = static_cast<double>(time_ms) / 1000;
    const std::span<const float> depths_m = solver_.get_node_depths_m().values_m;
    bool has_handed_over = false;
    for (const Drive& drive : drives_) {
      if (time_s >= drive.handover_time_s) {
        solver_.release_link(drive.link);
        has_handed_over = true;
        continue;
      }
      const float fill = depths_m[drive.depth_index] / drive.held_depth_m;
      const float opening =
          time_s >= drive.opening_time_s ? 1 : std::clamp(1 + (fill - 1) / kHoldBandFraction, 0.0F, 1.0F);
      if (drive.is_gate || opening == 0 || opening == 1) {
        solver_.drive_link(drive.link, opening, drive.rate_per_s);
      }
    }
    if (has_handed_over) {
      std::erase_if(drives_, [=](const Drive& drive) { return time_s >= drive.handover_time_s; });
    }
  }

 private:
  struct Drive {
    double handover_time_s;
    double opening_time_s;
    uint32_t depth_index;
    float held_depth_m;
    uint32_t link;
    float rate_per_s;
    bool is_gate;
  };

  native::Solver& solver_;
  std::vector<Drive> drives_;
};

City make_storm_city(const City& city, std::span<const StoringSite> full_sites) {
  City storm_city = make_trial_city(city, compute_loads_without_subcatchments(city.model), {});
  Model& model = storm_city.model;
  model.options.allows_ponding = false;  // Ponded water is flooding too.
  model.options.ignores_rainfall = false;
  model.climate = {};
  // The plant evaluates a series in every step, and a constant inflow only once a minute.
  for (ExternalInflow& inflow : model.external_inflows) {
    inflow.series = inflow.series_scale == 0 ? kNoIndex : inflow.series;
  }
  model.subcatchments = city.model.subcatchments;
  model.lid_units = city.model.lid_units;
  for (Subcatchment& subcatchment : model.subcatchments) {
    subcatchment.snow_pack = kNoIndex;
  }
  for (const StoringSite& site : full_sites) {
    if (Node& node = model.nodes[city.sites[site.config->site].node]; node.kind == NodeKind::kStorage) {
      node.initial_depth_m = site.depth_m;
    }
  }
  return storm_city;
}

}  // namespace

StormRunner::StormRunner(const City& city, size_t thread_count, std::vector<int64_t> rule_clocks_ms,
                         std::span<const StoringSite> full_sites)
    : city_(city),
      thread_count_(thread_count),
      rule_clocks_ms_(std::move(rule_clocks_ms)),
      solver_(make_trial_solver(make_storm_city(city, full_sites), thread_count, rule_clocks_ms_)),
      initial_state_(solver_->save_state()) {}

void StormRunner::select_rain(std::span<const CurvePoint> steps_mm_per_h) {
  std::vector<CurvePoint> intensities;
  for (const auto& [time_s, step_mm_per_h] : steps_mm_per_h) {
    intensities.push_back({time_s, step_mm_per_h / kMmPerHPerMps});
  }
  const Curve load_factors = compute_load_factors(steps_mm_per_h);
  solver_->edit_forcing([&](Model& model) {
    model.series.back() = load_factors;
    for (RainGauge& gauge : model.gauges) {
      gauge.intensities = intensities;
    }
  });
}

void StormRunner::advance_to(double end_s, std::span<const StoringSite> storing_sites, ReleaseTimes release,
                             std::span<double> link_volumes_m3) {
  const auto make_task = [&](const native::Subdomain& subdomain, native::Solver& solver) {
    StorageHolders holders(solver);
    for (const StoringSite& site : storing_sites) {
      holders.add_site(city_.sites[site.config->site], site, release, subdomain);
    }
    return holders;
  };
  solver_->advance(std::llround(end_s * 1000) - solver_->get_time_ms(), make_task, link_volumes_m3);
}

std::vector<double> StormRunner::measure_floods_m3(double end_s, std::span<const StoringSite> storing_sites,
                                                   ReleaseTimes release, std::span<double> link_volumes_m3) {
  const std::vector<int64_t> initial_outflows_ml = solver_->collect_node_outflows_ml();
  advance_to(end_s, storing_sites, release, link_volumes_m3);
  const std::vector<int64_t> outflows_ml = solver_->collect_node_outflows_ml();
  std::vector<double> floods_m3(outflows_ml.size());
  for (size_t node = 0; node < outflows_ml.size(); ++node) {
    if (city_.discharge_classes[node] == DischargeClass::kFlood) {
      floods_m3[node] = static_cast<double>(outflows_ml[node] - initial_outflows_ml[node]) / 1e6;
    }
  }
  return floods_m3;
}

}  // namespace stormmesh

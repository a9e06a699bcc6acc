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

// The control law at its worst: it frees no volume until it is released.
class StorageHolder {
 public:
  StorageHolder(const City& city, const StoringSite& storing_site, const Hydraulics& hydraulics)
      : site_(city.sites[storing_site.config->site]),
        actuators_(storing_site.config->actuators),
        depth_m_(hydraulics.get_node_depths_m().values_m[hydraulics.get_node_depths_m().indices[site_.node]]),
        held_depth_m_(storing_site.depth_m),
        has_flood_flow_(storing_site.config->reach.flood_flow_m3s > 0),
        revocation_delay_s_(storing_site.revoking_level == kUnknownRain
                                ? INFINITY
                                : kRevocationDelaySPerMmPerH *
                                      kRainLevelsMmPerH[storing_site.revoking_level]) {}

  void drive_links(double time_s, ReleaseTimes release, Hydraulics& hydraulics) {
    if (held_depth_m_ == 0 ||
        time_s >= std::min(release.failure_s, release.cloudburst_s + revocation_delay_s_)) {
      hand_over(hydraulics);
      return;
    }
    const bool is_released = time_s >= release.detection_s && has_flood_flow_;
    const float fill = depth_m_ / held_depth_m_;
    const float opening = is_released ? 1 : std::clamp(1 + (fill - 1) / kHoldBandFraction, 0.0F, 1.0F);
    if (std::exchange(opening_, opening) == opening) {
      return;
    }
    for (size_t index = 0; index < actuators_.size(); ++index) {
      const ActuatorConfig& actuator = actuators_[index];
      const bool is_gate = actuator.limits.kind == ActuatorKind::kGate;
      if (!actuator.is_left_to_model && (is_gate || opening == 0 || opening == 1)) {
        const float stroke_s = is_gate ? convert_to_seconds(actuator.limits.stroke) : 0;
        hydraulics.drive_link(site_.actuators[index].link, opening, stroke_s > 0 ? 1 / stroke_s : INFINITY);
      }
    }
  }

 private:
  void hand_over(Hydraulics& hydraulics) {
    if (std::exchange(is_handed_over_, true)) {
      return;
    }
    for (size_t index = 0; index < actuators_.size(); ++index) {
      if (!actuators_[index].is_left_to_model) {
        hydraulics.release_link(site_.actuators[index].link);
      }
    }
  }

  const Site& site_;
  std::span<const ActuatorConfig> actuators_;
  const float& depth_m_;  // In the hydraulics.
  float held_depth_m_;
  bool has_flood_flow_;
  double revocation_delay_s_;
  bool is_handed_over_ = false;
  float opening_ = NAN;  // That the links are driven to.
};

}  // namespace

City make_storm_city(const City& city, std::span<const CurvePoint> steps_mm_per_h) {
  std::vector<CurvePoint> intensities;
  for (const auto& [time_s, step_mm_per_h] : steps_mm_per_h) {
    intensities.push_back({time_s, step_mm_per_h / kMmPerHPerMps});
  }
  City storm_city = make_trial_city(city, compute_loads_without_subcatchments(city.model),
                                    compute_load_factors(steps_mm_per_h));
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
  for (RainGauge& gauge : model.gauges) {
    gauge.intensities = intensities;
  }
  return storm_city;
}

void advance_hydraulics(const City& city, std::span<const StoringSite> storing_sites, double start_s,
                        double end_s, ReleaseTimes release, Hydraulics& hydraulics, WorkerPool& pool,
                        std::span<double> link_volumes_m3) {
  std::vector<StorageHolder> holders;
  for (const StoringSite& site : storing_sites) {
    holders.emplace_back(city, site, hydraulics);
  }
  for (int64_t time_ms = std::llround(start_s * 1000); static_cast<double>(time_ms) < end_s * 1000;
       time_ms += Hydraulics::kStepMs) {
    for (StorageHolder& holder : holders) {
      holder.drive_links(static_cast<double>(time_ms) / 1000, release, hydraulics);
    }
    hydraulics.advance(Hydraulics::kStepMs, &pool);
    for (uint32_t link = 0; link < link_volumes_m3.size(); ++link) {
      link_volumes_m3[link] += hydraulics.get_link_flow_m3s(link) * Hydraulics::kStepMs / 1000;
    }
  }
}

}  // namespace stormmesh

#include "model/commissioning/design_storms.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <span>
#include <utility>

#include "model/commissioning/trial_run.h"

namespace stormmesh {
namespace {

struct StormShape {
  double intensity_fraction;  // Of `design_storm_mm_per_h`.
  double duration_s;
  double detection_delay_s = INFINITY;  // From the onset until the sites with a flood flow open fully.
};

// A cloudburst; steady rain that saturates the soil; and a cloudburst that is detected so late that the
// stored water is released into its peak.
constexpr std::array kStormShapes{StormShape{1, 20 * 60}, StormShape{0.6, 90 * 60},
                                  StormShape{1, 20 * 60, 10 * 60}};
// From the onset until a revocation: the gauge's filter, the radio and a decision, with a margin.
constexpr double kRevocationDelayS = 180;
// The reference rain fills the storage. Until the onset, the model's own operation drains it.
constexpr double kFillingEndS = 90 * 60;
constexpr double kOnsetS = kFillingEndS + 3 * 3600;
constexpr double kRecessionS = 30 * 60;
// The time in which an inflow that no subcatchment produces follows a change of the rain.
constexpr double kRampS = 10 * 60;
// All storms are identical up to this time, so they share one run.
constexpr double kCheckpointS = kOnsetS - kRampS;
// A gate opens over this part of the storage depth, and a pump stops this far under it. The control law
// holds a level about as high.
constexpr float kHoldBandFraction = 0.04F;
// The added flooding that counts as none, as a part of the inflow and at least. These are half of the limits
// of the verdict on harm, and the other half covers the difference between hold_storage_depth and the control
// law.
constexpr double kToleranceFraction = 0.5e-4;
constexpr double kMinToleranceM3 = 0.5;
constexpr double kMmPerHPerMps = 3.6e6;

std::vector<DesignLoad> compute_loads_without_subcatchments(Model model) {
  model.subcatchments.clear();
  return compute_design_loads(model);
}

// The model's subcatchments produce the runoff, since pervious areas add much of it in a cloudburst.
City make_storm_city(const City& city, std::span<const DesignLoad> other_loads, double rain_mm_per_h,
                     double rain_end_s) {
  const std::array<CurvePoint, 4> steps_mm_per_h{
      {{0, kReferenceRainMmPerH}, {kFillingEndS, 0}, {kOnsetS, rain_mm_per_h}, {rain_end_s, 0}}};
  Curve load_factors;
  std::vector<CurvePoint> intensities;
  double factor = 0;
  for (const auto& [time_s, step_mm_per_h] : steps_mm_per_h) {
    load_factors.points.push_back({time_s, std::exchange(factor, step_mm_per_h / kReferenceRainMmPerH)});
    load_factors.points.push_back({time_s + kRampS, factor});
    intensities.push_back({time_s, step_mm_per_h / kMmPerHPerMps});
  }
  City storm_city = make_trial_city(city, other_loads, load_factors);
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

// The times from which sites store nothing.
struct ReleaseTimes {
  double detection_s = INFINITY;   // Those with a flood flow.
  double revocation_s = INFINITY;  // All.
};

// The control law at its worst: it frees no volume until it is released.
class StorageHolder {
 public:
  StorageHolder(const City& city, const StoringSite& storing_site, const Hydraulics& hydraulics)
      : site_(city.sites[storing_site.config->site]),
        actuators_(storing_site.config->actuators),
        depth_m_(hydraulics.get_node_depths_m().values_m[hydraulics.get_node_depths_m().indices[site_.node]]),
        held_depth_m_(storing_site.depth_m),
        has_flood_flow_(storing_site.config->reach.flood_flow_m3s > 0) {}

  void drive_links(double time_s, ReleaseTimes release, Hydraulics& hydraulics) {
    const bool is_released =
        (time_s >= release.detection_s && has_flood_flow_) || time_s >= release.revocation_s;
    const float fill = depth_m_ / held_depth_m_;
    const float opening = is_released ? 1 : std::clamp(1 + (fill - 1) / kHoldBandFraction, 0.0F, 1.0F);
    if (std::exchange(opening_, opening) == opening) {
      return;
    }
    for (size_t index = 0; index < actuators_.size(); ++index) {
      const ActuatorConfig& actuator = actuators_[index];
      const bool is_gate = actuator.limits.kind == ActuatorKind::kGate;
      if (actuator.takes_grants() && (is_gate || opening == 0 || opening == 1)) {
        const float stroke_s = is_gate ? convert_to_seconds(actuator.limits.stroke) : 0;
        hydraulics.drive_link(site_.actuators[index].link, opening, stroke_s > 0 ? 1 / stroke_s : INFINITY);
      }
    }
  }

 private:
  const Site& site_;
  std::span<const ActuatorConfig> actuators_;
  const float& depth_m_;  // In the hydraulics.
  float held_depth_m_;
  bool has_flood_flow_;
  float opening_ = NAN;  // That the links are driven to.
};

void advance_hydraulics(const City& city, std::span<const StoringSite> storing_sites, double start_s,
                        double end_s, ReleaseTimes release, Hydraulics& hydraulics, WorkerPool& pool) {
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
  }
}

// From kCheckpointS on.
struct Flooding {
  std::vector<double> volumes_m3;  // By node.
  double inflow_m3 = 0;
};

Flooding measure_flooding(const City& city, const FilledStorage& storage, double end_s, ReleaseTimes release,
                          WorkerPool& pool) {
  const std::unique_ptr<Hydraulics> hydraulics = make_trial_hydraulics(city);
  hydraulics->restore_state(storage.checkpoint);
  const std::vector initial_outflows_ml(hydraulics->get_node_outflows_ml().begin(),
                                        hydraulics->get_node_outflows_ml().end());
  const int64_t initial_inflow_ml = hydraulics->compute_ledger().inflow_ml;
  advance_hydraulics(city, storage.sites, kCheckpointS, end_s, release, *hydraulics, pool);
  const std::span<const int64_t> outflows_ml = hydraulics->get_node_outflows_ml();
  Flooding flooding{
      .volumes_m3 = std::vector<double>(outflows_ml.size()),
      .inflow_m3 = static_cast<double>(hydraulics->compute_ledger().inflow_ml - initial_inflow_ml) / 1e6};
  for (size_t node = 0; node < outflows_ml.size(); ++node) {
    if (city.discharge_classes[node] == DischargeClass::kFlood) {
      flooding.volumes_m3[node] = static_cast<double>(outflows_ml[node] - initial_outflows_ml[node]) / 1e6;
    }
  }
  return flooding;
}

// The nodes that flood more than in the baseline, least first, without the first ones whose increases sum to
// at most `tolerance_m3`.
std::vector<uint32_t> list_harmed_nodes(std::span<const double> floods_m3,
                                        std::span<const double> baseline_floods_m3, double tolerance_m3) {
  std::vector<std::pair<double, uint32_t>> increases_m3;
  increases_m3.reserve(floods_m3.size());
  for (uint32_t node = 0; node < floods_m3.size(); ++node) {
    increases_m3.emplace_back(std::max(0.0, floods_m3[node] - baseline_floods_m3[node]), node);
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

}  // namespace

DesignStorms::DesignStorms(const City& city, double design_storm_mm_per_h, WorkerPool& pool) : pool_(pool) {
  const std::vector<DesignLoad> other_loads = compute_loads_without_subcatchments(city.model);
  for (const StormShape& shape : kStormShapes) {
    const double rain_end_s = kOnsetS + shape.duration_s;
    Storm& storm = storms_.emplace_back();
    storm.city =
        make_storm_city(city, other_loads, shape.intensity_fraction * design_storm_mm_per_h, rain_end_s);
    storm.detection_s = kOnsetS + shape.detection_delay_s;
    storm.end_s = rain_end_s + kRecessionS;
  }
  const FilledStorage no_storage = fill_storage({});
  for (Storm& storm : storms_) {
    Flooding baseline = measure_flooding(storm.city, no_storage, storm.end_s, {}, pool);
    storm.baseline_floods_m3 = std::move(baseline.volumes_m3);
    storm.tolerance_m3 = std::max(kMinToleranceM3, kToleranceFraction * baseline.inflow_m3);
  }
}

FilledStorage DesignStorms::fill_storage(std::vector<StoringSite> storing_sites) const {
  const City& city = storms_.front().city;
  const std::unique_ptr<Hydraulics> hydraulics = make_trial_hydraulics(city);
  hydraulics->warm_up(nullptr);
  advance_hydraulics(city, storing_sites, 0, kCheckpointS, {}, *hydraulics, pool_);
  return {std::move(storing_sites), hydraulics->save_state()};
}

std::vector<double> DesignStorms::measure_added_flooding_m3(const FilledStorage& storage) const {
  const Storm& storm = storms_.front();
  std::vector<double> volumes_m3 =
      measure_flooding(storm.city, storage, storm.end_s, {.revocation_s = kOnsetS + kRevocationDelayS}, pool_)
          .volumes_m3;
  std::ranges::transform(
      volumes_m3, storm.baseline_floods_m3, volumes_m3.begin(),
      [](double volume_m3, double baseline_m3) { return std::max(0.0, volume_m3 - baseline_m3); });
  return volumes_m3;
}

std::vector<uint32_t> DesignStorms::find_harmed_nodes(const FilledStorage& storage) const {
  for (const Storm& storm : storms_) {
    std::vector<uint32_t> nodes = list_harmed_nodes(
        measure_flooding(storm.city, storage, storm.end_s, {.detection_s = storm.detection_s}, pool_)
            .volumes_m3,
        storm.baseline_floods_m3, storm.tolerance_m3);
    if (!nodes.empty()) {
      return nodes;
    }
  }
  return {};
}

}  // namespace stormmesh

#include "analysis/replay/replay_model.h"

#include <set>

#include "analysis/replay/model_rain.h"
#include "analysis/replay/removed_sites.h"
#include "analysis/replay/replay_run.h"
#include "analysis/siting/time_window.h"
#include "analysis/study/hydrology_pass.h"
#include "analysis/study/segment.h"
#include "model/city/rain_gauge_sites.h"
#include "model/city/text.h"
#include "model/plant/storm_periods.h"
#include "operations/deployment/scenario_file.h"
#include "platform/support/input_error.h"
#include "simulation/harness/fault_schedule.h"
#include "simulation/harness/run_directory.h"

namespace stormmesh {
namespace {

// By the deployment's site: its index in `city`, or kNoSite.
std::vector<SiteIndex> match_sites(const City& city, const RecordedPeriod& period) {
  const NameIndex names(city.sites);
  std::vector<SiteIndex> indices;
  indices.reserve(period.sites.size());
  for (const RecordedSite& site : period.sites) {
    indices.push_back(names.find_index(site.name).value_or(kNoSite));
  }
  return indices;
}

// Leaves a gauge at exactly the sites that have recorded one, and returns their records.
std::vector<GaugeRecord> place_recorded_gauges(const RecordedPeriod& period,
                                               std::span<const SiteIndex> site_indices, ReplayModel& model) {
  City& city = model.scenario_city;
  std::vector<bool> has_gauge(city.sites.size());
  for (size_t site = 0; site < period.sites.size(); ++site) {
    if (period.sites[site].rain && site_indices[site] != kNoSite) {
      has_gauge[site_indices[site]] = true;
    }
  }
  move_rain_gauges(has_gauge, city);
  std::vector<GaugeRecord> records;
  for (size_t site = 0; const RecordedSite& recorded : period.sites) {
    if (const SiteIndex index = site_indices[site++];
        recorded.rain && index != kNoSite && city.sites[index].rain_gauge != kNoIndex) {
      records.push_back({city.sites[index].rain_gauge, *recorded.rain});
      model.gauges.push_back({recorded.name});
    }
  }
  return records;
}

double find_largest_tip_mm(const Deployment& deployment) {
  double tip_mm = 0;
  for (const ControllerConfig& site : deployment.load_sites()) {
    tip_mm = std::max<double>(tip_mm, site.modbus.rain_gauge ? site.modbus.rain_gauge->tip_mm : 0);
  }
  return tip_mm;
}

// `model` starts kReplayLeadMs before the period.
std::vector<std::string> list_expired_series(const Model& model) {
  std::set<uint32_t> indices;
  for (const ExternalInflow& inflow : model.external_inflows) {
    indices.insert(inflow.series);
  }
  for (const Node& node : model.nodes) {
    indices.insert(node.outfall.kind == OutfallKind::kTimeSeries ? node.outfall.stage_table : kNoIndex);
  }
  indices.erase(kNoIndex);
  std::vector<std::string> names;
  for (const uint32_t index : indices) {
    if (const Curve& series = model.series[index]; convert_to_ms(series.points.front().x) > kReplayLeadMs ||
                                                   series.points.back().x < model.options.duration_s) {
      names.push_back(series.name);
    }
  }
  return names;
}

// The rain and the draining after it, or the whole period if it is dry. Times count from the period.
std::vector<RainInterval> list_wet_intervals(const Model& model, int64_t duration_ms) {
  std::vector<RainInterval> intervals = make_rain_record(model).value_or(RainRecord()).intervals;
  for (RainInterval& interval : intervals) {
    interval = {std::max<int64_t>(interval.start_ms - kReplayLeadMs, 0),
                std::min(interval.end_ms + kStormDrainMs - kReplayLeadMs, duration_ms)};
  }
  intervals = unite_intervals(std::move(intervals)).intervals;
  return intervals.empty() ? std::vector<RainInterval>{{0, duration_ms}} : intervals;
}

// Without control, a gate that is stuck or locked where control had put it would stand elsewhere.
ActuatorSetting remove_control(ActuatorSetting setting, bool is_pump) {
  const bool is_kept =
      setting.cause != SettingCause::kControl && (setting.cause != SettingCause::kImmobile || is_pump);
  return is_kept ? setting : ActuatorSetting{setting.time_ms, setting.actuator};
}

void transfer_settings(const RecordedPeriod& period, ReplayModel& model) {
  const City& city = model.city;
  std::vector<Link> links;  // By actuator.
  for (const Site& site : city.sites) {
    for (const DrivenLink& actuator : site.actuators) {
      links.push_back(city.model.links[actuator.link]);
    }
  }
  const NameIndex names(links);
  for (const RecordedSite& site : period.sites) {
    for (ActuatorSetting setting : site.history.settings) {
      if (const std::optional<uint32_t> index = names.find_index(site.actuator_names[setting.actuator])) {
        setting.actuator = *index;
        model.operated_settings.push_back(setting);
      }
    }
  }
  std::ranges::stable_sort(model.operated_settings, {}, &ActuatorSetting::time_ms);
  for (const ActuatorSetting& setting : model.operated_settings) {
    model.passive_settings.push_back(
        remove_control(setting, links[setting.actuator].kind == LinkKind::kPump));
  }
}

}  // namespace

ReplayModel make_replay_model(const Deployment& deployment, const std::filesystem::path& scenario_path,
                              RecordedPeriod& period) {
  ReplayModel model{
      scenario_path.empty()
          ? load_applied_city(deployment)
          : load_city(scenario_path, {.treatment = deployment.get_record().treatment, .skips_rain = true})};
  model.missing_assets = restore_removed_sites(deployment, period, model.scenario_city);
  make_hydraulics(model.scenario_city, PlantBackend::kNative, PlantUse::kControlled);  // Throws if it cannot.
  double& tip_mm = model.scenario_city.scenario.sensors.rain_tip_mm;
  tip_mm = std::max(tip_mm, find_largest_tip_mm(deployment));
  const std::vector<SiteIndex> site_indices = match_sites(model.scenario_city, period);
  const std::vector<GaugeRecord> gauge_records = place_recorded_gauges(period, site_indices, model);

  const int64_t history_start_s = period.start_unix_s - kRainHistoryMs / 1000;
  const int64_t end_ms = kRainHistoryMs + period.duration_ms;
  City history = cut_time_window(
      model.scenario_city, history_start_s - compute_utc_start_s(model.scenario_city), end_ms / 1000, 0);
  RainTransfer transfer =
      transfer_recorded_rain(gauge_records, history.scenario.sensors.rain_tip_mm, history.model);
  for (size_t index = 0; index < model.gauges.size(); ++index) {
    model.gauges[index].depth_mm = transfer.depths_mm[index];
    model.gauges[index].gap_ms = transfer.gap_durations_ms[index];
  }
  if (std::ranges::none_of(model.gauges, [&](const RecordedGauge& gauge) {
        return gauge.gap_ms < period.duration_ms || gauge.depth_mm > 0;
      })) {
    throw InputError(
        fmt::format("{}: no rain gauge has a record in this period. A replay needs a site with "
                    "modbus.rain_gauge in field.toml, and a model with subcatchments or RDII",
                    deployment.get_directory().string()));
  }
  model.unmeasured_gauges = std::move(transfer.unmeasured_gauges);
  const int64_t start_ms = kRainHistoryMs - kReplayLeadMs;
  model.city = make_segment_city(history, {.start_ms = start_ms, .end_ms = end_ms},
                                 {HydrologyPass(history, 1).advance_to_cut(start_ms)});
  model.expired_series = list_expired_series(model.city.model);

  const std::vector<RainInterval> wet_intervals = list_wet_intervals(model.city.model, period.duration_ms);
  model.modes.resize(model.city.sites.size());
  for (size_t site = 0; site < period.sites.size(); ++site) {
    if (site_indices[site] != kNoSite) {
      model.modes[site_indices[site]] = find_operated_mode(period.sites[site], wet_intervals);
    }
  }
  transfer_settings(period, model);
  model.levels = std::move(period.levels);
  for (LevelSample& sample : model.levels) {
    sample.site = site_indices.at(sample.site);
  }
  std::erase_if(model.levels, [](const LevelSample& sample) { return sample.site == kNoSite; });
  return model;
}

}  // namespace stormmesh

#include "analysis/harm/baseline_runs.h"

#include <algorithm>
#include <fstream>

#include "platform/support/input_error.h"
#include "platform/support/temporary_directory.h"
#include "simulation/harness/run_directory.h"
#include "simulation/simulator/simulator.h"

namespace stormmesh {
namespace {

// From `end_s` on, only the least flow of `series` is left.
Curve keep_base_flow(const Curve& series, double end_s) {
  const double base_m3s = std::ranges::min(series.points, {}, &CurvePoint::y).y;
  Curve result = series;
  std::erase_if(result.points, [&](const CurvePoint& point) { return point.x >= end_s; });
  if (!result.points.empty()) {
    result.points.push_back({end_s, series.interpolate(end_s)});
  }
  for (const double time_s : {std::max(end_s + 1, series.points.front().x), series.points.back().x}) {
    if (result.points.empty() || time_s > result.points.back().x) {
      result.points.push_back({time_s, base_m3s});
    }
  }
  return result;
}

}  // namespace

nlohmann::json read_run_summary(const std::filesystem::path& path) {
  const std::filesystem::path file_path = is_directory(path) ? path / kSummaryFileName : path;
  nlohmann::json summary = nlohmann::json::parse(std::ifstream(file_path), nullptr, false);
  if (!summary.contains("water") || !summary.contains("run")) {
    throw InputError(fmt::format("{}: missing, or not the summary of a finished run", file_path.string()));
  }
  return summary;
}

bool can_command_actuator(const City& city, const Commissioning* commissioning) {
  if (commissioning == nullptr || !city.scenario.operator_events.empty()) {
    return std::ranges::any_of(city.sites, [](const Site& site) { return !site.actuators.empty(); });
  }
  return std::ranges::any_of(commissioning->sites, [](const SiteConfig& site) {
    return site.mode != SiteMode::kShadow &&
           !std::ranges::all_of(site.actuators, &ActuatorConfig::is_left_to_model);
  });
}

City extend_without_rain(City city, double extra_s) {
  const double end_s = city.model.options.duration_s;
  for (RainGauge& gauge : city.model.gauges) {
    const size_t removed_count =
        std::erase_if(gauge.intensities, [&](const CurvePoint& point) { return point.x >= end_s; });
    if (removed_count > 0 || (!gauge.intensities.empty() && gauge.intensities.back().y > 0)) {
      gauge.intensities.push_back({end_s, 0});
      city.has_replacement_rain = true;
    }
  }
  if (!city.model.unread_forcing_paths.empty()) {
    // Replacing the gauges would drop the storm in those files.
    city.has_replacement_rain = false;
    city.unread_rain_end_s = end_s;
  }
  for (ExternalInflow& inflow : city.model.external_inflows) {
    if (inflow.series != kNoIndex && city.model.series[inflow.series].points.back().x > end_s + 1) {
      city.model.series.push_back(keep_base_flow(city.model.series[inflow.series], end_s));
      inflow.series = city.model.series.size() - 1;
      city.has_replacement_inflows = true;
    }
  }
  city.model.options.duration_s += extra_s;
  return city;
}

void complete_judged_runs(const City& city, const RunOptions& options, JudgedRuns& runs) {
  const auto simulate_policy = [&](const City& simulated_city, Policy policy) {
    const TemporaryDirectory directory;
    simulate(simulated_city, {.output_directory = directory.get_path(),
                              .policy = policy,
                              .plant = options.plant,
                              .thread_count = options.thread_count,
                              .shows_progress = options.shows_progress});
    return read_run_summary(directory.get_path());
  };
  if (runs.passive.is_null()) {
    runs.passive = simulate_policy(city, Policy::kPassive);
  }
  if (judge_harm(runs).needs_longer_runs) {
    const City longer_city = extend_without_rain(city, kExtraDrainHours * 3600);
    runs.longer_run = simulate_policy(longer_city, Policy::kMesh);
    runs.longer_passive = simulate_policy(longer_city, Policy::kPassive);
  }
}

}  // namespace stormmesh

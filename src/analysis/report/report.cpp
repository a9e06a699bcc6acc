#include "analysis/report/report.h"

#include <algorithm>
#include <cmath>
#include <fstream>
#include <optional>
#include <utility>

#include "analysis/comparison/comparison_tables.h"
#include "analysis/report/baselines.h"
#include "analysis/report/replay.h"
#include "analysis/report/run_city.h"
#include "analysis/report/run_log.h"
#include "analysis/report/spill_description.h"
#include "analysis/report/verification_description.h"
#include "operations/deployment/storage_file.h"
#include "operations/page/network_description.h"
#include "operations/page/order_description.h"
#include "operations/page/site_events.h"
#include "platform/support/input_error.h"
#include "platform/support/text_file.h"
#include "simulation/audit/manifest.h"
#include "simulation/harness/fault_schedule.h"
#include "simulation/harness/result_tables.h"

namespace stormmesh {
namespace {

namespace fs = std::filesystem;

PageJson read_summary(const fs::path& run_directory) {
  const fs::path path = run_directory / kSummaryFileName;
  if (!exists(path)) {
    throw InputError(fmt::format(
        "{} is missing: the run has not finished, or its plant was on another machine", path.string()));
  }
  PageJson summary = PageJson::parse(std::ifstream(path), nullptr, false);
  if (!summary.contains("water")) {
    throw InputError(fmt::format("{}: not a run's summary", path.string()));
  }
  return summary;
}

// Centres the window on the interval with the most spill, as far as the run allows.
int64_t choose_event_window_start_ms(std::span<const TimeSeriesFrame> frames) {
  std::pair<int64_t, int64_t> worst_ml_and_ms;
  int64_t previous_ml = 0;
  for (const TimeSeriesFrame& frame : frames) {
    const int64_t total_ml = frame.ledger.river_spill_ml + frame.ledger.flood_ml;
    worst_ml_and_ms =
        std::max(worst_ml_and_ms, {total_ml - std::exchange(previous_ml, total_ml), frame.time_ms});
  }
  return std::clamp<int64_t>(worst_ml_and_ms.second - kEventWindowMs / 2, 0,
                             std::max<int64_t>(0, frames.back().time_ms - kEventWindowMs));
}

// `InjectedFault` in web/src/data.ts.
PageJson describe_fault(const Fault& fault) {
  return {{"kind", get_fault_kind_name(fault.kind)},
          {"start_s", fault.start_s},
          {"duration_s", fault.duration_s},
          {"sites", fault.sites}};
}

RunLog make_empty_log(const City& city) {
  RunLog log{.modes = {RecordKind::kMode, {}, 0, {}}, .permits = {RecordKind::kPermit, {}, 0, {}}};
  for (size_t node = 0; node < city.model.nodes.size(); ++node) {
    if (is_river(city.discharge_classes[node])) {
      log.outfalls.emplace_back(city.model.nodes[node].name, convert_to_ms(city.model.options.duration_s));
    }
  }
  return log;
}

// Collects the parts of a report. A part whose source is missing leaves a notice.
class ReportWriter {
 public:
  explicit ReportWriter(const ReportOptions& options)
      : options_(options),
        run_(read_run_description(options.run_directory)),
        data_{{"run", describe_run_heading(run_)}, {"summary", read_summary(options.run_directory)}},
        frames_(read_whole_time_series(options.run_directory)) {
    if (frames_.empty()) {
      throw InputError(
          fmt::format("{}: holds no frame", (options.run_directory / kTimeSeriesFileName).string()));
    }
  }

  std::vector<std::string> write_files() {
    const std::optional<City> city = load_city_if_unchanged();
    if (city) {
      // The run.json of an earlier release has the start on the model's clock.
      data_["run"]["start_unix_s"] = run_.start_unix_s = compute_utc_start_s(*city);
    }
    const int64_t events_from_ms = options_.events_from_h ? convert_to_ms(*options_.events_from_h * 3600)
                                                          : choose_event_window_start_ms(frames_);
    if (events_from_ms > frames_.back().time_ms) {
      throw InputError(fmt::format("--events-from-h is after the end of the run, at {:g} h",
                                   frames_.back().time_ms / 3.6e6));
    }
    const RunLog log = read_log_if_present(city, events_from_ms);
    data_["event_window_s"] = {events_from_ms / 1000, (events_from_ms + kEventWindowMs) / 1000};
    data_["incomplete_log_count"] = log.incomplete_log_count;
    data_["timeline"] = describe_timeline(frames_);
    data_["events"] = describe_site_events(log.events);
    data_["orders"] = describe_orders(log.orders, log.active_orders);
    const bool has_storage_limits = city && describe_permits(*city, log);
    data_["baselines"] = city && options_.runs_baselines
                             ? obtain_baselines_if_possible(*city, has_storage_limits)
                             : PageJson::array();
    if (city) {
      data_["city"] = {{"network", describe_controlled_network(*city)},
                       {"faults", describe_each(city->scenario.faults, describe_fault)},
                       {"replay", describe_replay(frames_)},
                       {"outfalls_ml", list_river_volumes_ml(*city, frames_.back())}};
      data_["city"]["replay"].update(log.modes.describe_columns());
    }
    if (exists(options_.run_directory / kAnnualFileName)) {
      data_["annual"] = describe_annual_spills(read_annual_spills(options_.run_directory));
    }
    write_spills(log, city);
    data_["notices"] = notices_;
    write_text_file(options_.run_directory / kReportFileName, format_page("report", data_));
    return notices_;
  }

 private:
  int64_t get_duration_ms() const { return convert_to_ms(run_.overrides.duration_h.value() * 3600); }

  std::optional<City> load_city_if_unchanged() {
    if (!options_.scenario_path.empty()) {
      run_.scenario_path = options_.scenario_path;
      return load_run_city(run_);
    }
    try {
      return load_run_city(run_);
    } catch (const InputError& error) {
      notices_.push_back(fmt::format(
          "The report has no map and no baselines; pass --scenario with the run's original scenario. {}",
          error.what()));
      return std::nullopt;
    }
  }

  // The audit's manifest records the run's own commissioning, which a later release may not reproduce.
  PageJson describe_controlled_network(const City& city) {
    PageJson network = describe_network(city);
    try {
      const AuditManifest manifest = read_audit_manifest(std::span(&options_.run_directory, 1));
      for (size_t site = 0; site < manifest.sites.size(); ++site) {
        for (size_t index = 0; index < manifest.sites[site].actuators.size(); ++index) {
          if (manifest.get_actuator(site, index).is_left_to_model) {
            network["sites"].at(site)["actuators"].at(index)["is_left_to_model"] = true;
          }
        }
      }
    } catch (const InputError& error) {
      notices_.push_back(
          fmt::format("The report cannot mark the actuators that were left to the model. {}", error.what()));
    }
    return network;
  }

  // Returns whether the permits, or the lack of gauges for them, have kept any site from storing.
  bool describe_permits(const City& city, const RunLog& log) {
    const PageJson file = describe_storage_file(options_.run_directory);
    if (file.contains("storage_error")) {
      notices_.push_back(file["storage_error"]);
    }
    if (!file.contains("storage")) {
      return false;
    }
    const PageJson& plan = file["storage"];
    std::vector<int64_t> storm_starts_s;
    for (const PageJson& storm : data_["summary"].at("storms")) {
      storm_starts_s.push_back(storm.at("start_s"));
    }
    data_["permits"] = {
        {"storage", plan},
        {"states", log.permits.describe_columns()},
        {"revocations", log.revocations.describe_revocations(city.sites.size(), storm_starts_s)}};
    return log.revocations.has_gauge_effect() || std::ranges::any_of(plan["sites"], [](const PageJson& site) {
             return site["lacks_permit"] == true;
           });
  }

  // A summary that was written without the historian's machine has a count of 0.
  void require_own_historian(const HistorianReader& reader, const fs::path& path) const {
    const auto expected_count =
        data_["summary"].value(PageJson::json_pointer("/log/record_count"), uint64_t{0});
    if (const uint64_t count = reader.count_records(); expected_count != 0 && count != expected_count) {
      throw InputError(fmt::format(
          "{}: it has {} records; expected the {} of {}. It is incomplete, or belongs to another run",
          path.string(), count, expected_count, kSummaryFileName));
    }
  }

  RunLog read_log_if_present(const std::optional<City>& city, int64_t events_from_ms) {
    const fs::path path = options_.run_directory / kHistorianFileName;
    if (exists(path)) {
      const HistorianReader reader(path);
      require_own_historian(reader, path);
      data_["log_verification"] =
          describe_log_verification(read_log_verification(reader.get_database(), {}), 0);
      return read_run_log(reader, frames_, city ? std::span(city->scenario.faults) : std::span<const Fault>(),
                          get_duration_ms(), events_from_ms);
    }
    const bool had_historian =
        run_.policy == get_policy_name(Policy::kMesh) || run_.policy == get_policy_name(Policy::kLocal);
    const std::string cause =
        had_historian ? fmt::format("{} is missing; copy it from the historian's machine", kHistorianFileName)
                      : fmt::format("policy {} has no controllers to log them", run_.policy);
    if (!city) {
      // A table without rows would read as a run without spills.
      throw InputError(
          fmt::format("{}: cannot list the outfalls, because {}, and the scenario has changed or gone; "
                      "pass --scenario",
                      options_.run_directory.string(), cause));
    }
    notices_.push_back(
        fmt::format("{} lists every outfall's spills as unknown: {}.", kSpillsFileName, cause));
    return make_empty_log(*city);
  }

  PageJson obtain_baselines_if_possible(const City& city, bool includes_unrestricted) {
    try {
      PageJson baselines = obtain_baselines(options_.run_directory, run_, city, includes_unrestricted,
                                            options_.shows_progress);
      if (!data_["summary"]["water"].contains("peak_ponds_ml")) {
        notices_.emplace_back(
            "An earlier release made this run, and the present one its baselines, so their differences "
            "include the changes between releases. Repeat the run.");
      }
      return baselines;
    } catch (const InputError& error) {
      notices_.push_back(fmt::format("The report has no baselines. {}", error.what()));
      return PageJson::array();
    }
  }

  void write_spills(const RunLog& log, const std::optional<City>& city) {
    const std::optional<RainRecord> rain =
        city ? make_rain_record_by_gauge(city->model) : read_rain_record(options_.run_directory);
    std::vector<OutfallSpills> outfalls;
    outfalls.reserve(log.outfalls.size());
    for (const SpillFinder& outfall : log.outfalls) {
      outfalls.push_back(outfall.finish(rain));
    }
    data_.update(describe_spills(outfalls));
    write_text_file(options_.run_directory / kSpillsFileName,
                    format_spills_csv(outfalls, run_.start_unix_s, get_duration_ms()));
  }

  const ReportOptions& options_;
  RunDescription run_;
  PageJson data_;
  std::vector<TimeSeriesFrame> frames_;
  std::vector<std::string> notices_;
};

}  // namespace

std::vector<std::string> write_report(const ReportOptions& options) {
  if (std::isnan(options.events_from_h.value_or(0))) {
    throw InputError("--events-from-h is nan; expected a number of hours");
  }
  read_run_description(options.run_directory);  // The lock would create a directory that holds no run.
  const RunDirectory lock(options.run_directory);
  return ReportWriter(options).write_files();
}

}  // namespace stormmesh

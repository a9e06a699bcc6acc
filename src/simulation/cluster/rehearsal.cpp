#include "simulation/cluster/rehearsal.h"

#include <future>
#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "model/commissioning/commissioning.h"
#include "operations/deployment/mapped_gauges.h"
#include "operations/deployment/planner.h"
#include "operations/deployment/storage_file.h"
#include "platform/configuration/plc_requirements.h"
#include "platform/support/input_error.h"
#include "platform/support/progress_bar.h"
#include "simulation/audit/manifest.h"
#include "simulation/cluster/daemons/daemons.h"
#include "simulation/cluster/run_clock.h"
#include "simulation/cluster/state_files.h"
#include "simulation/harness/fault_schedule.h"
#include "simulation/harness/run_directory.h"
#include "simulation/harness/trace_export.h"

namespace stormmesh::cluster {
namespace {

constexpr int64_t kPeriodMs = kSamplePeriod.count();
// Controllers read at the start of each period of their own clocks. The plant's periods start this much
// earlier, which allows for its step and for the difference between the machines' wall clocks.
constexpr int64_t kPlantLeadMs = 1500;
// After the storm the water stands still for this long, so that the sites can deliver their last records.
constexpr int64_t kEpilogueMs = 600'000;
constexpr std::chrono::milliseconds kPollPeriod{10};

std::vector<ModelledPlc> describe_plcs(Deployment& deployment, const City& city,
                                       const FieldSettings& settings) {
  const std::filesystem::path settings_path = deployment.get_field_settings_path();
  const std::vector<ControllerConfig> configs =
      plan_sites(city, settings, settings_path, deployment.load_sites(), deployment.get_record());
  std::map<std::string, TotaliserSource> sources;
  for (SiteIndex site = 0; const Site& city_site : city.sites) {
    for (uint16_t index = 0; const uint32_t node : city_site.totaliser_nodes) {
      sources[city.model.nodes[node].name] = {site, index++};
    }
    ++site;
  }
  std::vector<ModelledPlc> plcs;
  std::set<std::pair<std::string, uint8_t>> units;
  for (const Site& site : city.sites) {
    const ControllerConfig& config = configs.at(deployment.find_site(site.name).value_or(kNoSite));
    const SocketAddress address = get_bind_address(config.modbus.tcp.value_or(SocketAddress{}));
    if (!config.modbus.tcp || !units.emplace(format_address(address), config.modbus.unit).second) {
      throw InputError(
          fmt::format("{}: sites.{}.modbus needs tcp, with a port or a unit of its own, for a rehearsal",
                      settings_path.string(), site.name));
    }
    ModelledPlc plc{
        static_cast<SiteIndex>(plcs.size()), address, config.modbus.unit,
        add_plc_requirements(config, config.modbus.make_map(config.actuator_names, config.totaliser_names))};
    for (const std::string& name : config.totaliser_names) {
      plc.totalisers.push_back(sources[name]);
    }
    plcs.push_back(std::move(plc));
  }
  return plcs;
}

// The storm starts now, so sewage follows the time of day that the sites log, as in a replay of their
// records.
void follow_calendar(const Calendar& calendar, City& city) {
  const int64_t now_unix_s = calendar.start_unix_s + calendar.read_wall_ms() / 1000;
  city.model.options.start_unix_s += now_unix_s / 60 * 60 - compute_utc_start_s(city);
}

// Returns the time on the deployment's I/O clock of the plant's first sample.
int64_t start_clock(ClockPage& page, const Calendar& calendar) {
  const int64_t now_ms = calendar.read_wall_ms();
  const int64_t start_ms = (now_ms / kPeriodMs + 2) * kPeriodMs;
  page.first_sample_tag = make_sample_tag(start_ms);
  page.start_us =
      read_monotonic_us() + calendar.convert_to_real_us(Duration(start_ms - kPlantLeadMs - now_ms));
  return start_ms;
}

}  // namespace

Rehearsal rehearse_storm(const std::filesystem::path& deployment_directory, const City& scenario_city,
                         const RunOptions& options) {
  Deployment deployment(deployment_directory);
  const Calendar calendar = deployment.get_record().calendar;
  const auto settings = load_config<FieldSettings>(deployment.get_field_settings_path());
  City city = keep_mapped_rain_gauges(scenario_city, settings);
  resolve_fault_sites(city);
  const std::vector<ModelledPlc> plcs = describe_plcs(deployment, city, settings);
  const Commissioning commissioning = commission_city(city);
  follow_calendar(calendar, city);
  const StatePaths paths(options.output_directory);
  const RunDirectory directory(options.output_directory, describe_run("rehearse", city, options),
                               options.replaces_output);
  write_audit_manifest(options.output_directory, make_audit_manifest(city, commissioning.sites, true));
  save_storage_plan(options.output_directory, make_storage_plan(city, commissioning));
  create_directories(paths.get_clock().parent_path());
  const auto page = map_value<ClockPage>(paths.get_clock());
  page->error_origin_us = ClockPage::kExact;
  page->start_us = ClockPage::kNotStarted;
  page->speed = calendar.clock_speed;
  const auto status = map_value<PlantStatus>(paths.get_plant_status());

  std::future<void> plant =
      std::async(std::launch::async, [&] { run_plant_as_plcs(paths, city, options, plcs); });
  const RunClock clock(page);
  const int64_t duration_ms = convert_to_ms(city.model.options.duration_s);
  int64_t start_ms = 0;
  for (ProgressBar progress_bar(duration_ms, options.shows_progress);
       plant.wait_for(kPollPeriod) != std::future_status::ready;) {
    if (status->is_ready && !clock.has_start()) {
      start_ms = start_clock(*page, calendar);
      std::fputs("The storm has started.\n", stderr);
    }
    progress_bar.update(std::max<int64_t>(0, clock.read_simulated_ms()));
    page->is_finished = status->is_finished && clock.read_simulated_ms() >= duration_ms + kEpilogueMs;
  }
  plant.get();

  RunSummary summary = load_value<PlantResult>(paths.get_plant_result()).summary;
  const auto sections = nlohmann::ordered_json::parse(format_summary_json(summary));
  const nlohmann::ordered_json result{{"start_ms", start_ms},
                                      {"skipped_period_count", status->skipped_period_count.load()},
                                      {"hardware_trip_count", sections["control"]["hardware_trip_count"]},
                                      {"water", sections["water"]}};
  write_text_file(options.output_directory / kSummaryFileName, result.dump(2) + "\n");
  export_trace(options.output_directory, city);
  return {summary.ledger, calendar.start_unix_s + start_ms / 1000};
}

}  // namespace stormmesh::cluster

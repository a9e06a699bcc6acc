// Runs fault scenarios by seed. Each must keep P1 to P4, obey its operators and recover: every log drained,
// and every site back on the mesh. docs/promises.md describes its use.

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <cstdio>
#include <exception>
#include <optional>

#include "common/all_storage.h"
#include "common/files.h"
#include "core/protocol/evidence.h"
#include "fault_search/backup_operator.h"
#include "fault_search/device_checker.h"
#include "fault_search/fault_scenario.h"
#include "fault_search/group_checker.h"
#include "fault_search/order_checker.h"
#include "fault_search/plc_program_mix.h"
#include "fault_search/rain_gauge_mix.h"
#include "fault_search/recovery.h"
#include "fault_search/sample_age_checker.h"
#include "fault_search/showers.h"
#include "platform/support/file.h"
#include "platform/support/process_jobs.h"
#include "platform/support/text_file.h"
#include "platform/support/worker_pool.h"
#include "simulation/harness/run_directory.h"
#include "simulation/simulator/simulation.h"

namespace stormmesh::test {
namespace {

struct SearchOptions {
  uint64_t first_seed = 1;
  uint64_t seed_count = 1;
  size_t job_count = 1;
  FaultMix mix = FaultMix::kBroad;
  std::string family = "mixed";
  bool runs_storage_trial = false;
  bool has_gauge_offsets = false;
  bool has_showers = false;
  bool has_several_historians = false;
  std::filesystem::path output_directory;
  std::string expected_failure;  // A part of the report, when looking for a planted bug.
};

struct SeedResult {
  AuditReport audit;
  std::string failure;                   // Empty if the seed passed.
  std::set<std::string> excused_losses;  // What was lost, and why.
  int64_t wrong_gauge_violation_count = 0;
};

// At sites whose gauges are wrong by over GaugeErrorRow::kToleranceMm. run_seed reports these separately.
int64_t count_wrong_gauge_violations(const PromiseReport& grants) {
  int64_t count = 0;
  for (const ViolationGroup& group : grants.groups) {
    count += group.gauge_error_m > 0 ? group.count : 0;
  }
  return count;
}

void write_scenario(const CityTexts& texts, const std::filesystem::path& directory) {
  std::filesystem::create_directories(directory);
  const Scenario scenario = parse_scenario(texts.scenario_toml, directory / "scenario.toml");
  std::filesystem::create_directories(scenario.rain_path.parent_path());
  write_text_file(scenario.path, texts.scenario_toml);
  write_text_file(scenario.model_path, texts.model_inp);
  write_text_file(scenario.sites_path, texts.sites_csv);
  write_text_file(scenario.rain_path, texts.rain_csv);
}

// A window of about 64 records a site, which most runs outgrow several times.
uint32_t choose_small_block_count(const City& city) {
  const size_t gateway_count = std::ranges::count(city.sites, true, &Site::is_gateway);
  const size_t replica_site_count = city.sites.size() * std::min<size_t>(gateway_count, 2) / gateway_count;
  return 16 * (1 + replica_site_count / 4);
}

SeedResult run_scenario(const City& city, FaultMix mix, const std::filesystem::path& directory,
                        bool writes_trace) {
  constexpr int64_t kObservationPeriodMs = 60'000;
  OrderModel model(city);
  HistorianObserver observer(directory / kHistorianFileName, city.scenario, model);
  RunOptions options{.output_directory = directory, .writes_trace = writes_trace, .replaces_output = true};
  const bool has_full_gateways = mix == FaultMix::kFullGateways;
  if (has_full_gateways) {
    options.replica_block_count = choose_small_block_count(city);
  }
  options.observe_period = [&](int64_t time_ms) {
    if (time_ms % kObservationPeriodMs == 0) {
      follow_backup_procedure(city, directory);
      observer.read_historian(time_ms);
    }
  };
  const std::shared_ptr<const Commissioning> commissioning = commission_for_policy(city, options.policy);
  Simulation simulation(city, options, commissioning);
  SampleAgeChecker sample_ages(city, commissioning->sites);
  RecoveryChecker recovery(convert_to_ms(city.model.options.duration_s));
  while (!simulation.is_finished()) {
    simulation.step();
    recovery.record_period(simulation);
    sample_ages.record_period(simulation);
    model.record_period(simulation.get_plant());
  }
  const RunSummary summary = simulation.finish();
  observer.read_historian(INT64_MAX);

  SeedResult result{summary.audit};
  const auto add_failures = [&](std::string_view title, std::span<const std::string> lines) {
    if (!lines.empty()) {
      result.failure +=
          fmt::format("{}: {}\n", title, fmt::join(lines.first(std::min<size_t>(lines.size(), 5)), "; "));
    }
  };
  std::set<SiteIndex> excused_sites =
      has_full_gateways ? std::set<SiteIndex>() : list_sites_without_copies(city);
  for (const SiteIndex site : result.audit.acknowledged_losses) {
    const bool has_lost_replicas = excused_sites.contains(site);
    // Every reader saw the lost records as provisional.
    if (!has_full_gateways && loses_store_and_ring(city.scenario, site) && observer.has_final_records(site)) {
      excused_sites.insert(site);
    }
    if (excused_sites.contains(site)) {
      result.excused_losses.insert(
          fmt::format("a site lost {} records with the store{}",
                      observer.has_final_records(site) ? "only provisional" : "final",
                      has_lost_replicas ? ", its disk and both replicas" : " and its disk"));
    }
  }
  const int64_t excused_count = std::ranges::count_if(
      result.audit.acknowledged_losses, [&](SiteIndex site) { return excused_sites.contains(site); });
  result.audit.promises[1].violation_count -= excused_count;
  result.wrong_gauge_violation_count = count_wrong_gauge_violations(result.audit.promises[3]);
  result.audit.promises[3].violation_count -= result.wrong_gauge_violation_count;
  add_failures("stale answers", observer.list_stale_answers(excused_sites));
  for (size_t index = 0; index < result.audit.promises.size(); ++index) {
    if (result.audit.promises[index].violation_count > 0) {
      result.failure += fmt::format("P{} is broken\n", index + 1);
    }
  }
  if (!result.audit.has_passed()) {
    result.failure += format_audit_report(result.audit);
  }
  add_failures("orders not obeyed", list_order_violations(city, observer, model, directory));
  add_failures("the model of orders",
               model.finish_checks(HistorianReader(directory / kHistorianFileName).read_orders()));
  if (models_field_devices(city.scenario)) {
    add_failures("meters and PLCs", list_device_violations(city, directory));
  }
  if (mix == FaultMix::kPlcPrograms) {
    add_failures("guard", list_missing_guard_alarms(city, directory));
  }
  if (!models_field_devices(city.scenario)) {
    add_failures("rain gauges", list_rain_violations(city, directory));
  }
  add_failures("stale samples", sample_ages.get_violations());
  add_failures("logs not drained", summary.undrained_sites);
  add_failures("not back on the mesh", recovery.list_unrecovered_sites());
  return result;
}

// GroupChecker takes the place of the checkers that read one historian, and no loss is excused.
SeedResult run_group_scenario(const City& city, uint64_t seed, FaultMix mix,
                              const std::filesystem::path& directory) {
  HistorianGroup group(city, directory, seed, mix == FaultMix::kPartitions);
  GroupChecker checker(city, group);
  RunOptions options{.output_directory = directory, .replaces_output = true, .historian_host = &group};
  options.observe_period = [&](int64_t time_ms) {
    if (time_ms % 60'000 == 0) {
      checker.read_stores(time_ms);
    }
  };
  Simulation simulation(city, options);
  RecoveryChecker recovery(convert_to_ms(city.model.options.duration_s));
  while (!simulation.is_finished()) {
    simulation.step();
    recovery.record_period(simulation);
    checker.record_period(simulation.get_plant());
  }
  const RunSummary summary = simulation.finish();
  SeedResult result{summary.audit};
  result.wrong_gauge_violation_count = count_wrong_gauge_violations(result.audit.promises[3]);
  result.audit.promises[3].violation_count -= result.wrong_gauge_violation_count;
  result.failure =
      result.audit.has_passed() ? "" : format_audit_report(result.audit) + group.describe_faults() + "\n";
  for (const std::string& line : checker.finish_checks()) {
    result.failure += line + "\n";
  }
  for (const std::string& line : recovery.list_unrecovered_sites()) {
    result.failure += fmt::format("not back on the mesh: {}\n", line);
  }
  if (!summary.undrained_sites.empty()) {
    result.failure += fmt::format("logs not drained: {}\n", fmt::join(summary.undrained_sites, " "));
  }
  return result;
}

SeedResult run_seed(uint64_t seed, const SearchOptions& options) {
  const std::filesystem::path& output_directory = options.output_directory;
  const TemporaryDirectory scratch;
  const bool keeps_output = !output_directory.empty();
  const std::filesystem::path directory =
      (keeps_output ? output_directory : scratch.get_path()) / std::to_string(seed);
  SeedResult result;
  try {
    CityTexts texts = make_fault_scenario(seed, options.mix, options.family);
    if (!options.runs_storage_trial) {
      texts = disable_storage_trial(texts);
    }
    if (options.has_showers) {
      texts = replace_storm_by_showers(texts, seed);
    }
    if (options.has_gauge_offsets) {
      texts.scenario_toml.insert(0, "sensors.offset_m = [-0.05, 0.05]\n");
    }
    if (keeps_output) {
      write_scenario(texts, directory);
    }
    const City city = load_fault_scenario(texts);
    result = options.has_several_historians
                 ? run_group_scenario(city, seed, options.mix, directory / "run")
                 : run_scenario(city, options.mix, directory / "run", keeps_output);
    if (const std::vector<std::string> sites = options.has_showers
                                                   ? list_sites_left_at_rest(city, directory / "run")
                                                   : std::vector<std::string>();
        !sites.empty()) {
      result.failure += fmt::format("at rest in the rain: {}\n", fmt::join(sites, ", "));
    }
    if (result.wrong_gauge_violation_count > 0) {
      result.failure +=
          fmt::format("{} violations of true flows at a wrong gauge{}\n", result.wrong_gauge_violation_count,
                      result.failure.empty() ? ", and no other failure" : "");
    }
  } catch (const std::exception& error) {
    result.failure = fmt::format("exception: {}\n", error.what());
  }
  return result;
}

// Lives in memory that all jobs' processes share.
struct SearchCounters {
  std::atomic<uint64_t> next_index = 0;
  std::atomic<uint64_t> run_count = 0;
  std::atomic<uint64_t> failure_count = 0;
  std::atomic<uint64_t> total_loss_count = 0;
  std::atomic<uint64_t> wrong_gauge_count = 0;
  std::atomic<int64_t> checked_count = 0;
};

void run_unclaimed_seeds(const SearchOptions& options, SearchCounters& counters) {
  const bool seeks_bug = !options.expected_failure.empty();
  for (uint64_t index = counters.next_index++;
       index < options.seed_count && !(seeks_bug && counters.failure_count > 0);
       index = counters.next_index++) {
    const uint64_t seed = options.first_seed + index;
    const SeedResult result = run_seed(seed, options);
    ++counters.run_count;
    for (const PromiseReport& promise : result.audit.promises) {
      counters.checked_count += promise.checked_count;
    }
    if (!result.excused_losses.empty()) {
      ++counters.total_loss_count;
      fmt::print("seed {}: {}\n", seed, fmt::join(result.excused_losses, "; "));
      std::fflush(stdout);
    }
    counters.wrong_gauge_count += result.wrong_gauge_violation_count > 0 ? 1 : 0;
    if (!result.failure.empty() && result.failure.find(options.expected_failure) != std::string::npos) {
      ++counters.failure_count;
      fmt::print("seed {}:\n{}", seed, result.failure);
      std::fflush(stdout);
    }
  }
}

// Jobs are processes, because threads contend for SQLite's process-wide mutexes
// (journal/fault-search-jobs.md). A single job runs in this process, for debuggers and LeakSanitizer.
int search_seeds(const SearchOptions& options) {
  const TemporaryDirectory scratch;
  const std::shared_ptr<void> memory =
      map_file(scratch.get_path() / "counters", sizeof(SearchCounters), true);
  SearchCounters& counters = *new (memory.get()) SearchCounters;
  const ProcessJob job{"fault search", [&] {
                         run_unclaimed_seeds(options, counters);
                         return nlohmann::json();
                       }};
  const size_t job_count = std::min(options.job_count, get_core_count());
  if (job_count > 1) {
    run_process_jobs(std::vector(job_count, job), job_count, /*shows_progress=*/false);
  } else {
    job.compute_result();
  }
  fmt::print(
      "{} of {} seeds failed, after {} checks; {} destroyed all copies of an acknowledged record; {} broke "
      "true flows at a gauge that was wrong by over {} mm\n",
      counters.failure_count.load(), counters.run_count.load(), counters.checked_count.load(),
      counters.total_loss_count.load(), counters.wrong_gauge_count.load(), GaugeErrorRow::kToleranceMm);
  return (counters.failure_count > 0) != options.expected_failure.empty() ? 0 : 1;
}

}  // namespace
}  // namespace stormmesh::test

int main(int argc, char** argv) {
  stormmesh::test::SearchOptions options;
  CLI::App app("Searches small cities under random faults for a broken promise");
  app.add_option("--first-seed", options.first_seed);
  app.add_option("--count", options.seed_count, "The number of seeds");
  app.add_option("--family", options.family, "The generator's family of cities, or shared-pipes")
      ->capture_default_str();
  app.add_flag("--storage-trial", options.runs_storage_trial,
               "Control only the sites that pass commissioning's storage trial");
  app.add_flag("--showers", options.has_showers, "In place of the storm, so that the mesh rests and wakes");
  app.add_flag("--gauge-offsets", options.has_gauge_offsets, "Every level gauge is off by up to 5 cm");
  app.add_flag_callback(
      "--orders", [&] { options.mix = stormmesh::test::FaultMix::kOrders; },
      "Several crews' orders under wrong clocks, disk losses, local latches and replaced PLCs");
  app.add_flag_callback(
      "--orders-intact-plcs", [&] { options.mix = stormmesh::test::FaultMix::kOrdersWithIntactPlcs; },
      "The same without local latches and replaced PLCs");
  app.add_flag_callback(
      "--races", [&] { options.mix = stormmesh::test::FaultMix::kRaces; },
      "Many brief faults in place of a few of any kind");
  app.add_flag_callback(
      "--full-gateways", [&] { options.mix = stormmesh::test::FaultMix::kFullGateways; },
      "Disk losses while the gateways' disks are full and their replicas are small");
  app.add_flag_callback(
      "--epochs", [&] { options.mix = stormmesh::test::FaultMix::kEpochs; },
      "Sites without a boot counter that lose their disks, while the historian has faults");
  app.add_flag_callback(
      "--devices", [&] { options.mix = stormmesh::test::FaultMix::kDevices; },
      "Imperfect meters and PLCs, and their faults");
  app.add_flag_callback(
      "--plc-programs", [&] { options.mix = stormmesh::test::FaultMix::kPlcPrograms; },
      "PLCs that restart, lose commands or show invalid levels");
  app.add_flag_callback(
      "--plc-outages", [&] { options.mix = stormmesh::test::FaultMix::kPlcOutages; },
      "Single sites get no valid level for up to an hour, while their controllers run");
  app.add_flag_callback(
      "--rain-gauges", [&] { options.mix = stormmesh::test::FaultMix::kRainGauges; },
      "Faults of any kind, and rain gauges that die, block and miscount");
  app.add_flag_callback(
      "--short-cells",
      [&] {
        options.mix = stormmesh::test::FaultMix::kShortCells;
        options.runs_storage_trial = true;
      },
      "The faults of --rain-gauges, under cells that revoke permits for minutes");
  app.add_flag_callback(
      "--steady-rain",
      [&] {
        options.mix = stormmesh::test::FaultMix::kSteadyRain;
        options.runs_storage_trial = true;
      },
      "No fault, and rain that must revoke every permit");
  app.add_flag_callback(
      "--islands", [&] { options.mix = stormmesh::test::FaultMix::kIslands; },
      "The inlet and relays are gone for hours, and other sites reboot as they return");
  app.add_flag("--historians", options.has_several_historians,
               "Two or three historians. Each fault of the historian hits one, and an outage may be a pause "
               "or a partition");
  app.add_flag_callback(
      "--failovers",
      [&] {
        options.mix = stormmesh::test::FaultMix::kFailovers;
        options.has_several_historians = true;
      },
      "--historians, with orders around long faults of those and of nothing else");
  app.add_flag_callback(
      "--partitions",
      [&] {
        options.mix = stormmesh::test::FaultMix::kPartitions;
        options.has_several_historians = true;
      },
      "--historians, with interrupted and repeated orders in partitions that heal one path at a time");
  app.add_option("--jobs", options.job_count);
  app.add_option("--out", options.output_directory, "Keep each seed's scenario, results and traces here");
  app.add_option("--expect-failure", options.expected_failure,
                 "Succeed only once a seed fails with a report that contains this text");
  CLI11_PARSE(app, argc, argv);
  return stormmesh::test::search_seeds(options);
}

// Runs fault scenarios by seed. Each must keep P1 to P4 and recover: every log drained, and every
// site back on the mesh. docs/promises.md describes its use.

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <cstdio>
#include <exception>
#include <optional>

#include "common/files.h"
#include "fault_search/fault_scenario.h"
#include "fault_search/recovery.h"
#include "simulator/simulator.h"
#include "support/text_file.h"
#include "support/worker_pool.h"

namespace stormmesh::test {
namespace {

struct SearchOptions {
  uint64_t first_seed = 1;
  uint64_t seed_count = 1;
  size_t job_count = 1;
  bool uses_races = false;
  std::filesystem::path output_directory;
  size_t expected_promise = 0;  // 1 to 4 when looking for a planted bug.
};

struct SeedResult {
  AuditReport audit;
  std::string failure;  // Empty if the seed passed.
};

void write_scenario(const CityTexts& texts, const std::filesystem::path& directory) {
  std::filesystem::create_directories(directory);
  const Scenario scenario = parse_scenario(texts.scenario_toml, directory / "scenario.toml");
  std::filesystem::create_directories(scenario.rain_path.parent_path());
  write_text_file(scenario.path, texts.scenario_toml);
  write_text_file(scenario.model_path, texts.model_inp);
  write_text_file(scenario.sites_path, texts.sites_csv);
  write_text_file(scenario.rain_path, texts.rain_csv);
}

SeedResult run_seed(uint64_t seed, const SearchOptions& options) {
  const std::filesystem::path& output_directory = options.output_directory;
  const TemporaryDirectory scratch;
  const bool keeps_output = !output_directory.empty();
  const std::filesystem::path directory =
      (keeps_output ? output_directory : scratch.get_path()) / std::to_string(seed);
  SeedResult result;
  try {
    const CityTexts texts =
        make_fault_scenario(seed, options.uses_races ? FaultMix::kRaces : FaultMix::kBroad);
    if (keeps_output) {
      write_scenario(texts, directory);
    }
    const RunSummary summary = simulate(
        load_fault_scenario(texts),
        {.output_directory = directory / "run", .writes_trace = keeps_output, .replaces_output = true});
    result.audit = summary.audit;
    if (summary.audit.get_violation_count() > 0) {
      result.failure = format_audit_report(summary.audit);
    }
    if (!summary.undrained_sites.empty()) {
      result.failure += fmt::format("logs not drained: {}\n", fmt::join(summary.undrained_sites, " "));
    }
    if (const auto names = list_unrecovered_sites(summary, directory / "run"); !names.empty()) {
      result.failure += fmt::format("not back on the mesh: {}\n", fmt::join(names, " "));
    }
  } catch (const std::exception& error) {
    result.failure = fmt::format("exception: {}\n", error.what());
  }
  return result;
}

int search_seeds(const SearchOptions& options) {
  std::atomic<uint64_t> next_index = 0;
  std::atomic<uint64_t> run_count = 0;
  std::atomic<uint64_t> failure_count = 0;
  std::atomic<int64_t> checked_count = 0;
  const bool seeks_bug = options.expected_promise != 0;
  WorkerPool(options.job_count).run_on_each_thread([&](size_t) {
    for (uint64_t index = next_index++; index < options.seed_count && !(seeks_bug && failure_count > 0);
         index = next_index++) {
      const uint64_t seed = options.first_seed + index;
      const SeedResult result = run_seed(seed, options);
      ++run_count;
      for (const PromiseReport& promise : result.audit.promises) {
        checked_count += promise.checked_count;
      }
      if (seeks_bug ? result.audit.promises.at(options.expected_promise - 1).violation_count > 0
                    : !result.failure.empty()) {
        ++failure_count;
        fmt::print("seed {}:\n{}", seed, result.failure);
      }
    }
  });
  fmt::print("{} of {} seeds failed, after {} checks\n", failure_count.load(), run_count.load(),
             checked_count.load());
  return (failure_count > 0) == seeks_bug ? 0 : 1;
}

}  // namespace
}  // namespace stormmesh::test

int main(int argc, char** argv) {
  stormmesh::test::SearchOptions options;
  CLI::App app("Searches small cities under random faults for a broken promise");
  app.add_option("--first-seed", options.first_seed);
  app.add_option("--count", options.seed_count, "The number of seeds");
  app.add_flag("--races", options.uses_races, "Many brief faults in place of a few of any kind");
  app.add_option("--jobs", options.job_count);
  app.add_option("--out", options.output_directory, "Keep each seed's scenario, results and traces here");
  app.add_option("--expect-broken", options.expected_promise,
                 "Succeed only once this promise is found broken")
      ->check(CLI::Range(1, 4));
  CLI11_PARSE(app, argc, argv);
  return stormmesh::test::search_seeds(options);
}

#include "analysis/comparison/comparison.h"

#include <fmt/format.h>
#include <fnmatch.h>

#include <algorithm>
#include <fstream>
#include <set>

#include "analysis/baselines/foresight_bound.h"
#include "analysis/comparison/comparison_metrics.h"
#include "analysis/comparison/comparison_tables.h"
#include "analysis/harm/baseline_runs.h"
#include "analysis/harm/storm_pairs.h"
#include "model/plant/warnings.h"
#include "operations/page/page.h"
#include "platform/support/input_error.h"
#include "platform/support/output_directory.h"
#include "platform/support/process_jobs.h"
#include "platform/support/text_file.h"
#include "simulation/harness/run_directory.h"
#include "simulation/simulator/simulation.h"
#include "simulation/simulator/simulator.h"

namespace stormmesh {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

constexpr int kComparisonFormatVersion = 1;
constexpr const char* kRunsDirectoryName = "runs";
constexpr const char* kRunNamePattern = "*.@(passive|local|equal-filling|mesh).+([0-9])";
constexpr const char* kTableNames[] = {kComparisonCsvName, kComparisonPageName, kNodesFileName,
                                       kAnnualFileName, kComparisonJsonName};

struct Storm {
  std::string name;
  fs::path scenario_path;
  uint64_t first_seed = 0;
  bool has_faults = false;
  bool has_orders = false;
  std::vector<fs::path> input_paths;
  std::array<uint32_t, 2> checksums{};
};

std::array<uint32_t, 2> compute_checksums(const City& city) {
  return {compute_input_checksum(city.scenario), compute_forcing_checksum(city.model)};
}

// Each job loads the files again, so that the cities of all storms need not fit in memory together.
City reload_city(const Storm& storm, const CityOverrides& overrides) {
  City city = load_city(storm.scenario_path, overrides);
  if (compute_checksums(city) != storm.checksums) {
    throw InputError(
        fmt::format("{}, or a file that it names, changed during the comparison; repeat it with --force",
                    storm.scenario_path.string()));
  }
  return city;
}

// Names are unique, because they name the directories of runs.
std::vector<Storm> check_storms(const ComparisonOptions& options) {
  std::vector<Storm> storms;
  std::set<std::string> names{"total"};
  std::set<std::string> printed_warnings;
  for (const fs::path& path : options.scenario_paths) {
    const City city = load_city(path, options.overrides);
    require_treatment(city);
    make_hydraulics(city, options.plant, PlantUse::kControlled);  // Throws if the plant cannot run the model.
    std::vector<std::string> warnings = list_input_warnings(city, options.plant);
    std::erase_if(warnings,
                  [&](const std::string& warning) { return !printed_warnings.insert(warning).second; });
    print_warnings(warnings);
    std::string name = path.stem();
    for (int number = 2; !names.insert(name).second; ++number) {
      name = fmt::format("{}-{}", path.stem().string(), number);
    }
    storms.push_back({name, path, city.scenario.seed, !city.scenario.faults.empty(),
                      !city.scenario.operator_events.empty(), list_input_paths(city.scenario),
                      compute_checksums(city)});
  }
  return storms;
}

// comparison.json is written first and removed last, so it marks the other tables as a comparison's.
void remove_earlier_comparison(const ComparisonOptions& options, const std::vector<Storm>& storms) {
  const fs::path& directory = options.output_directory;
  const bool holds_comparison =
      json::parse(std::ifstream(directory / kComparisonJsonName), nullptr, false).contains("storms");
  if ((holds_comparison || exists(directory / kRunsDirectoryName)) && !options.replaces_output) {
    throw InputError(
        fmt::format("{} holds another comparison; pass --force to replace it", directory.string()));
  }
  std::vector<fs::path> input_paths;
  for (const Storm& storm : storms) {
    input_paths.insert(input_paths.end(), storm.input_paths.begin(), storm.input_paths.end());
  }
  for (const char* name : kTableNames) {
    refuse_input_as_output(directory / name, input_paths);
    if (exists(directory / name) && !holds_comparison) {
      throw InputError(fmt::format(
          "{}: a comparison writes a file of this name, but none created it; choose another --out",
          (directory / name).string()));
    }
  }
  std::vector<fs::path> run_directories;
  std::error_code ignored;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory / kRunsDirectoryName, ignored)) {
    if (entry.is_directory() &&
        fnmatch(kRunNamePattern, entry.path().filename().c_str(), FNM_EXTMATCH) == 0) {
      lock_output_directory(entry.path());  // So that a busy run is found before anything is removed.
      run_directories.push_back(entry.path());
    }
  }
  for (const char* name : kTableNames) {
    fs::remove(directory / name);
  }
  for (const fs::path& run_directory : run_directories) {
    const FileDescriptor lock = lock_output_directory(run_directory);
    remove_run_files(run_directory, input_paths);
    fs::remove(run_directory, ignored);  // Fails, as intended, if other files are in it.
  }
}

json convert_summary(const RunSummary& summary) {
  json result = json::parse(format_summary_json(summary));
  result["water"]["street_ml"] = sum_street_ml(result);
  json& spills_ml = result["water"]["spill_outfalls_ml"] = json::object();
  for (const OutfallVolume& outfall : summary.outfalls) {
    if (is_spill(outfall.discharge)) {
      spills_ml[outfall.name] = outfall.volume_ml;
    }
  }
  return result;
}

// Returns null, without simulating, if the water would move as under `passive`.
json run_policy(const City& city, const RunOptions& options) {
  const std::shared_ptr<const Commissioning> commissioning = commission_for_policy(city, options.policy);
  if (options.policy != Policy::kPassive && !can_command_actuator(city, commissioning.get())) {
    return nullptr;
  }
  json result = convert_summary(simulate(city, options, commissioning));
  if (has_controllers(options.policy)) {
    result["control"]["stranded_m3"] = compute_stranded_volume_m3(options.output_directory);
  }
  return result;
}

json compute_bounds(const City& city, PlantBackend plant) {
  try {
    const ForesightBounds bounds = compute_foresight_bounds(city);
    return {{"bound_m3", bounds.tight_m3},
            {"loose_bound_m3", bounds.loose_m3},
            {"estimate_m3", bounds.estimate_m3},
            {"deeper_estimate_m3", bounds.deeper_estimate_m3},
            {"room_m3", bounds.free_volume_m3}};
  } catch (const InputError&) {
    // The bound needs the native plant, and EPA SWMM runs models that the native plant refuses.
    if (plant == PlantBackend::kNative) {
      throw;
    }
    return nullptr;
  }
}

// Collects the jobs of a comparison, and puts each result where it belongs.
class JobPlan {
 public:
  JobPlan(const ComparisonOptions& options, const std::vector<Storm>& storms)
      : options_(options), storms_(storms) {
    std::set<Policy> policies(options.policies.begin(), options.policies.end());
    policies.insert(Policy::kPassive);
    if (std::ranges::any_of(storms, &Storm::has_orders) && policies.erase(Policy::kEqualFilling) > 0) {
      print_warnings({"equal-filling is left out, because it cannot obey [[operator]] orders."});
    }
    for (const Storm& storm : storms) {
      results_.push_back({storm.name, storm.scenario_path.string()});
    }
    for (const Policy policy : {Policy::kPassive, Policy::kLocal, Policy::kEqualFilling, Policy::kMesh}) {
      for (size_t index = 0; index < storms.size() && policies.contains(policy); ++index) {
        add_policy(storms[index], policy, results_[index]);
      }
    }
    for (size_t index = 0; index < storms.size(); ++index) {
      add_yardsticks(storms[index], results_[index]);
    }
  }

  std::vector<StormResults> run_jobs() {
    run_added_jobs();
    for (size_t index = 0; index < results_.size(); ++index) {
      for (PolicyRuns& runs : std::span(results_[index].policies).subspan(1)) {
        judge_policy(storms_[index], results_[index].policies.front(), runs);
      }
    }
    run_added_jobs();
    return std::move(results_);
  }

 private:
  void run_added_jobs() {
    // The longest jobs were added last.
    std::ranges::reverse(jobs_);
    std::vector<json> results = run_process_jobs(jobs_, options_.job_count, options_.shows_progress);
    std::ranges::reverse(results);
    for (size_t index = 0; index < results.size(); ++index) {
      result_stores_[index](std::move(results[index]));
    }
    jobs_.clear();
    result_stores_.clear();
  }

  // Adds a job for each seed whose verdict needs longer runs.
  void judge_policy(const Storm& storm, const PolicyRuns& passive, PolicyRuns& runs) {
    if (runs.summaries.front().is_null()) {
      runs = {runs.policy, passive.summaries, passive.directories, {}, /*is_simulated=*/false};
    }
    for (size_t index = 0; index < runs.summaries.size(); ++index) {
      const JudgedRuns judged{runs.summaries[index],
                              passive.summaries[std::min(index, passive.summaries.size() - 1)]};
      if (const HarmVerdict verdict = judge_harm(judged); !verdict.needs_longer_runs) {
        runs.verdict.merge(verdict);
        continue;
      }
      const auto simulate_longer_runs = [judged, plant = options_.plant](const City& city) {
        JudgedRuns completed = judged;
        complete_judged_runs(city, {.plant = plant}, completed);
        return json::array({completed.longer_run, completed.longer_passive});
      };
      add_job(runs.directories[index].filename().string() + ".longer", storm, storm.first_seed + index,
              simulate_longer_runs, [judged, &runs](const json& longer) {
                runs.verdict.merge(judge_harm({judged.run, judged.passive, longer[0], longer[1]}));
              });
    }
  }

  void add_job(std::string name, const Storm& storm, uint64_t seed,
               const std::function<json(const City&)>& compute, std::function<void(json)> store) {
    CityOverrides overrides = options_.overrides;
    overrides.seed = seed;
    jobs_.push_back({std::move(name), [=] { return compute(reload_city(storm, overrides)); }});
    result_stores_.push_back(std::move(store));
  }

  void add_policy(const Storm& storm, Policy policy, StormResults& results) {
    results.policies.push_back({std::string(get_policy_name(policy))});
    const auto store = [&results, column = results.policies.size() - 1](json summary) {
      results.policies[column].summaries.push_back(std::move(summary));
    };
    // Without controllers, the seed decides only where faults strike.
    const uint32_t seed_count =
        has_controllers(policy) || storm.has_faults || storm.has_orders ? options_.seed_count : 1;
    for (uint32_t index = 0; index < seed_count; ++index) {
      const uint64_t seed = storm.first_seed + index;
      const std::string name = fmt::format("{}.{}.{}", storm.name, get_policy_name(policy), seed);
      const RunOptions run_options{.output_directory = options_.output_directory / kRunsDirectoryName / name,
                                   .policy = policy,
                                   .plant = options_.plant};
      results.policies.back().directories.push_back(run_options.output_directory);
      add_job(
          name, storm, seed, [=](const City& city) { return run_policy(city, run_options); }, store);
    }
  }

  void add_yardsticks(const Storm& storm, StormResults& results) {
    add_job(
        storm.name + ".bound", storm, storm.first_seed,
        [this](const City& city) { return compute_bounds(city, options_.plant); },
        [&results](json bounds) { results.bounds = std::move(bounds); });
  }

  const ComparisonOptions& options_;
  const std::vector<Storm>& storms_;
  std::vector<StormResults> results_;
  std::vector<ProcessJob> jobs_;
  std::vector<std::function<void(json)>> result_stores_;
};

}  // namespace

nlohmann::ordered_json compare_policies(const ComparisonOptions& options) {
  const std::vector<Storm> storms = check_storms(options);
  const fs::path& directory = options.output_directory;
  const FileDescriptor lock = lock_output_directory(directory);
  remove_earlier_comparison(options, storms);
  nlohmann::ordered_json comparison{{"format_version", kComparisonFormatVersion},
                                    {"plant", get_plant_name(options.plant)},
                                    {"seed_count", options.seed_count},
                                    {"min_counted_flow_lps", kMinCountedFlowLps}};
  const std::vector<StormResults> results = JobPlan(options, storms).run_jobs();
  comparison.update(tabulate_storms(results));
  const ComparisonTables tables = compare_assets(results, comparison);
  write_text_file(directory / kComparisonJsonName,
                  comparison.dump(2, ' ', false, json::error_handler_t::replace) + "\n");
  write_text_file(directory / kComparisonCsvName, format_comparison_csv(comparison));
  write_text_file(directory / kNodesFileName, tables.nodes_csv);
  write_text_file(directory / kAnnualFileName, tables.annual_csv);
  write_text_file(directory / kComparisonPageName, format_page("comparison", comparison));
  return comparison;
}

}  // namespace stormmesh

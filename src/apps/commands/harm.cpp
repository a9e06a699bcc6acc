#include <fmt/format.h>

#include <memory>
#include <set>

#include "analysis/harm/baseline_runs.h"
#include "analysis/harm/matching_runs.h"
#include "apps/commands/commands.h"
#include "platform/support/input_error.h"
#include "simulation/harness/run_directory.h"

namespace stormmesh {
namespace {

namespace fs = std::filesystem;

struct HarmArguments {
  fs::path run_path;
  fs::path passive_path;
  std::pair<fs::path, fs::path> longer_paths;
  bool prints_json = false;
};

// Reads a summary that must be of `policy` and last `extra_s` longer than `run`.
nlohmann::json read_matching_summary(const fs::path& path, const nlohmann::json& run,
                                     const std::string& policy, double extra_s) {
  nlohmann::json summary = read_run_summary(path);
  require_matching_run(path.string(), summary, run, policy, extra_s);
  return summary;
}

// Empty for a summary that is not in its run's directory.
std::optional<RunDescription> find_run_description(const fs::path& path) {
  const fs::path directory = path.filename() == kSummaryFileName ? path.parent_path() : path;
  return exists(directory / kRunFileName) ? std::optional(read_run_description(directory)) : std::nullopt;
}

// What only the runs' directories can tell.
void require_same_scenario(const fs::path& path, const fs::path& reference_path, bool compares_rain) {
  const auto require_equal = [&](const auto& first, const auto& second, const char* subject) {
    if (first != second) {
      throw InputError(fmt::format("{}: its {} differ from those of {}; expected the same scenario",
                                   path.string(), subject, reference_path.string()));
    }
  };
  const std::optional<RunDescription> run = find_run_description(path);
  const std::optional<RunDescription> reference = find_run_description(reference_path);
  if (!run || !reference) {
    return;
  }
  const auto get_treatment = [](const RunDescription& description) {
    return std::set(description.overrides.treatment.begin(), description.overrides.treatment.end());
  };
  require_equal(get_treatment(*run), get_treatment(*reference), "treatment outfalls");
  if (compares_rain) {
    require_equal(run->forcing_checksum, reference->forcing_checksum, "rain or time series");
  }
}

void run_harm_command(const HarmArguments& arguments) {
  JudgedRuns runs{read_run_summary(arguments.run_path)};
  runs.passive = read_matching_summary(arguments.passive_path, runs.run, "passive", 0);
  require_same_scenario(arguments.passive_path, arguments.run_path, /*compares_rain=*/true);
  if (const auto& [run_path, passive_path] = arguments.longer_paths; !run_path.empty()) {
    runs.longer_run =
        read_matching_summary(run_path, runs.run, runs.run["run"]["policy"], kExtraDrainHours * 3600);
    runs.longer_passive = read_matching_summary(passive_path, runs.longer_run, "passive", 0);
    // The longer runs leave out the rain that falls after the shorter ones end.
    require_same_scenario(run_path, arguments.run_path, /*compares_rain=*/false);
    require_same_scenario(passive_path, run_path, /*compares_rain=*/true);
  }
  const HarmVerdict verdict = judge_harm(runs);
  fmt::print("{}\n", arguments.prints_json ? nlohmann::ordered_json(verdict).dump(2)
                                           : "Harm: " + verdict.format_text());
  if (verdict.get_status() != HarmStatus::kNone) {
    throw CLI::RuntimeError(1);
  }
}

}  // namespace

void add_harm_command(CLI::App& app) {
  const auto arguments = std::make_shared<HarmArguments>();
  CLI::App& command = *app.add_subcommand("harm", "Judge whether a run does harm against passive");
  command.add_option("RUN", arguments->run_path, "A run's directory, or its summary.json")->required();
  command.add_option("PASSIVE", arguments->passive_path, "The same scenario under passive")->required();
  command.add_option(
      "--longer", arguments->longer_paths,
      fmt::format("Both runs again, {} h longer, to judge water left in storage", kExtraDrainHours));
  command.add_flag("--json", arguments->prints_json, "Print every check as JSON");
  command.callback([arguments] { run_harm_command(*arguments); });
}

}  // namespace stormmesh

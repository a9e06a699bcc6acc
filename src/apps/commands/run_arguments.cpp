#include "apps/commands/run_arguments.h"

#include <fmt/format.h>

#include <algorithm>
#include <string>
#include <vector>

namespace stormmesh {
namespace {

// Adds an option that takes the name of one of `choices`, in any letter case.
template <typename Choice>
void add_choice(CLI::App& command, const std::string& option_name, const std::string& description,
                Choice& target, std::vector<Choice> choices, std::string_view (*get_name)(Choice)) {
  std::vector<std::string> names;
  std::ranges::transform(choices, std::back_inserter(names),
                         [&](Choice choice) { return std::string(get_name(choice)); });
  command
      .add_option_function<std::string>(
          option_name,
          [=, &target](const std::string& name) { target = *std::ranges::find(choices, name, get_name); },
          description)
      ->transform(CLI::IsMember(names, CLI::ignore_case))
      ->default_str(std::string(get_name(target)));
}

}  // namespace

void add_override_options(CLI::App& command, CityOverrides& overrides) {
  command.add_option("--seed", overrides.seed, "Replaces the scenario's seed")
      ->check(CLI::NonNegativeNumber.description(""));
  command.add_option("--duration-h", overrides.duration_h, "Replaces the scenario's duration");
  command.add_option("--treatment", overrides.treatment, "An outfall that counts as treatment; repeatable")
      ->type_name("NAME")
      ->allow_extra_args(false);
}

void add_city_options(CLI::App& command, PlantBackend& plant, CityOverrides& overrides) {
  add_choice(command, "--plant", "The hydraulics; swmm loads STORMMESH_SWMM_LIBRARY", plant,
             {PlantBackend::kNative, PlantBackend::kSwmm}, get_plant_name);
  add_override_options(command, overrides);
}

void add_run_arguments(CLI::App& command, RunArguments& arguments) {
  RunOptions& options = arguments.options;
  command.add_option("SCENARIO", arguments.scenario_path, "A TOML scenario, or a bare SWMM .inp file")
      ->required();
  command.add_option("--out", options.output_directory, "The directory for the results")
      ->type_name("DIR")
      ->required();
  add_choice(command, "--policy", "What drives the gates and pumps", options.policy,
             {Policy::kMesh, Policy::kLocal, Policy::kPassive, Policy::kEqualFilling}, get_policy_name);
  add_city_options(command, options.plant, arguments.overrides);
  command.add_flag("--trace", options.writes_trace, "Write DIR/trace/*.csv for an outside checker");
  command.add_flag("--force", options.replaces_output, "Replace the results of an earlier run in DIR");
  options.shows_progress = true;
  command.add_flag("!--quiet", options.shows_progress, "Show no progress bar");
}

void print_run_result(const RunSummary& summary, const RunOptions& options, std::string_view harm_line) {
  fmt::print("{}{}\nResults are in {}\n", format_summary_text(summary), harm_line,
             options.output_directory.string());
  if (summary.audit.get_violation_count() > 0) {
    throw CLI::RuntimeError(1);
  }
}

}  // namespace stormmesh

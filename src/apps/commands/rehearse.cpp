#include <fmt/chrono.h>
#include <fmt/format.h>

#include <cmath>
#include <memory>

#include "apps/commands/commands.h"
#include "simulation/cluster/rehearsal.h"

namespace stormmesh {
namespace {

struct RehearseArguments {
  std::filesystem::path deployment_directory;
  std::filesystem::path scenario_path;
  CityOverrides overrides;
  RunOptions options;
};

void run_rehearsal(const RehearseArguments& arguments) {
  const City city = load_city(arguments.scenario_path, arguments.overrides);
  if (!city.scenario.faults.empty()) {
    fmt::print(stderr, "warning: a rehearsal applies only the scenario's sensor and actuator faults\n");
  }
  const auto [ledger, start_unix_s] =
      cluster::rehearse_storm(arguments.deployment_directory, city, arguments.options);
  fmt::print(
      "River spill {:.0f} m3, flooding {:.0f} m3\nThe storm's period is --from {:%FT%TZ} --to "
      "{:%FT%TZ}\nResults are in {}\n",
      ledger.river_spill_ml / 1e6, ledger.flood_ml / 1e6, fmt::gmtime(start_unix_s),
      fmt::gmtime(start_unix_s + std::lround(city.model.options.duration_s)),
      arguments.options.output_directory.string());
}

}  // namespace

void add_rehearse_command(CLI::App& app) {
  const auto arguments = std::make_shared<RehearseArguments>();
  CLI::App& command =
      *app.add_subcommand("rehearse", "Play a storm to a deployment's controllers, in place of their PLCs");
  command
      .add_option("DEPLOYMENT", arguments->deployment_directory,
                  "The --out directory of `stormmesh commission`")
      ->required();
  command.add_option("SCENARIO", arguments->scenario_path, "The storm, with every site that will need a PLC")
      ->required();
  command.add_option("--out", arguments->options.output_directory, "For the plant's results")->required();
  command.add_option("--duration-h", arguments->overrides.duration_h, "Replaces the scenario's");
  command.callback([arguments] { run_rehearsal(*arguments); });
}

}  // namespace stormmesh

#include <fmt/format.h>

#include <cstdio>
#include <memory>

#include "apps/commands/commands.h"
#include "model/commissioning/storage_classes.h"
#include "model/plant/warnings.h"
#include "operations/deployment/deployment.h"
#include "operations/deployment/mapped_gauges.h"
#include "operations/deployment/operations.h"

namespace stormmesh {
namespace {

struct DeploymentArguments {
  std::filesystem::path directory;
  std::filesystem::path scenario_path;
  std::filesystem::path settings_path;
  CityOverrides overrides;
  double speed = 1;
  std::string site_name;
  ApplyOptions apply;
  RolloutOptions rollout{.report_progress = [](const std::string& line) {
    fmt::print("{}\n", line);
    std::fflush(stdout);
  }};
};

using Change = std::vector<std::string> (*)(const DeploymentArguments&);

CLI::App& add_change_command(CLI::App& app, const char* name, const char* description,
                             const std::shared_ptr<DeploymentArguments>& arguments, Change change) {
  CLI::App& command = *app.add_subcommand(name, description);
  command.add_option("DEPLOYMENT", arguments->directory, "The --out directory of `stormmesh commission`")
      ->required();
  command.add_option("--wait-s", arguments->rollout.wait_s, "Real seconds to wait for a silent program")
      ->check(CLI::Range(0.1, 1e7))
      ->capture_default_str();
  command.callback([arguments, change] {
    if (const std::vector<std::string> problems = change(*arguments); !problems.empty()) {
      throw std::runtime_error(fmt::format("the change is incomplete; the same command continues it\n  {}",
                                           fmt::join(problems, "\n  ")));
    }
    fmt::print("{}\n", arguments->apply.is_dry_run ? "Dry run: nothing was changed." : "Done.");
  });
  return command;
}

void add_scenario_arguments(CLI::App& command, DeploymentArguments& arguments) {
  command.add_option("SCENARIO", arguments.scenario_path, "A TOML scenario or a SWMM .inp file")->required();
  command.add_option("--treatment", arguments.overrides.treatment, "An outfall that counts as treatment")
      ->allow_extra_args(false);
}

void add_commission_command(CLI::App& app, const std::shared_ptr<DeploymentArguments>& arguments) {
  CLI::App& command =
      *app.add_subcommand("commission", "Write the configuration and keys of every site and the historian");
  add_scenario_arguments(command, *arguments);
  command.add_option("--out", arguments->directory, "A new or empty directory")->required();
  command.add_option("--field", arguments->settings_path,
                     "A TOML file with addresses and register maps (default: all on this machine)");
  command
      .add_option("--speed", arguments->speed,
                  "For a rehearsal only: how many times faster than real time the programs run")
      ->check(CLI::Range(1.0, kMaxClockSpeed));
  command.callback([arguments] {
    const City city = load_city(arguments->scenario_path, arguments->overrides);
    const StoragePlan plan =
        commission_deployment(city, arguments->directory, arguments->settings_path, arguments->speed);
    const auto settings =
        load_config<FieldSettings>(Deployment(arguments->directory).get_field_settings_path());
    print_warnings(plan.notes);
    fmt::print("{}\nSites that store water\n  {}\n", describe_mapped_rain_gauges(city, settings),
               fmt::join(summarise_storage(plan), "\n  "));
    fmt::print(
        "Commissioned {0} sites. Start them in any order:\n  stormmesh-historian --config {1}\n  "
        "stormmesh-controller --config {2}\nKeep {3} away from the sites, and back it up.\n",
        city.sites.size(), (arguments->directory / "historian.toml").string(),
        (arguments->directory / "sites/SITE/controller.toml").string(),
        (arguments->directory / "root.key").string());
  });
}

}  // namespace

void add_deployment_commands(CLI::App& app) {
  const auto arguments = std::make_shared<DeploymentArguments>();
  arguments->overrides.skips_rain = true;
  add_commission_command(app, arguments);

  CLI::App& apply = add_change_command(
      app, "apply", "Show what a scenario changes in a deployment, and roll it out", arguments,
      [](const DeploymentArguments& values) {
        return apply_scenario(values.directory, load_city(values.scenario_path, values.overrides),
                              values.apply, values.rollout);
      });
  add_scenario_arguments(apply, *arguments);
  apply.add_flag("--dry-run", arguments->apply.is_dry_run, "Only show the changes");
  apply.add_flag("--offline", arguments->rollout.is_offline,
                 "Every program is stopped: only rewrite the files");
  apply.add_flag("--abandon-history", arguments->apply.abandons_history,
                 "Remove a historian even if it may have history that the others lack");
  apply
      .add_option("--reinstate", arguments->apply.reinstated_sites,
                  "A revoked site that gets a new controller and new keys")
      ->allow_extra_args(false);

  add_change_command(app, "revoke", "Shut a site's controller out of a deployment", arguments,
                     [](const DeploymentArguments& values) {
                       return revoke_site(values.directory, values.site_name, values.rollout);
                     })
      .add_option("SITE", arguments->site_name, "The site's node")
      ->required();
  add_change_command(
      app, "rotate-keys", "Replace the keys of a running deployment", arguments,
      [](const DeploymentArguments& values) { return rotate_keys(values.directory, values.rollout); });
  add_change_command(
      app, "restart", "Restart a deployment's programs one at a time, onto the software that is installed",
      arguments,
      [](const DeploymentArguments& values) { return restart_programs(values.directory, values.rollout); });
}

}  // namespace stormmesh

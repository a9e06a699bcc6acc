#include "analysis/replay/replay.h"

#include <fmt/format.h>

#include <memory>

#include "analysis/replay/replay_answers.h"
#include "apps/commands/commands.h"
#include "apps/commands/period_arguments.h"
#include "platform/support/worker_pool.h"

namespace stormmesh {

void add_replay_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand(
      "replay", "Run a deployment's recorded rain through its model, with and without control");
  const auto options = std::make_shared<ReplayOptions>();
  options->job_count = get_core_count();
  options->shows_progress = true;
  command
      .add_option("DEPLOYMENT", options->deployment_directory,
                  "The --out directory of `stormmesh commission`")
      ->required();
  add_period_options(command, options->period);
  command.add_option("--out", options->output_directory, "The directory for the results")
      ->type_name("DIR")
      ->required();
  command.add_option("--scenario", options->scenario_path, "Replaces the scenario that was last applied")
      ->type_name("FILE");
  command.add_option("--seeds", options->seed_count, "Runs with control, whose results are averaged")
      ->check(CLI::Range(1, 100).description(""))
      ->capture_default_str();
  command.add_option("--jobs", options->job_count, "Runs at a time; results do not depend on it")
      ->check(CLI::Range(1, 512).description(""))
      ->capture_default_str();
  command.add_flag("--force", options->replaces_output, "Replace an earlier replay in DIR");
  command.add_flag("!--quiet", options->shows_progress, "Do not list the runs as they end");
  command.callback([options] {
    fmt::print("{}Results are in {}\n", format_replay_text(replay_period(*options)),
               options->output_directory.string());
  });
}

}  // namespace stormmesh

#include "analysis/report/report.h"

#include <fmt/format.h>

#include <memory>

#include "analysis/report/deployment_report.h"
#include "apps/commands/commands.h"
#include "apps/commands/period_arguments.h"
#include "operations/deployment/deployment.h"
#include "platform/support/input_error.h"
#include "simulation/harness/run_directory.h"

namespace stormmesh {
namespace {

struct ReportArguments : ReportOptions {
  PeriodOptions period;
  std::filesystem::path output_directory;
};

void report_deployment(const ReportArguments& arguments) {
  const std::vector<std::filesystem::path> paths = write_deployment_report(
      arguments.run_directory, arguments.period,
      arguments.output_directory.empty() ? arguments.run_directory : arguments.output_directory);
  fmt::print("Wrote {} and {}\nWrote {} and {}\n", paths.at(0).string(), paths.at(1).string(),
             paths.at(2).string(), paths.at(3).string());
}

void report_run(const ReportArguments& arguments) {
  refuse_period_of_run(arguments.period);
  if (!arguments.output_directory.empty()) {
    throw InputError("--out applies to a deployment, and DIR is not one");
  }
  for (const std::string& notice : write_report(arguments)) {
    fmt::print(stderr, "warning: {}\n", notice);
  }
  fmt::print("Wrote {} and {}\n", (arguments.run_directory / kReportFileName).string(),
             (arguments.run_directory / kSpillsFileName).string());
}

}  // namespace

void add_report_command(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("report", "Write report.html and spills.csv for a finished run or a deployment");
  const auto options = std::make_shared<ReportArguments>();
  options->shows_progress = true;
  command.add_option("DIR", options->run_directory, "The --out directory of the run or the deployment")
      ->required();
  command.add_option("--scenario", options->scenario_path, "The run's scenario, if it has moved");
  command
      .add_option("--events-from-h", options->events_from_h,
                  "Start of the 48 hours whose commands the page lists; default: around the most spill")
      ->check(CLI::Range(0.0, 1e6));
  command.add_flag("!--no-baselines", options->runs_baselines,
                   "Do not simulate local and passive for comparison");
  command.add_flag("!--quiet", options->shows_progress, "Do not list the baselines as they end");
  add_period_options(command, options->period);
  command.add_option("--out", options->output_directory, "Directory for a deployment's files; default: DIR");
  command.callback([options] {
    Deployment::is_deployment(options->run_directory) ? report_deployment(*options) : report_run(*options);
  });
}

}  // namespace stormmesh

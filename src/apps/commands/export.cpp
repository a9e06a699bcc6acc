#include "analysis/export/export.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <memory>

#include "analysis/export/period_archive.h"
#include "analysis/report/run_city.h"
#include "apps/commands/commands.h"
#include "apps/commands/period_arguments.h"
#include "operations/deployment/store_check.h"
#include "platform/support/input_error.h"
#include "services/historian/historian_reader.h"

namespace stormmesh {
namespace {

struct ExportArguments {
  std::filesystem::path run_directory;
  std::filesystem::path scenario_path;
  std::string format = "csv";
  std::string crs;
  PeriodOptions period;
};

std::vector<std::filesystem::path> export_run(const ExportArguments& arguments) {
  const std::filesystem::path& directory = arguments.run_directory;
  refuse_period_of_run(arguments.period);
  RunDescription run = read_run_description(directory);
  const RunDirectory lock(directory);
  if (!exists(directory / kSummaryFileName)) {
    throw InputError(
        fmt::format("{}: the run has not finished, or its plant was on another machine", directory.string()));
  }
  if (!arguments.scenario_path.empty()) {
    run.scenario_path = arguments.scenario_path;
  }
  const City city = load_run_city(run);
  if (!exists(directory / kSwmmOutputFileName)) {
    fmt::print(stderr, "warning: the run kept no flows; run it with --series-step-s N to export them\n");
  }
  return arguments.format == "csv" ? export_csv(directory, city)
                                   : export_geojson(directory, city, arguments.crs);
}

std::vector<std::filesystem::path> export_deployment(const ExportArguments& arguments) {
  Deployment deployment(arguments.run_directory);
  if (!arguments.scenario_path.empty()) {
    deployment.get_record().scenario = arguments.scenario_path;
  }
  const TimeRange period = parse_period(arguments.period, deployment.get_record().calendar);
  if (deployment.list_historian_indices().size() > 1 &&
      HistorianReader(load_checked_store_location(deployment)).read_completeness().is_catching_up) {
    fmt::print(stderr, "warning: the historian is catching up, so it may lack levels that its peers have\n");
  }
  // Another export would replace the files before they are copied.
  create_directory(deployment.get_directory() / kExportDirectoryName);
  const FileDescriptor lock =
      open_file(deployment.get_directory() / kExportDirectoryName, O_RDONLY | O_DIRECTORY);
  check_system_call(flock(lock.get(), LOCK_EX), "flock");
  archive_earlier_export(deployment);
  std::vector<std::filesystem::path> paths =
      arguments.format == "csv" ? export_deployment_csv(deployment, period)
                                : export_deployment_geojson(deployment, arguments.crs, period);
  std::ranges::copy(archive_export(deployment, period, paths), std::back_inserter(paths));
  return paths;
}

}  // namespace

void add_export_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand(
      "export", "Write the series of a run or a deployment as CSV, or its network as GeoJSON");
  const auto arguments = std::make_shared<ExportArguments>();
  command.add_option("DIR", arguments->run_directory, "The --out directory of the run or the deployment")
      ->required();
  command.add_option("--format", arguments->format, "What to write into DIR/export")
      ->transform(CLI::IsMember({"csv", "geojson"}, CLI::ignore_case))
      ->capture_default_str();
  command.add_option("--crs", arguments->crs,
                     "The model's coordinate system, such as EPSG:25832, for GeoJSON");
  command.add_option("--scenario", arguments->scenario_path, "The run's scenario, if it has moved");
  add_period_options(command, arguments->period);
  command.callback([arguments] {
    for (const std::filesystem::path& path : Deployment::is_deployment(arguments->run_directory)
                                                 ? export_deployment(*arguments)
                                                 : export_run(*arguments)) {
      fmt::print("Wrote {}\n", path.string());
    }
  });
}

}  // namespace stormmesh

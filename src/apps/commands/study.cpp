#include "analysis/study/study.h"

#include <fmt/format.h>

#include <memory>

#include "analysis/study/study_answers.h"
#include "apps/commands/commands.h"
#include "apps/commands/run_arguments.h"
#include "model/city/input_limits.h"
#include "platform/support/worker_pool.h"

namespace stormmesh {

void add_study_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("study", "Run years of rain with and without control, in parallel");
  const auto options = std::make_shared<StudyOptions>();
  options->job_count = get_core_count();
  options->shows_progress = true;
  command.add_option("SCENARIO", options->scenario_path, "A TOML scenario, or a bare SWMM .inp file")
      ->required();
  command.add_option("--out", options->output_directory, "The directory for the results")
      ->type_name("DIR")
      ->required();
  add_override_options(command, options->overrides);
  command.add_option("--jobs", options->job_count, "Segments at a time; results do not depend on it")
      ->check(CLI::Range(1, 512).description(""))
      ->capture_default_str();
  command.add_option("--scheduler", options->scheduler_address, "Run the segments on this Dask cluster")
      ->type_name("ADDRESS")
      ->excludes("--jobs");
  command.add_option("--segment-h", options->segment_h, "The typical length of a segment")
      ->check(CLI::Range(1.0, 10 * kMaxDurationHours).description(""));
  command
      .add_option("--cut-tolerance-percent", options->cut_tolerance_percent,
                  "The largest mismatch at a cut; at 0 the segments run in sequence")
      ->check(CLI::Range(0.0, 100.0).description(""));
  command.add_flag("--force", options->replaces_output,
                   "Replace an earlier study in DIR, and do not resume it");
  command.add_flag("!--quiet", options->shows_progress, "Show no progress bar");
  command.callback([options] {
    const PageJson study = run_study(*options);
    fmt::print("{}\nResults are in {}\n", format_study_text(study), options->output_directory.string());
    if (has_broken_promise(study)) {
      throw CLI::RuntimeError(1);
    }
  });
}

}  // namespace stormmesh

#include <fmt/format.h>

#include <memory>

#include "analysis/harm/baseline_runs.h"
#include "apps/commands/commands.h"
#include "apps/commands/run_arguments.h"
#include "model/plant/warnings.h"
#include "platform/support/worker_pool.h"
#include "simulation/simulator/simulator.h"

namespace stormmesh {
namespace {

// Judges the finished run in options.output_directory. Simulating `passive` is off by default because it
// doubles the time of a real model; see journal/harm-verdict.md.
std::string format_harm_line(const City& city, const RunOptions& options, bool simulates_passive) {
  if (options.policy == Policy::kPassive) {
    return "";
  }
  JudgedRuns runs{read_run_summary(options.output_directory)};
  if (simulates_passive) {
    complete_judged_runs(city, options, runs);
  }
  const HarmVerdict verdict = judge_harm(runs);
  return fmt::format("Harm: {}{}\n", verdict.format_text(),
                     !simulates_passive && verdict.get_status() == HarmStatus::kUndecided
                         ? ". Pass --judge-harm to decide"
                         : "");
}

}  // namespace

void add_run_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("run", "Run a storm on virtual time");
  const auto arguments = std::make_shared<RunArguments>();
  add_run_arguments(command, *arguments);
  arguments->options.is_resumable = true;
  arguments->options.thread_count = get_default_thread_count();
  command
      .add_option("--threads", arguments->options.thread_count, "Threads to use; results do not depend on it")
      ->check(CLI::Range(1, 4096).description(""))
      ->capture_default_str();
  command
      .add_option("--series-step-s", arguments->options.series_step_s,
                  "Write DIR/results.out, in EPA SWMM's format, at this step")
      ->check(CLI::PositiveNumber.description(""));
  const auto judges_harm = std::make_shared<bool>();
  command.add_flag("--judge-harm", *judges_harm,
                   "Also simulate passive, to decide whether the policy does harm");
  command.callback([arguments, judges_harm] {
    const RunOptions& options = arguments->options;
    const City city = load_city(arguments->scenario_path, arguments->overrides);
    print_warnings(list_input_warnings(city, options.plant));
    const RunSummary summary = simulate(city, options);
    print_run_result(summary, options, format_harm_line(city, options, *judges_harm));
  });
}

}  // namespace stormmesh

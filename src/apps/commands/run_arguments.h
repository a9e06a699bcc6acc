// The arguments and the ending that `run` and `cluster` share.
#pragma once

#include <CLI/CLI.hpp>
#include <filesystem>

#include "model/city/city.h"
#include "simulation/harness/run_options.h"
#include "simulation/harness/summary.h"

namespace stormmesh {

struct RunArguments {
  std::filesystem::path scenario_path;
  CityOverrides overrides;
  RunOptions options;
};

// Adds --seed, --duration-h and --treatment.
void add_override_options(CLI::App& command, CityOverrides& overrides);

// Adds those and --plant.
void add_city_options(CLI::App& command, PlantBackend& plant, CityOverrides& overrides);

// Adds SCENARIO, --out, --policy, --plant, --seed, --duration-h, --treatment, --trace, --force and --quiet.
void add_run_arguments(CLI::App& command, RunArguments& arguments);

// Prints the closing summary. Throws CLI::RuntimeError(1) if a promise was broken.
void print_run_result(const RunSummary& summary, const RunOptions& options, std::string_view harm_line = {});

}  // namespace stormmesh

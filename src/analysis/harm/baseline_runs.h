// Obtains the runs that a verdict on harm needs.
#pragma once

#include <filesystem>

#include "analysis/harm/verdict.h"
#include "model/city/city.h"
#include "model/commissioning/commissioning.h"
#include "simulation/harness/run_options.h"

namespace stormmesh {

// `path` is a run's directory or its summary.json. Throws InputError if it holds no summary.
nlohmann::json read_run_summary(const std::filesystem::path& path);

// If not, the water moves as under `passive`. `commissioning` is null under a policy without controllers.
bool can_command_actuator(const City& city, const Commissioning* commissioning);

// `city` for `extra_s` longer, in which no rain falls and each inflow series has only its least flow.
City extend_without_rain(City city, double extra_s);

// Simulates, in temporary directories, those of `runs` that are null and that the verdict depends on. Uses
// the plant and the thread count of `options`.
void complete_judged_runs(const City& city, const RunOptions& options, JudgedRuns& runs);

}  // namespace stormmesh

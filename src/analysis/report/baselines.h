// The same storm under `passive` and `local`, against which a report measures its run.
#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>

#include "model/city/city.h"
#include "simulation/harness/run_directory.h"

namespace stormmesh {

// `PolicyOutcome[]` in web/src/data.ts, without the run's own policy. Simulates the policies unless
// `run_directory` has their outcomes from an earlier call. The caller must have no other threads. Throws
// InputError if the run's plant is not available, or the run is of an earlier release.
// With `includes_unrestricted`, the last is that of `mesh` with `design_storm_mm_per_h` = 0.
nlohmann::json obtain_baselines(const std::filesystem::path& run_directory, const RunDescription& run,
                                const City& city, bool includes_unrestricted, bool shows_progress);

}  // namespace stormmesh

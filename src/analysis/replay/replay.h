// `stormmesh replay`: a deployment's recorded rain through its model, with and without control. See
// docs/replay.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>

#include "operations/deployment/period_options.h"
#include "operations/page/page.h"

namespace stormmesh {

struct ReplayOptions {
  std::filesystem::path deployment_directory;
  std::filesystem::path output_directory;
  std::filesystem::path scenario_path;  // Empty for the one that was last applied.
  PeriodOptions period;
  uint32_t seed_count = 3;
  size_t job_count = 1;
  bool replaces_output = false;
  bool shows_progress = false;
};

// Writes the replay's files and returns the content of replay.json. It only reads the deployment, and
// contacts no controller. The caller must have no other threads. Throws InputError before it changes a file.
PageJson replay_period(const ReplayOptions& options);

}  // namespace stormmesh

// The processes that a launcher starts. Each takes the run's directory on this machine, may be killed at any
// instruction, and continues from its files when it is started again.
#pragma once

#include <filesystem>

#include "protocol/units.h"

namespace stormmesh::cluster {

// Runs until it is killed.
void run_controller(const std::filesystem::path& run_directory, SiteIndex site);

// These two return once the launcher has declared the run finished.
void run_plant(const std::filesystem::path& run_directory);
void run_historian(const std::filesystem::path& run_directory);

}  // namespace stormmesh::cluster

// `stormmesh report` for a deployment. There is no plant, so everything comes from the historian.
#pragma once

#include <filesystem>
#include <vector>

#include "operations/deployment/period_options.h"

namespace stormmesh {

// Writes report.html, spills.csv and the files of spill_return.h, and returns their paths.
std::vector<std::filesystem::path> write_deployment_report(const std::filesystem::path& directory,
                                                           const PeriodOptions& period_options,
                                                           const std::filesystem::path& output_directory);

}  // namespace stormmesh

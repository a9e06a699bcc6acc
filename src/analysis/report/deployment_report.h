// `stormmesh report` for a deployment. There is no plant, so everything comes from the historian.
#pragma once

#include <filesystem>

namespace stormmesh {

// Writes report.html and spills.csv into `directory`, for the time from the first record until now.
void write_deployment_report(const std::filesystem::path& directory);

}  // namespace stormmesh

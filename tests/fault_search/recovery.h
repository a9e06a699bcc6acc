// Whether every site returned to the mesh after the faults healed.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "harness/summary.h"

namespace stormmesh::test {

// A healthy radio loses 15 to 30% of frames, so a recovered site still falls back now and then. A site
// has not recovered if it spent over a tenth of the last 15 minutes in fallback, or if it is off the
// mesh at the end for any cause but a fallback that began in the last minute.
std::vector<std::string> list_unrecovered_sites(const RunSummary& summary,
                                                const std::filesystem::path& run_directory);

}  // namespace stormmesh::test

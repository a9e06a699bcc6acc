// Plays a storm to the installed programs of a deployment, with the plant in place of every PLC.
#pragma once

#include <filesystem>

#include "model/city/city.h"
#include "simulation/harness/run_options.h"
#include "simulation/harness/summary.h"

namespace stormmesh::cluster {

// Serves the register map of each site of `city` on the TCP port that the deployment's settings give its PLC.
// Returns the plant's part of a summary. Throws InputError for a site on a serial line, or two on one port
// and unit.
RunSummary rehearse_storm(const std::filesystem::path& deployment_directory, const City& scenario_city,
                          const RunOptions& options);

}  // namespace stormmesh::cluster

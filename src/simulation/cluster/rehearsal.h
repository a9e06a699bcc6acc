// Plays a storm to the installed programs of a deployment, with the plant in place of every PLC.
#pragma once

#include <filesystem>

#include "model/city/city.h"
#include "simulation/harness/run_options.h"
#include "simulation/harness/summary.h"

namespace stormmesh::cluster {

struct Rehearsal {
  WaterLedger ledger;
  int64_t start_unix_s = 0;  // On the deployment's calendar.
};

// Serves the register map of each site of `city` on the TCP port that the deployment's settings give its PLC.
// Throws InputError for a site on a serial line, or two on one port
// and unit.
Rehearsal rehearse_storm(const std::filesystem::path& deployment_directory, const City& scenario_city,
                         const RunOptions& options);

}  // namespace stormmesh::cluster

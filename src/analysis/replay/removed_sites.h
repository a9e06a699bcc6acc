// The sites and actuators that worked in a recorded period, and that a later scenario lacks.
#pragma once

#include <string>
#include <vector>

#include "analysis/replay/recorded_period.h"
#include "model/city/city.h"

namespace stormmesh {

// Adds them to `city`, which must have City::files. Returns the names of those that its model lacks too.
std::vector<std::string> restore_removed_sites(const Deployment& deployment, const RecordedPeriod& period,
                                               City& city);

}  // namespace stormmesh

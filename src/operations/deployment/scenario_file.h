// scenario.bin: the contents of the scenario's files as last applied, from which `replay` builds its model.
#pragma once

#include "model/city/city.h"
#include "operations/deployment/deployment.h"

namespace stormmesh {

// `city` must have City::files.
void save_scenario_files(const Deployment& deployment, const City& city);

// Without rain. A directory of an earlier release has no such file until the next `apply`, so its scenario is
// read as it is now. Throws InputError.
City load_applied_city(const Deployment& deployment);

}  // namespace stormmesh

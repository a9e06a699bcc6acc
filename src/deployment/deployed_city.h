#pragma once

#include "city/city.h"
#include "deployment/deployment.h"

namespace stormmesh {

// The model of the deployment's scenario, with the sites that are installed, retired ones included, under
// their indices in the historian. It serves maps and names, and no simulation.
City load_deployed_city(const Deployment& deployment);

}  // namespace stormmesh

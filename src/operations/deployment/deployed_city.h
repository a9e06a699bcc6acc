#pragma once

#include "model/city/city.h"
#include "operations/deployment/deployment.h"

namespace stormmesh {

// The network that was last applied, with the sites that are installed, retired ones included, under
// their indices in the historian. It serves maps and names, and no simulation.
City load_deployed_city(const Deployment& deployment);

}  // namespace stormmesh

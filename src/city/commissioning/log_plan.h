// Commissions the log and the upload: hop counts to the gateways, and the sizes of each site's disk.
#pragma once

#include "city/city.h"
#include "city/commissioning/commissioning.h"

namespace stormmesh {

// Needs the sites' neighbours and actuators. A site with no radio path to a gateway gets kNoRoute.
void plan_logs(const City& city, Commissioning& commissioning);

}  // namespace stormmesh

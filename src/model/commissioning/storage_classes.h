// Says which sites store water always, under a rain permit or never, and why.
#pragma once

#include <string>
#include <vector>

#include "model/city/city.h"
#include "model/commissioning/commissioning.h"

namespace stormmesh {

// A line for each class of the sites with actuators, and one for what more gauges would gain.
std::vector<std::string> summarise_storage(const City& city, const Commissioning& commissioning);

// A sentence for each site that rain can stop: why, from which intensity, and at which gauges.
std::vector<std::string> describe_permits(const City& city, const Commissioning& commissioning);

}  // namespace stormmesh

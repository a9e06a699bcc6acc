// Commissions the log and the upload: the sizes of each site's disk.
#pragma once

#include "model/city/city.h"
#include "model/commissioning/commissioning.h"

namespace stormmesh {

// `river_count` of the totalisers meter a river overflow.
uint32_t compute_record_capacity(const City& city, size_t actuator_count, size_t totaliser_count,
                                 size_t river_count, bool has_rain_gauge);

// Needs the sites' actuators, neighbours and hop counts.
void plan_logs(const City& city, Commissioning& commissioning);

}  // namespace stormmesh

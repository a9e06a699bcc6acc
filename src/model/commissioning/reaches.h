// The storage behind each owner.
#pragma once

#include "model/commissioning/commissioning.h"
#include "model/commissioning/drainage.h"

namespace stormmesh {

// The level down to which `node` drains by gravity. In a siphon that lies above its invert.
double find_drain_level_m(const Model& model, const DrainageTree& tree, uint32_t node);

// Fills in each owner's volume table, chamber area and travel time. Needs `is_owner`.
void measure_reaches(const City& city, const DrainageTree& tree, Commissioning& commissioning);

}  // namespace stormmesh

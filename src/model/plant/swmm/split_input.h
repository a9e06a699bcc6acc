#pragma once

#include <cstddef>

#include "model/city/city.h"
#include "model/plant/swmm/input_editor.h"

namespace stormmesh::swmm {

// Splits the conduits that list_conduit_splits() names. Returns the number of junctions that it appends,
// which is also that of the conduits.
size_t split_steep_conduits(const City& city, InputEditor& editor);

}  // namespace stormmesh::swmm

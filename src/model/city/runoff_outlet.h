#pragma once

#include <cstddef>
#include <cstdint>

#include "model/city/model.h"

namespace stormmesh {

// The node that the runoff of `origin` reaches, perhaps over other subcatchments, or else kNoIndex.
inline uint32_t find_outlet_node(const Model& model, const Subcatchment& origin) {
  const Subcatchment* catchment = &origin;
  // Bounded, because subcatchments may drain to each other in a cycle.
  for (size_t step = 0; step < model.subcatchments.size() && catchment->outlet_subcatchment != kNoIndex;
       ++step) {
    catchment = &model.subcatchments[catchment->outlet_subcatchment];
  }
  return catchment->outlet_node;
}

}  // namespace stormmesh

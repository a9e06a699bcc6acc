// Both plants take a conduit's volume from the depths at its two ends. For a steep conduit that dips into the
// pool behind an actuator, that is several times too much, so they run it as a chain of shorter ones.
// Nothing outside a plant sees the pieces. docs/plant.md states the rule.
#pragma once

#include <cstdint>
#include <vector>

#include "model/city/city.h"

namespace stormmesh {

struct ConduitSplit {
  uint32_t link = 0;
  // The sealed junctions between its pieces, which have equal lengths, from Link::from_node on.
  std::vector<Node> joints;
};

// Ascending by link, and the same under every policy.
std::vector<ConduitSplit> list_conduit_splits(const City& city);

// The first piece keeps the conduit's index and name. The others, and the joints, follow the model's assets.
City split_conduits(City city, const std::vector<ConduitSplit>& splits);

}  // namespace stormmesh

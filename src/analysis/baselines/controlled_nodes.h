#pragma once

#include <vector>

#include "analysis/baselines/passive_episodes.h"
#include "analysis/baselines/storage_graph.h"

namespace stormmesh {

// Whether the link `index` discharged from `node` by gravity and without tailwater throughout `episode`.
bool is_free_gravity_outlet(const SewerGeometry& sewer, const PassiveEpisode& episode, uint32_t index,
                            uint32_t node);

// By node: whether an actuator can lower its spill. Those are the nodes below an actuator, those that the
// backwater of a site whose outflow can rise reached in `episode`, and all to which water flowed from there.
// Without `includes_throttled_nodes`, actuators that can only pass less than under `passive` do not count.
std::vector<bool> find_controlled_nodes(const SewerGeometry& sewer, const PassiveEpisode& episode,
                                        bool includes_throttled_nodes = true);

}  // namespace stormmesh

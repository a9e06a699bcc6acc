#pragma once

#include "analysis/baselines/passive_episodes.h"
#include "analysis/baselines/storage_graph.h"

namespace stormmesh {

// Estimates the least spill in `episode` of a control that knows the rain and holds each level exactly at its
// limit, with every site's max_depth_m raised by `extra_depth_m`. Unlike a bound, it counts only level pools
// as storage, delays each inflow by its travel time, and takes capacities from the passive run.
double estimate_minimum_spill_m3(const SewerGeometry& sewer, const PassiveEpisode& episode,
                                 double extra_depth_m);

// What that estimate saves at the nodes that no actuator can affect, and so no control can.
double compute_false_gain_m3(const SewerGeometry& sewer, const PassiveEpisode& episode);

// The most spill that the actuators' flows and storage let control save, however short the storm.
double compute_max_gain_m3(const SewerGeometry& sewer, const PassiveEpisode& episode);

}  // namespace stormmesh

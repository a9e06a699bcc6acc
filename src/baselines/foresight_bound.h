// Lower bounds on the spill of any control, even one that knows all the rain in advance: a maximum
// flow through the storage graph, copied for each step of time, with instant travel.
#pragma once

#include "city/city.h"

namespace stormmesh {

struct ForesightBounds {
  double loose_m3 = 0;
  double tight_m3 = 0;        // Never below `loose_m3`.
  double free_volume_m3 = 0;  // The most that the network can store, as a mean over the longest window.
};

// Uses the native plant for the runoff and for one passive run, so it throws InputError for a model
// that only EPA SWMM can run.
ForesightBounds compute_foresight_bounds(const City& city);

}  // namespace stormmesh

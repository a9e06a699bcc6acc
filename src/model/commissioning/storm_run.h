// Runs the native plant through a synthetic storm, with sites that hold all the water that they may.
#pragma once

#include <cmath>
#include <span>

#include "core/protocol/site_config.h"
#include "model/city/city.h"
#include "model/plant/hydraulics.h"
#include "platform/support/worker_pool.h"

namespace stormmesh {

// The reference rain fills the storage. Until the onset of the storm, the model's own operation drains it.
inline constexpr double kFillingEndS = 90 * 60;
inline constexpr double kOnsetS = kFillingEndS + 3 * 3600;
// The time in which an inflow that no subcatchment produces follows a change of the rain.
inline constexpr double kRampS = 10 * 60;
// Storms that differ only from their onset are identical up to this time, so they can share one run.
inline constexpr double kCheckpointS = kOnsetS - kRampS;

struct StoringSite {
  const SiteConfig* config = nullptr;
  // The site releases only what would raise its level above this. At 0 the model operates its actuators.
  float depth_m = 0;
  RainLevel revoking_level = kUnknownRain;
};

// The times from which sites store nothing.
struct ReleaseTimes {
  double detection_s = INFINITY;   // Those with a flood flow open fully.
  double cloudburst_s = INFINITY;  // Those that rain revokes hand over once a gauge shows it.
  double failure_s = INFINITY;     // All hand over.
};

// `steps_mm_per_h` has the start of each step of uniform rain, in seconds, and its intensity. The model's
// subcatchments produce the runoff, since pervious areas add much of it in a cloudburst.
City make_storm_city(const City& city, std::span<const CurvePoint> steps_mm_per_h);

// Adds each link's flow to `link_volumes_m3`, unless that is empty.
void advance_hydraulics(const City& city, std::span<const StoringSite> storing_sites, double start_s,
                        double end_s, ReleaseTimes release, Hydraulics& hydraulics, WorkerPool& pool,
                        std::span<double> link_volumes_m3 = {});

}  // namespace stormmesh

// The volume that a site without a permit may keep: the least that it has held since it lost that permit.
#pragma once

#include <cmath>

#include "core/controller/control/reach_estimator.h"

namespace stormmesh {

class RefillMonitor {
 public:
  // For each decision at which the site may store.
  void reset() { least_volume_m3_ = INFINITY; }

  // The rate at which the reach must empty to return to that volume; never negative.
  float compute_min_drawdown_m3s(const ReachConstants& reach, const ReachState& state) const;

  // After each other decision. Returns whether the actuators have held back more than the reach needs to
  // buffer pulses. The allocation may be too small for the inflow, or its estimate wrong.
  bool check_volume(const ReachConstants& reach, const ReachState& state, bool is_holding);

 private:
  float least_volume_m3_ = INFINITY;
};

}  // namespace stormmesh

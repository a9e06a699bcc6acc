// A reach's inflow in about the last minute, by continuity alone, which is how P4 defines it. The estimate
// errs low, and uses no report of the branches.
#pragma once

#include <cmath>

#include "core/controller/control/release_plan.h"

namespace stormmesh {

class InflowMeter {
 public:
  // P4 judges the mean flow of this time.
  static constexpr float kMeteringTimeS = 60;

  // Once for each decision. `flow_m3s` is the release.
  void update(const DriveInput& input, float flow_m3s);

  // Of the connected pool.
  float get_volume_m3() const { return volume_m3_; }
  // The volume of one standard deviation of sensor noise.
  float get_noise_m3() const { return noise_m3_; }
  float get_inflow_m3s() const { return inflow_m3s_ - get_error_m3s(); }
  // The level has just risen faster than the inflow explains, as when a gauge that read low is repaired.
  bool has_level_step() const { return step_decision_count_ > 0; }
  // The part of the release that does not drain the pool. It is `inflow_m3s` where noise hides the
  // difference.
  float compute_passed_flow_m3s(float flow_m3s, float inflow_m3s) const;

 private:
  void detect_level_step(const DriveInput& input, float flow_m3s);
  float get_error_m3s() const;
  float get_fill_rate_m3s() const;

  TableCursor pool_;
  float volume_m3_ = -1;
  float noise_m3_ = 0;
  float mean_volume_m3_ = 0;
  float mean_flow_m3s_ = 0;
  float inflow_m3s_ = 0;
  float reading_m_ = INFINITY;   // At the last decision,
  float rise_m_ = 0;             // and its rise since the one before.
  int step_decision_count_ = 0;  // Until the estimate of the depth has followed a step.
};

}  // namespace stormmesh

// Tells from the runoff into a site's subtree that a storm is about to overload the pipes. Empty pipes damp
// such a peak and full ones do not, so the site must then stop holding water back. docs/control.md explains
// it.
#pragma once

#include "core/controller/control/reach_estimator.h"
#include "core/controller/exchange.h"

namespace stormmesh {

struct Cloudburst {
  float reserve_fraction = 0;  // The part of the reach that must be free when the peak arrives.
  bool is_exempt = false;      // The runoff is that from which P4 exempts any release.
};

class CloudburstDetector {
 public:
  // Once for each decision.
  Cloudburst detect_cloudburst(const ReachConstants& reach, const ReachState& state, const MeshView& view,
                               float elapsed_s);

 private:
  float estimate_load_error(const ReachConstants& reach, const ReachState& state, const BranchFlows& upstream,
                            float elapsed_s);

  // The runoff as a part of ReachConfig::flood_flow_m3s.
  float load_ = 0;
  float lagged_load_ = 0;
  float peak_load_ = 0;
  float error_m3s_ = 0;  // The recent peak of the error that stored water puts into the local inflow.
  float mean_outflow_error_m3s_ = 0;
  float lagged_outflow_error_m3s_ = 0;
  float reserve_ = 0;  // Above 1 while a whole reserve still stands.
  float reported_runoff_m3s_ = 0;
  uint8_t runoff_revision_ = 0;
  bool had_reports_ = false;
};

}  // namespace stormmesh

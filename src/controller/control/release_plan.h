// The law itself: how much a site may, should and must release. docs/control.md explains it.
#pragma once

#include "controller/control/reach_estimator.h"
#include "controller/exchange.h"

namespace stormmesh {

struct ReleasePlan {
  float demand_m3s = 0;      // What the site would release if its allocation were no limit.
  float allocation_m3s = 0;  // Only the flood level justifies more.
  float allowed_m3s = 0;     // What pressure permits within the allocation.
  float needed_m3s = 0;      // What drains the reach, within `allowed_m3s`.
  float steady_m3s = 0;      // The least release that stops a level pool short of the safety limit.
  float safety_m3s = 0;      // The same, and enough to stop a surge in the chamber too.
  float inflow_m3s = 0;
  // How far the level is about to rise past the safety limit; negative if short of it.
  float overshoot_m = 0;
  float priority = 0;  // These two are filling degrees, and 0 without downstream state.
  float target = 0;
  bool can_borrow = false;  // The site has downstream state, so a higher demand can raise its allocation.

  // Leaves the plan for the remaining actuators once others release `flow_m3s`.
  void subtract_flow(float flow_m3s);
};

ReleasePlan plan_release(const ReachConstants& reach, const ReachState& state, const MeshView& view);

// All that a driver needs for one decision.
struct DriveInput {
  const ReachConstants& reach;
  const Sample& sample;
  const ReachState& state;
  const ReleasePlan& plan;
  float elapsed_s;      // Since the previous decision.
  bool is_taking_over;  // The hardware, an operator or an earlier boot left the actuators as they are.
};

}  // namespace stormmesh

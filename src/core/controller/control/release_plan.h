// How much a site may, should and must release at one decision. docs/control.md explains it.
#pragma once

#include "core/controller/control/demand.h"

namespace stormmesh {

struct ReleasePlan {
  const HoldLevel* hold = nullptr;
  float allocation_m3s = 0;  // Only a full reach justifies more.
  float holding_m3s = 0;     // The site's, before any part of it is set aside.
  float goal_m3s = 0;        // What the pressure or the local rule asks for, within the allocation.
  float inflow_m3s = 0;
  float free_volume_m3 = 0;  // Up to the level that the site holds; negative above it.
  // How far the level is about to rise past HoldLevel::threshold_m; negative if short of it.
  float overshoot_m = 0;
  bool is_holding = false;     // The pressure downstream asks the site to store water.
  bool is_spill_near = false;  // Whatever the site releases is likely to spill further down.
  bool can_borrow = false;     // The site has downstream state, so a higher demand can raise its allocation.
  bool is_storm = false;       // By that state.

  // The causes of moves towards `goal_m3s`.
  MoveCause get_opening_cause() const {
    return !can_borrow             ? MoveCause::kLocalFlow
           : goal_m3s > inflow_m3s ? MoveCause::kDrain
                                   : MoveCause::kHigherGoal;
  }
  MoveCause get_closing_cause() const {
    return !can_borrow                           ? MoveCause::kLocalFlow
           : goal_m3s >= allocation_m3s          ? MoveCause::kAllocation
           : is_holding && goal_m3s < inflow_m3s ? MoveCause::kStore
                                                 : MoveCause::kLowerGoal;
  }

  // Leaves the plan for the remaining actuators once others release `flow_m3s`.
  void subtract_flow(float flow_m3s);
};

// Whether the inflow may be only what the reaches upstream drain by the local rule.
bool has_low_inflow(const ReachConfig& config, const ReachState& state);

// The commissioned flows fill their bottleneck, and gates may exceed a goal by half the metering tolerance.
// So a site that only drains aims lower.
float compute_local_goal_m3s(const SiteConfig& config, const ReachState& state);

// `pressure` is Market::get_local_pressure.
ReleasePlan plan_release(const ReachConstants& reach, const Sample& sample, const ReachState& state,
                         DemandCurve releases, const MeshView& view, float pressure);

// All that a driver needs for one decision.
struct DriveInput {
  const ReachConstants& reach;
  const Sample& sample;
  const ReachState& state;
  const ReleasePlan& plan;
  float elapsed_s;      // Since the previous decision.
  bool is_taking_over;  // The hardware, an operator or an earlier boot left the actuators as they are.

  // The cause of a move that keeps the level under `plan.hold`.
  MoveCause get_level_cause() const {
    return plan.hold->depth_m < reach.limit.depth_m ? MoveCause::kHoldLevel : MoveCause::kPassInflow;
  }
};

}  // namespace stormmesh

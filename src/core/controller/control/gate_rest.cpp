#include "core/controller/control/gate_rest.h"

#include <algorithm>

#include "core/controller/control/dry_range.h"

namespace stormmesh {
namespace {

// Open gates pass this multiple of the pulses of pumps beyond the goal, since a wrong gauge overstates them.
constexpr float kPulseToleranceFactor = 2.5F;
// Up to this far above the dry-weather depth, the error of a gauge is a multiple of the flow that it shows.
constexpr float kUnmeteredDepthM = kDryDepthMarginM / 2;
// Gates return to rest after holding nothing back for this long.
constexpr float kRestDelayS = 600;

}  // namespace

// Open gates tolerate the pulses of pumps upstream, and a flow too shallow to meter, unless the site is to
// store water. Under the local rule they tolerate no pulse, since the shares leave no capacity for one.
bool GateRest::can_stay(const DriveInput& input, const GateGroup& group, const ReleaseGovernor& governor) {
  const ReleasePlan& plan = input.plan;
  const ReachConfig& config = input.reach.config.reach;
  const float surge_time_s = input.reach.tuning.surge_time_s;
  const float flow_m3s = group.get_present_flow_m3s();
  const bool follows_goal = plan.is_holding || !plan.can_borrow;
  const float limit_m3s = ReleaseGovernor::add_tolerance(follows_goal ? plan.goal_m3s : plan.allocation_m3s);
  const float tolerance_m3 = surge_time_s * (config.local_flow_m3s + kNegligibleFlowM3s) +
                             (follows_goal ? 0 : kPulseToleranceFactor * config.pulse_volume_m3);
  const bool is_metered = plan.is_holding || input.state.depth_m >= config.dry_depth_m + kUnmeteredDepthM;
  excess_m3_ = std::clamp(excess_m3_ + ((is_metered ? flow_m3s : 0) - limit_m3s) * input.elapsed_s, 0.0F,
                          tolerance_m3);
  // A pulse fills a shallow reach behind open gates, which is no cause to close them within the allocation.
  const bool is_passing_inflow = governor.is_full() && (plan.is_holding || flow_m3s > plan.allocation_m3s);
  if (excess_m3_ == tolerance_m3 || flow_m3s > governor.get_max_flow_m3s() || is_passing_inflow) {
    return false;
  }
  idle_time_s_ = 0;
  return true;
}

// A reach with free volume lets a fuller sewer below fill it, as it would without control.
bool GateRest::is_return_due(const DriveInput& input, const GateGroup& group) {
  const ReleasePlan& plan = input.plan;
  const ControlTuning& tuning = input.reach.tuning;
  const bool would_fill = group.is_backed_up() && plan.free_volume_m3 > input.reach.full.volume_m3 / 4;
  backflow_time_s_ = would_fill ? backflow_time_s_ + input.elapsed_s : 0;
  // In a wide reach, even a shallow pool holds more than the allocation may release at once.
  const ReachConfig& config = input.reach.config.reach;
  const float pool_m3 = input.state.volume_m3 - config.volumes_m3.interpolate(config.dry_depth_m);
  // The goal drains no pool within its deadband, and a weir keeps one for good.
  const bool is_drained =
      group.is_clear() || (plan.can_borrow && input.state.depth_m < config.dry_depth_m + kDryDepthMarginM);
  const bool is_idle = !plan.is_holding &&
                       plan.inflow_m3s <= ReleaseGovernor::add_tolerance(plan.allocation_m3s) &&
                       pool_m3 < tuning.surge_time_s * plan.allocation_m3s && is_drained;
  idle_time_s_ = std::clamp(idle_time_s_ + (is_idle ? input.elapsed_s : -input.elapsed_s), 0.0F, kRestDelayS);
  // A short backflow may be a surge in the chamber below. Once it has started, the opening goes on through
  // one.
  if (backflow_time_s_ < tuning.inflow_time_s &&
      idle_time_s_ < kRestDelayS - (group.get_reading().target == 1 ? tuning.surge_time_s : 0)) {
    return false;
  }
  excess_m3_ = 0;
  return true;
}

}  // namespace stormmesh

#include "core/controller/control/refill_monitor.h"

#include <algorithm>

#include "core/controller/control/dry_range.h"
#include "core/protocol/pump_cycle.h"

namespace stormmesh {
namespace {

// A gate's deadband lets a steady level wander by this height, or by this part of the full volume.
constexpr float kMarginM = 0.15F;
constexpr float kMarginFraction = 0.05F;
constexpr float kReturnTimeS = 600;

float get_steady_volume_m3(const ReachConstants& reach, const ReachState& state) {
  return reach.config.reach.volumes_m3.interpolate(state.steady_depth_m);
}

float compute_margin_m3(const ReachConstants& reach, const ReachState& state) {
  float cycle_m3 = 0;
  for (const ActuatorConfig& pump : reach.config.actuators) {
    if (pump.limits.kind == ActuatorKind::kPump && !pump.is_left_to_model) {
      cycle_m3 = std::max(cycle_m3, pump.rated_flow_m3s * get_tolerated_run_s(pump.limits));
    }
  }
  return std::max(kMarginM * state.area_m2, kMarginFraction * reach.full.volume_m3) +
         reach.config.reach.pulse_volume_m3 + cycle_m3;
}

}  // namespace

float RefillMonitor::compute_min_drawdown_m3s(const ReachConstants& reach, const ReachState& state) const {
  const float kept_m3 = least_volume_m3_ + compute_margin_m3(reach, state) / 2;
  return std::max(0.0F, get_steady_volume_m3(reach, state) - kept_m3) / kReturnTimeS;
}

bool RefillMonitor::check_volume(const ReachConstants& reach, const ReachState& state, bool is_holding) {
  const float volume_m3 = get_steady_volume_m3(reach, state);
  const float margin_m3 = compute_margin_m3(reach, state);
  least_volume_m3_ = std::min(least_volume_m3_, volume_m3);
  if (!is_holding || is_in_dry_range(reach.config.reach, state.steady_depth_m)) {
    // The level would have risen without control too.
    least_volume_m3_ = std::max(least_volume_m3_, volume_m3 - margin_m3 / 2);
  }
  return volume_m3 > least_volume_m3_ + margin_m3;
}

}  // namespace stormmesh

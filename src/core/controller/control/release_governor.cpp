#include "core/controller/control/release_governor.h"

#include <algorithm>
#include <cmath>

#include "core/protocol/pump_cycle.h"

namespace stormmesh {
namespace {

// P4's tolerances, from docs/promises.md.
constexpr float kMeteringErrorM3s = 0.005F;
constexpr float kBurstTimeS = 3;
constexpr float kMeteringTimeS = InflowMeter::kMeteringTimeS;

// The governor uses these parts of the tolerances. The rest covers the errors of its estimates.
constexpr float kFlowToleranceFraction = 0.5F;
constexpr float kVolumeToleranceFraction = 0.6F;
// Gates that have used half of their running time ride out more of a surge, which saves travel.
constexpr float kWornSurgeToleranceFraction = 0.8F;

// At the flood level, or over a crest by `gauge_error_m`.
bool is_above_hold_level(const DriveInput& input, float gauge_error_m) {
  const float noise_m = ExemptionWindow::kLevelNoiseFactor * input.reach.config.sensor_noise_m;
  return input.state.depth_m >
         std::min(input.reach.limit.depth_m, input.plan.hold->threshold_m + 2 * noise_m + gauge_error_m);
}

}  // namespace

ReleaseGovernor::ReleaseGovernor(const SiteConfig& config, ActuatorMask actuators)
    : window_(config, actuators) {
  visit_actuators(actuators, [&](size_t index) {
    const ActuatorConfig& actuator = config.actuators[index];
    const ActuatorLimits& limits = actuator.limits;
    const bool is_pump = limits.kind == ActuatorKind::kPump;
    stroke_s_ = std::max(stroke_s_, convert_to_seconds(limits.stroke));
    // A pump's flow and running time are known exactly.
    burst_m3_ += actuator.rated_flow_m3s *
                 (is_pump ? get_tolerated_run_s(limits) : kVolumeToleranceFraction * kBurstTimeS);
  });
}

float ReleaseGovernor::add_tolerance(float flow_m3s) {
  return flow_m3s + kFlowToleranceFraction * (kMeteringFraction * flow_m3s + kMeteringErrorM3s);
}

float ReleaseGovernor::remove_tolerance(float flow_m3s) {
  constexpr float kFraction = 1 - kFlowToleranceFraction;
  return (flow_m3s - kFraction * kMeteringErrorM3s) / (1 + kFraction * kMeteringFraction);
}

// Outside the full band, the reach stays full while its pumps run or its level rises.
void ReleaseGovernor::detect_full_reach(const DriveInput& input, const Release& release) {
  const HoldLevel& hold = *input.plan.hold;
  const float depth_m = input.state.depth_m;
  const float noise_m = ExemptionWindow::kLevelNoiseFactor * input.reach.config.sensor_noise_m;
  is_in_band_ = depth_m > hold.band_depth_m + noise_m;
  is_full_ = is_in_band_ || (window_.was_full() && (release.is_pumping || input.state.rise_mps > 0));
  is_overfull_ = is_above_hold_level(input, /*gauge_error_m=*/0);
}

void ReleaseGovernor::record_release(const DriveInput& input, const Release& release) {
  // A backflow is no inflow. It may go on for as long as the level rises with no clear head loss.
  has_backflow_ =
      input.state.rise_mps > 0 && (release.is_backed_up || (has_backflow_ && !release.is_metered));
  if (has_backflow_) {
    meter_ = {};
  }
  meter_.update(input, has_backflow_ ? 0 : release.flow_m3s);
  window_.record_release(input, release, meter_);
  detect_full_reach(input, release);
  const float max_flow_m3s = std::max(release.flow_m3s, release.drawdown_m3s);
  const float passed_m3s = is_above_hold_level(input, kMaxGaugeErrorM) ? max_flow_m3s
                           : is_full_ ? meter_.compute_passed_flow_m3s(release.flow_m3s, get_inflow_m3s())
                                      : 0;
  backed_m3s_ = add_tolerance(std::max(passed_m3s, window_.get_backed_flow_m3s()));

  // The audit may see an excess end sooner than these estimates do, and with it the tolerance for its surge.
  const float surplus_m3s = max_flow_m3s - backed_m3s_;
  if (excess_m3_ == 0 || surplus_m3s <= 0) {
    initial_position_ = window_.get_min_gate_position();
    peak_surplus_m3s_ = 0;
  }
  peak_surplus_m3s_ = std::max(peak_surplus_m3s_, surplus_m3s);
  // P4 allows a whole stroke more. Open gates need all of it to close, and nearly shut ones half.
  const float detection_time_s = kMeteringTimeS + stroke_s_ / 2 * (1 - initial_position_);
  const float surge_fraction =
      release.must_save_travel ? kWornSurgeToleranceFraction : kVolumeToleranceFraction;
  const float tolerance_m3 = burst_m3_ +
                             surge_fraction * peak_surplus_m3s_ * detection_time_s * initial_position_ +
                             (initial_position_ == 1 && release.gate_position == 1
                                  ? kVolumeToleranceFraction * input.reach.config.reach.pulse_volume_m3
                                  : 0);
  // A surge under the full band can be exempt in some alignments only. It offsets no earlier excess.
  const float settled_m3s = std::max(window_.get_settled_flow_m3s(), input.plan.allocation_m3s);
  const float booked_m3s =
      is_in_band_ ? surplus_m3s
                  : std::max(surplus_m3s, std::min(0.0F, max_flow_m3s - add_tolerance(settled_m3s)));
  excess_m3_ = std::clamp(excess_m3_ + booked_m3s * input.elapsed_s, 0.0F, tolerance_m3);
  spare_m3_ = tolerance_m3 - excess_m3_;
}

}  // namespace stormmesh

#include "controller/control/gate_driver.h"

#include <algorithm>
#include <cmath>

namespace stormmesh {
namespace {

// The rated flow may exceed the allocation by this much, which is inside P4's metering tolerance.
constexpr float kAllocationTolerance = 1.07F;
constexpr float kNegligibleFlowM3s = 0.002F;
// Ends the decay of a peak at zero, so that a gate can shut and no arithmetic is subnormal.
constexpr float kPeakCutoffM3s = 1e-5F;

// The drive's rating, less the travel of one decision period at each end of the hour.
constexpr float kDutyLimitS = GateWear::kMaxRunningSPerHour - 2 * convert_to_seconds(kActionPeriod);
// A slower drive cannot open, close and open again within `kDutyLimitS`. It reserves only this much for a
// stroke, or it could never use its whole range.
constexpr float kMaxReservedStrokeS = kDutyLimitS / 3;

// A gate that closes must be able to open again for the level. One that opens must also be able to close for
// its allocation before that. Each count includes the reversal in question.
constexpr int kReversalsToClose = 2;
constexpr int kReversalsToOpen = 4;
// For each reversal of the last hour: the least time from the latest one to a discretionary one.
constexpr float kRestPerReversalS = 70;
// After this many, a gate that has opened asks for a grant that does not force it back.
constexpr int kWornReversalCount = 5;
// The water gets this long to answer a move.
constexpr float kDwellTimeS = 30;

// The deadband of the level hold, of that hold at a crest, and of a regulator's goal, as multiples of
// ControlTuning::gate_deadband. What a regulator withholds in error is spilled or idles the plant.
constexpr float kHoldBandFactor = 1;
constexpr float kCrestBandFactor = 0.15F;
constexpr float kRegulatorDeadbandFactor = 0.33F;
// No move corrects less than this part of the reach's volume within the horizon, or this many standard
// deviations of sensor noise.
constexpr float kFillDeadband = 0.05F;
constexpr float kLevelDeadbandNoiseFactor = 1.5F;
// A full site keeps free volume for the largest pump upstream running this long, and lets its level swing by
// that pump running this long. The reserve is at most this part of the reach.
constexpr float kPumpReserveS = 18;
constexpr float kPumpDeadbandS = 45;
constexpr float kMaxReserveFraction = 0.15F;
// The part of a predicted overshoot that one move corrects, and the decay time of the release that it
// required.
constexpr float kSurgeGain = 0.6F;
constexpr float kPeakTimeS = 100;
// A reach that is not yet full opens only for a larger overshoot.
constexpr float kUrgentOvershootM = 0.05F;
// One move cuts the flow by this part, and by what the chamber's headroom absorbs.
constexpr float kMaxCutFraction = 0.12F;
// An empty reach that is filling sets its gates to this part of its allocation.
constexpr float kEmptyAllocationFraction = 0.5F;

// Gates leave their rest once they have passed the local rule's flow of this time beyond the plan.
constexpr float kRestToleranceS = 30;
// Gates return to rest after holding nothing back for this long.
constexpr float kRestDelayS = 600;
constexpr float kPulseTimeS = 30;
// A shorter backflow may be a surge in the chamber below.
constexpr float kBackflowDelayS = 90;
// A reach counts as full within this height of its limit, or this fraction of it.
constexpr float kFullBandM = 0.28F;
constexpr float kFullBandFraction = 0.14F;

// Or about to be, in the time that gates need to open.
bool is_reach_full(const DriveInput& input, float stroke_s) {
  const ReachConstants& reach = input.reach;
  const float full_m = reach.config.reach.full_depth_m;
  const bool stops_there = input.plan.free_volume_m3 <= reach.full.volume_m3 - input.state.volume_m3;
  const float limit_m = stops_there ? full_m : reach.config.max_depth_m;
  return input.state.depth_m > limit_m - std::clamp(kFullBandM, kFullBandFraction * limit_m, limit_m / 2) ||
         (stops_there ? reach.brim_volume_m3 - input.state.volume_m3 : INFINITY) <
             (input.plan.inflow_m3s - input.plan.allocation_m3s) * stroke_s / 2;
}

float add_tolerance(float flow_m3s) { return flow_m3s * kAllocationTolerance + kNegligibleFlowM3s; }

}  // namespace

void GateDriver::drive(const DriveInput& input, ActuatorMask gates, Proposal& proposal, DriveResult& result) {
  const ReleasePlan& plan = input.plan;
  const GateGroup group(input, gates);
  const ActuatorReading& gate = group.get_reading();
  wear_.record_position(input.sample.time_ms, input.elapsed_s, gate.position, stroke_s_);
  const bool is_full = is_reach_full(input, stroke_s_);
  const HoldRange hold = compute_hold_range(input, is_full);

  dwell_time_s_ += input.elapsed_s;
  float setting = gate.target;
  float flow_m3s = input.state.outflow_m3s;
  bool is_above_allocation = false;
  if (gate.position < 1 || gate.target < 1 || !stays_at_rest(input, group, hold)) {
    flow_m3s = group.compute_flow_m3s(gate.target);
    if (returns_to_rest(input, group)) {
      setting = 1;
    } else if (const std::optional<Move> move = choose_move(input, hold, flow_m3s)) {
      const float goal = group.find_setting(move->flow_m3s);
      const bool is_due = dwell_time_s_ >= kDwellTimeS ||
                          (plan.overshoot_m > 0 && move->urge == Urge::kLevel) || gate.target == 1;
      if (is_due && (goal > gate.target) == (move->flow_m3s > flow_m3s) &&
          can_afford_move(move->urge, gate.position, goal)) {
        setting = goal;
        dwell_time_s_ = -std::fabs(setting - gate.position) * stroke_s_ / 2;
        flow_m3s = group.compute_flow_m3s(setting);
      }
    }
    const float peak_m3s = gate.position > setting ? group.compute_flow_m3s(gate.position) : flow_m3s;
    is_above_allocation = peak_m3s > add_tolerance(plan.allocation_m3s);
    result.is_holding |= setting < 1;
  }

  visit_actuators(gates,
                  [&](size_t index) { proposal.set_setting(index, input.sample.actuators[index], setting); });

  const float backed_m3s =
      setting == 1 && !is_above_allocation
          ? flow_m3s
          : add_tolerance(std::max(plan.allocation_m3s, is_full ? std::min(flow_m3s, plan.inflow_m3s) : 0));
  account_.record_flow(flow_m3s, backed_m3s,
                       input.reach.config.actuators[std::countr_zero(gates)].rated_flow_m3s, input.elapsed_s);
  // Gates that cannot close now ask for the flow that they pass, at any pressure.
  if (setting < 1 && wear_.get_direction() > 0 && wear_.count_reversals() >= kWornReversalCount) {
    result.min_allocation_m3s = result.flow_m3s + flow_m3s;
  }
  // The label outlasts its cause a little, because each change of label costs a command.
  is_safety_ = is_above_allocation ? is_safety_ || hold.max_m3s > plan.allocation_m3s || input.is_taking_over
                                   : is_safety_ && hold.aim_m3s > plan.allocation_m3s / 2;
  result.flow_m3s += flow_m3s;
  result.mean_flow_m3s += flow_m3s;
  result.is_safety |= is_safety_;
  result.is_still_closing |= is_above_allocation && !is_safety_;
}

// The level approaches its hold exponentially. A surge that outruns this is met from the chamber's own area,
// which is all that absorbs it in the first seconds.
GateDriver::HoldRange GateDriver::compute_hold_range(const DriveInput& input, bool is_full) {
  const auto& [reach, sample, state, plan, elapsed_s, is_taking_over] = input;
  const ReachConfig& config = reach.config.reach;
  const bool has_crest = reach.full.volume_m3 < reach.limit.volume_m3;
  const float rate_per_s = 1 / reach.tuning.approach_time_s;
  const float reserve_m3 =
      plan.inflow_m3s * reach.tuning.reserve_time_s + kPumpReserveS * config.pump_flow_m3s;
  const float steady_m3s =
      plan.inflow_m3s -
      (plan.free_volume_m3 - std::min(reserve_m3, kMaxReserveFraction * reach.full.volume_m3)) * rate_per_s;
  const float band_m3s =
      (has_crest ? kCrestBandFactor : kHoldBandFactor) * reach.tuning.gate_deadband * plan.inflow_m3s +
      (kLevelDeadbandNoiseFactor * reach.config.sensor_noise_m * state.area_m2 +
       kPumpDeadbandS * config.pump_flow_m3s) *
          rate_per_s;
  HoldRange hold{steady_m3s - band_m3s, steady_m3s, steady_m3s + band_m3s};
  if (plan.overshoot_m > 0) {
    hold.min_m3s =
        std::max(hold.min_m3s, state.outflow_m3s + kSurgeGain * config.chamber_area_m2 * plan.overshoot_m /
                                                       reach.tuning.surge_time_s);
    hold.aim_m3s = std::max(hold.aim_m3s, hold.min_m3s);
  }
  if (!is_full) {
    hold.min_m3s = std::min(hold.min_m3s, plan.overshoot_m > kUrgentOvershootM
                                              ? INFINITY
                                              : (1 - reach.tuning.gate_deadband) * plan.allocation_m3s);
    hold.aim_m3s = std::min(hold.aim_m3s, std::max(hold.min_m3s, plan.allocation_m3s));
  }
  const float fading = kPeakTimeS / (kPeakTimeS + elapsed_s);
  const float required_m3s = std::max(steady_m3s, hold.aim_m3s);
  peak_m3s_ =
      std::max(0.0F, required_m3s + fading * std::max(0.0F, peak_m3s_ - required_m3s - kPeakCutoffM3s));
  if (peak_m3s_ > 0) {
    hold.max_m3s += peak_m3s_ - steady_m3s;
  }
  return hold;
}

// Open gates tolerate the pulses of pumps upstream and the noise of their own rating.
bool GateDriver::stays_at_rest(const DriveInput& input, const GateGroup& group, const HoldRange& hold) {
  const ReleasePlan& plan = input.plan;
  const SiteConfig& config = input.reach.config;
  idle_time_s_ = 0;
  if (input.state.depth_m <= config.reach.dry_depth_m && !plan.is_holding &&
      plan.allocation_m3s >= config.reach.dry_flow_m3s) {
    excess_m3_ = 0;
    return true;
  }
  const float flow_m3s = group.is_backed_up() ? 0 : group.compute_flow_m3s(1);
  const float limit_m3s =
      std::max(add_tolerance(plan.is_holding ? plan.goal_m3s : plan.allocation_m3s), hold.max_m3s);
  const float tolerance_m3 = kRestToleranceS * add_tolerance(config.reach.local_flow_m3s) +
                             (plan.is_holding || input.is_taking_over ? 0 : config.reach.pulse_volume_m3);
  excess_m3_ = std::clamp(excess_m3_ + (flow_m3s - limit_m3s) * input.elapsed_s, 0.0F, tolerance_m3);
  return excess_m3_ < tolerance_m3;
}

// A reach with free volume lets a fuller sewer below fill it, as it would without control.
bool GateDriver::returns_to_rest(const DriveInput& input, const GateGroup& group) {
  const ReleasePlan& plan = input.plan;
  const ActuatorReading& gate = group.get_reading();
  const bool would_fill = group.is_backed_up() && plan.free_volume_m3 > input.reach.full.volume_m3 / 4;
  backflow_time_s_ = would_fill ? backflow_time_s_ + input.elapsed_s : 0;
  const bool is_idle =
      !plan.is_holding && plan.inflow_m3s <= add_tolerance(plan.allocation_m3s) && group.is_clear();
  idle_time_s_ = std::clamp(idle_time_s_ + (is_idle ? input.elapsed_s : -input.elapsed_s), 0.0F, kRestDelayS);
  // Once it has started, the opening goes on through a short pulse.
  const float delay_s = kRestDelayS - (gate.target == 1 ? kPulseTimeS : 0);
  if (backflow_time_s_ < kBackflowDelayS && idle_time_s_ < delay_s) {
    return false;
  }
  excess_m3_ = 0;
  return gate.target == 1 || can_afford_move(Urge::kDiscretion, gate.position, 1);
}

std::optional<GateDriver::Move> GateDriver::choose_move(const DriveInput& input, const HoldRange& hold,
                                                        float flow_m3s) const {
  const ReleasePlan& plan = input.plan;
  const ReachConstants& reach = input.reach;
  // The flow through a gate grows as its reach fills, so a gate that is set to its allocation would soon move
  // again.
  const bool is_filling = plan.inflow_m3s > plan.goal_m3s;
  const float fill = std::min(1.0F, input.state.volume_m3 / reach.full.volume_m3);
  const float goal_m3s =
      std::min(plan.goal_m3s,
               (is_filling ? std::lerp(kEmptyAllocationFraction, 1.0F, fill) : 1) * plan.allocation_m3s);
  if (flow_m3s < hold.min_m3s) {
    return Move{std::max(hold.aim_m3s, goal_m3s), Urge::kLevel};
  }
  const bool is_regulator = reach.config.role == SiteRole::kOverflow;
  const float deadband_m3s =
      (is_regulator ? kRegulatorDeadbandFactor : 1) * reach.tuning.gate_deadband *
          std::max(flow_m3s, goal_m3s) +
      (plan.can_borrow ? kFillDeadband * reach.full.volume_m3 / reach.tuning.horizon_s : 0) +
      kNegligibleFlowM3s / 2;
  if (flow_m3s < goal_m3s - deadband_m3s) {
    return Move{goal_m3s, Urge::kDiscretion};
  }
  const bool exceeds_allocation = flow_m3s > add_tolerance(plan.allocation_m3s);
  const bool must_close = exceeds_allocation && account_.is_exhausted();
  if (must_close || (flow_m3s > hold.max_m3s && (exceeds_allocation || flow_m3s > goal_m3s + deadband_m3s))) {
    // Cutting the flow in a full pipe raises a surge in the chamber, which must fit under the limit.
    const float max_cut_m3s =
        kMaxCutFraction * input.state.outflow_m3s +
        reach.config.reach.chamber_area_m2 * std::max(0.0F, -plan.overshoot_m) / reach.tuning.approach_time_s;
    return Move{std::max({goal_m3s, std::min(peak_m3s_, (1 - kMaxCutFraction) * flow_m3s),
                          std::min(flow_m3s, input.state.outflow_m3s) - max_cut_m3s}),
                exceeds_allocation ? Urge::kAllocation : Urge::kDiscretion};
  }
  return std::nullopt;
}

// The level may open a gate fully at any time, so that travel and one reversal are always reserved. Opening
// only uses the reserve, and closing costs its travel twice. A discretionary move also reserves the closing
// that a smaller allocation would force. See journal/gates-and-pumps.md.
bool GateDriver::can_afford_move(Urge urge, float position, float setting) const {
  if (urge == Urge::kLevel || (urge == Urge::kAllocation && account_.is_exhausted())) {
    return true;
  }
  const bool is_opening = setting > position;
  const float closing_distance = is_opening ? setting : position - setting;
  const float reserve_s = std::min(stroke_s_, kMaxReservedStrokeS) * (1 - position + 2 * closing_distance);

  if (wear_.sum_hourly_running_time_s() + reserve_s > kDutyLimitS) {
    return false;
  }
  if (wear_.get_direction() != (is_opening ? -1 : 1)) {
    return true;
  }
  const int count = wear_.count_reversals();
  if (count + (is_opening ? kReversalsToOpen : kReversalsToClose) > GateWear::kMaxReversalsPerHour) {
    return false;
  }
  return urge == Urge::kAllocation ||
         wear_.get_reversal_age_s(0) >= kRestPerReversalS * static_cast<float>(count);
}

}  // namespace stormmesh

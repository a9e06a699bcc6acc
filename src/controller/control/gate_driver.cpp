#include "controller/control/gate_driver.h"

#include <algorithm>
#include <cmath>

namespace stormmesh {
namespace {

// A gate is set as if at least this much water stood over its sill, so that it passes dry-weather
// flow freely and is near its working position when rain arrives.
constexpr float kMinHeadM = 0.2F;
// The smallest head across a drowned gate that two noisy sensors can resolve.
constexpr float kMinHeadDifferenceM = 0.04F;
// Except for safety, one command moves a gate by at most this fraction of its stroke.
constexpr float kMaxStep = 0.5F;
constexpr int kBisectionCount = 14;
// The rated flow may exceed the allocation by this much, which is inside P4's metering tolerance.
constexpr float kAllocationTolerance = 1.07F;
constexpr float kNegligibleFlowM3s = 0.002F;
// Ends the decay of a peak at zero, so that a gate can shut and no arithmetic is subnormal.
constexpr float kPeakCutoffM3s = 1e-5F;

// Budgets on GateWear's fading sum. Beyond these, only the flood level opens a gate and only its allocation
// closes it.
constexpr float kOpeningBudgetS = 250;
constexpr float kClosingBudgetS = 380;
// The drive's rating, less the travel of one decision period at each end of the hour.
constexpr float kDutyLimitS = GateWear::kMaxRunningSPerHour - 2 * convert_to_seconds(kActionPeriod);
// A slower drive cannot open, close and open again within `kDutyLimitS`. It reserves only this much for a
// stroke, or it could never use its whole range.
constexpr float kMaxReservedStrokeS = kDutyLimitS / 3;
// A gate that closes must be able to open again for the flood level. One that opens must also be able
// to close for its allocation before that. Each count includes the reversal in question.
constexpr int kReversalsToClose = 2;
constexpr int kReversalsToOpen = 6;
// An overflow at its crest spills whatever its gates withhold, so they open for this part of the usual
// change.
constexpr float kSpillingThresholdFactor = 0.08F;

class GateGroup {
 public:
  GateGroup(const DriveInput& input, ActuatorMask gates)
      : reach_(input.reach), sample_(input.sample), depth_m_(input.state.depth_m), gates_(gates) {}

  // `get_setting` maps an ActuatorReading to a setting.
  template <typename Function>
  float sum_flows_m3s(Function get_setting) const {
    float flow_m3s = 0;
    visit_actuators(gates_, [&](size_t index) {
      const Rating& rating = *reach_.ratings[index];
      const ActuatorReading& reading = sample_.actuators[index];
      const float depth_m =
          std::max({depth_m_, rating.crest_m + kMinHeadM,
                    reading.downstream_depth_m + rating.downstream_invert_m + kMinHeadDifferenceM});
      flow_m3s += rating.compute_flow_m3s(get_setting(reading), depth_m, reading.downstream_depth_m);
    });
    return flow_m3s;
  }

  float compute_flow_m3s(float setting) const {
    return sum_flows_m3s([=](const ActuatorReading&) { return setting; });
  }

  // The setting for `goal_m3s`, or for all that the gates can pass if that is less. At `position` they pass
  // `present_m3s`.
  float find_move(float position, float present_m3s, float goal_m3s) const {
    const float full_m3s = compute_flow_m3s(1);
    if (goal_m3s <= present_m3s) {
      return goal_m3s > 0 ? find_setting(std::min(goal_m3s, full_m3s)) : 0;
    }
    // A gate that is clear of the water passes no more by opening, and must not close instead.
    return full_m3s <= present_m3s ? position
                                   : std::max(position, find_setting(std::min(goal_m3s, full_m3s)));
  }

 private:
  // The smallest setting that passes `goal_m3s`.
  float find_setting(float goal_m3s) const {
    float low = 0;
    float high = 1;
    for (int step = 0; step < kBisectionCount; ++step) {
      const float middle = (low + high) / 2;
      (compute_flow_m3s(middle) < goal_m3s ? low : high) = middle;
    }
    return high;
  }

  const ReachConstants& reach_;
  const Sample& sample_;
  float depth_m_;
  ActuatorMask gates_;
};

bool exceeds_allocation(float flow_m3s, const ReleasePlan& plan) {
  return flow_m3s > plan.allocation_m3s * kAllocationTolerance + kNegligibleFlowM3s;
}

// The flow to which changes are compared.
float compute_flow_scale_m3s(const ReachConstants& reach, float flow_m3s) {
  return std::max(flow_m3s, reach.tuning.deadband_floor * reach.share_m3s);
}

float compute_deadband_m3s(const ReachConstants& reach, float flow_m3s) {
  return reach.tuning.gate_deadband * compute_flow_scale_m3s(reach, flow_m3s) + kNegligibleFlowM3s / 2;
}

// Cutting the flow in a full pipe raises a surge in the chamber, which must fit under the limit.
float compute_max_cut_m3s(const ReachConstants& reach, const ReleasePlan& plan, float flow_m3s) {
  const ControlTuning& tuning = reach.tuning;
  const float headroom_m3 = reach.chamber_area_m2 * std::max(0.0F, -plan.overshoot_m);
  return tuning.closing_step * flow_m3s + headroom_m3 / tuning.closing_time_s;
}

// Whether the drive needs longer than until the next decision to cover `distance`, a fraction of its stroke.
bool is_long_move(float distance, float stroke_s) {
  return std::fabs(distance) * stroke_s > convert_to_seconds(kActionPeriod);
}

float choose_setting(const ReleasePlan& plan, const ActuatorReading& gate, float stroke_s, float setting,
                     float flow_m3s) {
  if (plan.safety_m3s > flow_m3s) {
    // A gate that must run at full speed until the next decision is not holding back meanwhile.
    return plan.overshoot_m > 0 && is_long_move(setting - gate.position, stroke_s) ? 1 : setting;
  }
  // Any command may be the last to arrive, so one that the allocation requires is not split into steps.
  if (exceeds_allocation(flow_m3s, plan)) {
    return setting;
  }
  const float remaining = gate.target - gate.position;
  const bool is_under_way = remaining * (setting - gate.target) > 0 && is_long_move(remaining, stroke_s);
  return is_under_way ? gate.target : std::clamp(setting, gate.position - kMaxStep, gate.position + kMaxStep);
}

// A wide-open gate under water loses too little head for its rating to show the flow, so the estimated
// outflow is believed only in a reach that is nearly dry.
bool may_exceed_allocation(const DriveInput& input) {
  constexpr float kNearlyDryFraction = 0.1F;
  return input.sample.depth_m > kNearlyDryFraction * input.reach.config.max_depth_m ||
         exceeds_allocation(input.state.outflow_m3s, input.plan);
}

}  // namespace

void GateDriver::drive(const DriveInput& input, ActuatorMask gates, Proposal& proposal, DriveResult& result) {
  const auto& [reach, sample, state, plan, elapsed_s, is_taking_over] = input;
  const ActuatorReading& gate = sample.actuators[std::countr_zero(gates)];
  is_taking_over_ |= is_taking_over;
  wear_.record_position(sample.time_ms, elapsed_s, gate.position, stroke_s_);
  const float required_m3s =
      plan.steady_m3s + reach.tuning.peak_surge_weight * (plan.safety_m3s - plan.steady_m3s);
  const float fading = reach.tuning.peak_time_s / (reach.tuning.peak_time_s + elapsed_s);
  safety_peak_m3s_ = required_m3s + fading * std::max(0.0F, safety_peak_m3s_ - required_m3s - kPeakCutoffM3s);

  const GateGroup group(input, gates);
  const float present_m3s = group.sum_flows_m3s([](const ActuatorReading& each) { return each.position; });
  float flow_m3s = present_m3s;
  std::optional<float> goal_m3s = choose_flow(input, present_m3s);
  if (goal_m3s && (is_safety_ || !exceeds_allocation(present_m3s, plan))) {
    goal_m3s = std::max(*goal_m3s, present_m3s - compute_max_cut_m3s(reach, plan, present_m3s));
  }
  float setting = goal_m3s ? group.find_move(gate.position, present_m3s, *goal_m3s) : gate.position;
  if (goal_m3s && !fits_duty_limit(plan, present_m3s, gate.position, setting)) {
    goal_m3s.reset();
    setting = gate.position;
  }
  // Full opening is only ever a direction, so such a move ends when no more is needed.
  if (goal_m3s || (gate.target == 1 && gate.position < 1)) {
    setting = choose_setting(plan, gate, stroke_s_, setting, present_m3s);
    visit_actuators(gates,
                    [&](size_t index) { proposal.set_setting(index, sample.actuators[index], setting); });
    flow_m3s = group.compute_flow_m3s(setting);
  }
  const bool is_above_allocation = exceeds_allocation(std::max(flow_m3s, present_m3s), plan);
  update_authority(input, is_above_allocation, goal_m3s.has_value());
  result.flow_m3s += flow_m3s;
  result.is_safety |= is_safety_;
  result.is_still_closing |= is_above_allocation && !is_safety_;
}

// The flood level may open a gate fully at any time, so that travel is always reserved. Opening only uses the
// reserve, and closing costs its travel twice. A discretionary opening also reserves the closing that a
// smaller allocation would force, so that closing is deferred only after the flood level has used the drive.
// See journal/gates-and-pumps.md.
bool GateDriver::fits_duty_limit(const ReleasePlan& plan, float flow_m3s, float position,
                                 float setting) const {
  const bool is_opening = setting > position;
  if (is_opening && plan.safety_m3s > flow_m3s) {
    return true;
  }
  const float closing_distance = is_opening ? setting : position - setting;
  const float reserve_s = std::min(stroke_s_, kMaxReservedStrokeS) * (1 - position + 2 * closing_distance);
  return wear_.sum_hourly_running_time_s() + reserve_s <= kDutyLimitS;
}

// A gate that is above its allocation and not moving has used up its reversals or duty on the flood level.
// The label outlasts its cause a little, because each change of label costs a command.
void GateDriver::update_authority(const DriveInput& input, bool is_above_allocation, bool is_moving) {
  const ReleasePlan& plan = input.plan;
  is_taking_over_ &= is_above_allocation;
  if (!is_above_allocation) {
    is_safety_ &= safety_peak_m3s_ > plan.allocation_m3s / 2;
    return;
  }
  is_safety_ |= std::max(safety_peak_m3s_, plan.safety_m3s) > plan.allocation_m3s ||
                input.sample.depth_m > input.reach.config.get_flood_reading_m() || !is_moving ||
                (is_taking_over_ && may_exceed_allocation(input));
}

std::optional<float> GateDriver::choose_flow(const DriveInput& input, float flow_m3s) const {
  const ReleasePlan& plan = input.plan;
  const float tolerance_m3s = plan.overshoot_m > 0 ? 0 : compute_deadband_m3s(input.reach, flow_m3s);
  if (plan.safety_m3s > flow_m3s + tolerance_m3s) {
    return std::max(plan.safety_m3s, plan.needed_m3s);
  }
  const float floor_m3s = std::min(std::max(safety_peak_m3s_, plan.safety_m3s), flow_m3s);
  const float goal_m3s = std::max(std::clamp(flow_m3s, plan.needed_m3s, plan.allowed_m3s), floor_m3s);
  const bool must_close = exceeds_allocation(flow_m3s, plan) && safety_peak_m3s_ <= plan.allocation_m3s &&
                          (wear_.get_direction() <= 0 ||
                           wear_.count_reversals() + kReversalsToClose <= GateWear::kMaxReversalsPerHour);
  return must_close || is_change_worthwhile(input, flow_m3s, goal_m3s) ? std::optional(goal_m3s)
                                                                       : std::nullopt;
}

// Following a trend costs the drive no reversal. Each reversal of the last hour raises the threshold
// for the next and lengthens the rest before it.
bool GateDriver::is_change_worthwhile(const DriveInput& input, float flow_m3s, float goal_m3s) const {
  const float change_m3s = goal_m3s - flow_m3s;
  const bool is_closing = change_m3s < 0;
  const bool is_reversal = change_m3s * static_cast<float>(wear_.get_direction()) < 0;
  const bool is_spilling = !input.reach.is_holder && input.state.fill > 1;
  const float weighted_change_m3s =
      std::fabs(change_m3s) * (is_spilling && !is_closing ? 1 / kSpillingThresholdFactor : 1);
  if (weighted_change_m3s <= compute_deadband_m3s(input.reach, flow_m3s)) {
    return is_closing && goal_m3s == 0 && !is_reversal;
  }
  if (wear_.get_running_time_s() > (is_closing ? kClosingBudgetS : kOpeningBudgetS)) {
    return false;
  }
  if (!is_reversal) {
    return true;
  }
  const ControlTuning& tuning = input.reach.tuning;
  const int reversal_count = wear_.count_reversals();
  const auto used_count = static_cast<float>(reversal_count);
  const float threshold = tuning.reversal_deadband + tuning.reversal_penalty * used_count;
  const float min_change = is_closing ? threshold / (1 + threshold) : threshold;
  return reversal_count + (is_closing ? kReversalsToClose : kReversalsToOpen) <=
             GateWear::kMaxReversalsPerHour &&
         wear_.get_reversal_age_s(0) >= tuning.reversal_rest_s * used_count &&
         wear_.get_reversal_age_s(1) >= tuning.cycle_rest_s * used_count &&
         weighted_change_m3s > min_change * compute_flow_scale_m3s(input.reach, flow_m3s);
}

}  // namespace stormmesh

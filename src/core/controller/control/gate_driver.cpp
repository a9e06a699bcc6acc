#include "core/controller/control/gate_driver.h"

#include <algorithm>
#include <cmath>

#include "core/controller/control/reach_model.h"

namespace stormmesh {
namespace {

// How far the floor lies under the hold depth, as a part of the full band, on a rested drive and on one with
// no reversal left. The ceiling lies a quarter of the way down, and an opening aims a quarter lower.
constexpr float kRestedFloorFraction = 0.15F;
constexpr float kWornFloorFraction = 0.9F;
constexpr float kCeilingFraction = 0.25F;
// A wide pool needs no more of the band than buffers its release for this long, and sensor noise.
constexpr float kBufferTimeS = 300;
// For each reversal of the last hour: how long a peak of the required setting delays closing. Twice that
// below pumps.
constexpr float kPeakTimePerReversalS = 20;
// Worn gates expect another pulse for this long after a full reach.
constexpr float kPulseMemoryS = 1800;
// No move toward the goal corrects less than this part of the reach's volume within the horizon.
constexpr float kFillDeadband = 0.05F;
// An opening toward the goal adds at most this part of the flow, or the local rule's flow if that is more.
constexpr float kOpeningStepFraction = 0.3F;

}  // namespace

// What the candidates for one setting share.
struct GateDriver::Decision {
  const DriveInput& input;
  const GateGroup& group;
  const ReleaseGovernor& governor;
  ReachModel model;
  float setting;   // The one that the gates keep if no candidate applies,
  float flow_m3s;  // and its flow.
  float inflow_m3s;
  float span_m;    // From the hold depth down to the floor,
  float margin_m;  // and to the ceiling.
  // Above the hold depth lies a crest or a backwater limit, and not yet the flood level.
  bool is_under_limit;

  float get_floor_m() const { return input.plan.hold->depth_m - span_m; }
  float get_ceiling_m() const { return input.plan.hold->depth_m - margin_m; }
  float find_goal_setting() const { return group.find_setting(input.plan.goal_m3s); }
  float find_floor_setting() const {
    const float floor_m = get_floor_m();
    return group.find_setting(std::max({model.compute_surge_flow_m3s(floor_m), model.compute_pump_flow_m3s(),
                                        model.compute_pool_flow_m3s(floor_m, inflow_m3s)}),
                              floor_m);
  }
  // A smaller difference from the goal is not worth a move.
  float compute_negligible_flow_m3s() const {
    const float volume_m3 = input.plan.can_borrow ? kFillDeadband * input.reach.full.volume_m3 : 0;
    // A large reach must still use a small allocation.
    return kNegligibleFlowM3s / 2 +
           std::min(volume_m3 / input.reach.tuning.horizon_s,
                    input.reach.tuning.gate_deadband * std::max(input.plan.allocation_m3s, flow_m3s));
  }
  // The level hold changes the flow by no smaller part.
  float get_min_step() const { return input.reach.tuning.gate_deadband / 4; }
};

void GateDriver::drive(const DriveInput& input, const GateGroup& group, const ReleaseGovernor& governor,
                       Proposal& proposal, DriveResult& result) {
  const ReleasePlan& plan = input.plan;
  const ActuatorReading& gate = group.get_reading();

  Move move{1, MoveCause::kReturnToRest};
  float flow_m3s = input.state.outflow_m3s;
  bool is_above_allocation = false;
  if (group.is_resting() && !governor.is_spent() && rest_.can_stay(input, group, governor)) {
    peak_setting_ = 0;
  } else {
    // A reach that fills through its gates stores nothing while they are shut. While it is half empty, a
    // rested drive opens them without reserving the travel to close again.
    const bool must_fill =
        group.is_backed_up() && wear_.is_rested() && plan.free_volume_m3 > input.reach.full.volume_m3 / 2;
    const bool is_returning =
        rest_.is_return_due(input, group) && (!governor.has_excess() || group.is_backed_up()) &&
        (gate.target == 1 || must_fill || wear_.can_afford_move(gate.position, 1, MovePriority::kReleasing));
    move = is_returning ? move : choose_move(input, group, governor);
    const float present_m3s = group.get_present_flow_m3s();
    flow_m3s = move.setting == gate.position ? present_m3s : group.compute_flow_m3s(move.setting);
    is_above_allocation =
        std::max(flow_m3s, present_m3s) > ReleaseGovernor::add_tolerance(plan.allocation_m3s);
    // Gates that the guard is opening pass no more than this before the next decision.
    flow_m3s = move.setting == 1 ? std::min(flow_m3s, std::max(present_m3s, plan.inflow_m3s)) : flow_m3s;
  }
  dwell_time_s_ = move.setting == gate.target
                      ? dwell_time_s_ + input.elapsed_s
                      : input.elapsed_s - std::fabs(move.setting - gate.position) * wear_.get_stroke_s();
  visit_actuators(group.get_mask(), [&](size_t index) {
    proposal.set_setting(index, input.sample.actuators[index], move.setting, move.cause);
  });

  // Worn gates keep the flow of their pulses, so that P4 need not close them in between.
  time_since_pulse_s_ = governor.is_in_band() ? 0 : time_since_pulse_s_ + input.elapsed_s;
  if (time_since_pulse_s_ < kPulseMemoryS && wear_.is_worn() && flow_m3s > 0) {
    result.min_allocation_m3s = result.flow_m3s + flow_m3s;
  }
  // The label outlasts its cause a little, because each change of label costs a command.
  is_safety_ = is_above_allocation ? is_safety_ || governor.is_full() || input.is_taking_over
                                   : is_safety_ && governor.is_full();
  result.flow_m3s += flow_m3s;
  result.mean_flow_m3s += flow_m3s;
  result.is_holding |= move.setting < 1;
  result.is_safety |= is_safety_;
  result.is_still_closing |= is_above_allocation && !is_safety_;
}

GateDriver::Move GateDriver::choose_move(const DriveInput& input, const GateGroup& group,
                                         const ReleaseGovernor& governor) {
  const Decision decision = prepare_decision(input, group, governor);
  const float surge_time_s = input.reach.tuning.surge_time_s;
  const float floor_setting = decision.find_floor_setting();
  const float memory_s = surge_time_s + (input.reach.config.reach.pump_flow_m3s > 0 ? 2 : 1) *
                                            kPeakTimePerReversalS *
                                            static_cast<float>(wear_.get_reversal_count());
  smooth_value(peak_setting_, floor_setting, input.elapsed_s, memory_s);
  peak_setting_ = floor_setting + std::max(0.0F, peak_setting_ - floor_setting - 2 * kMinCodedFlowM3s);

  // The water gets time to answer a move.
  const ActuatorReading& gate = group.get_reading();
  const bool has_settled = gate.target == 1 ? gate.position == 1 : dwell_time_s_ >= surge_time_s;
  std::optional<Move> move = open_for_ceiling(decision);
  move = move ? move : close_for_governor(decision);
  move = move || !has_settled ? move : open_for_goal(decision);
  move = move || !has_settled ? move : close_for_floor(decision);
  // An opening that ends short of the previous target restricts the gates, and is logged as that.
  if (move && move->setting >= decision.setting && move->setting < gate.target &&
      move->cause != MoveCause::kAllocation) {
    move->cause = input.plan.get_closing_cause();
  }
  return move.value_or(Move{decision.setting, MoveCause::kAllocation});
}

GateDriver::Decision GateDriver::prepare_decision(const DriveInput& input, const GateGroup& group,
                                                  const ReleaseGovernor& governor) const {
  const auto& [reach, sample, state, plan, elapsed_s, is_taking_over] = input;
  const ActuatorReading& gate = group.get_reading();
  const float present_m3s = group.is_resting() ? group.compute_flow_m3s(1) : group.get_present_flow_m3s();
  // The guard's command to open fully ends where the gates have got to.
  const float setting = gate.target == 1 ? gate.position : gate.target;
  // Any storm takes two reversals.
  const float wear_fraction =
      static_cast<float>(std::max(0, wear_.get_reversal_count() - 2)) / (GateWear::kMaxReversalsPerHour - 2);
  const float band_m = plan.hold->get_band_height_m();
  const float span_m =
      std::min(band_m * std::lerp(kRestedFloorFraction, kWornFloorFraction, wear_fraction),
               reach.config.sensor_noise_m / kCeilingFraction + kBufferTimeS * present_m3s / state.area_m2);
  // The ceiling falls with the floor only as far as surges need. A wide tank cannot reach a lower one by
  // passing its inflow, so each reversal would cause the next.
  const float surge_m = reach.tuning.surge_time_s * present_m3s / reach.config.reach.chamber_area_m2;
  return {.input = input,
          .group = group,
          .governor = governor,
          .model = ReachModel(input, present_m3s),
          .setting = setting,
          .flow_m3s = setting == gate.position ? present_m3s : group.compute_flow_m3s(setting),
          .inflow_m3s = std::min(plan.inflow_m3s, governor.get_inflow_m3s()),
          .span_m = span_m,
          .margin_m = std::min(kCeilingFraction * span_m,
                               std::max(kCeilingFraction * kRestedFloorFraction * band_m, surge_m)),
          .is_under_limit = plan.hold->depth_m < reach.limit.depth_m};
}

// Only a surge toward the flood level opens the gates beyond what the governor backs, or whatever their wear.
std::optional<GateDriver::Move> GateDriver::open_for_ceiling(const Decision& decision) const {
  const DriveInput& input = decision.input;
  const ReleasePlan& plan = input.plan;
  const GateGroup& group = decision.group;
  const ReleaseGovernor& governor = decision.governor;
  const ReachModel& model = decision.model;
  const float ceiling_m = decision.is_under_limit ? plan.hold->depth_m : decision.get_ceiling_m();
  const bool can_reverse = wear_.can_afford_reversal(1, MovePriority::kProtective);
  const float pump_m3s = (1 - input.reach.tuning.gate_deadband) * model.compute_pump_flow_m3s();
  // The pool stays under the ceiling, and surges may use the height from there to the hold depth.
  const auto compute_opening_m3s = [&](float margin_m) {
    float flow_m3s = model.compute_pool_flow_m3s(ceiling_m - margin_m, decision.inflow_m3s);
    if (!governor.is_full()) {
      flow_m3s = std::min(flow_m3s, group.scale_flow_m3s(plan.allocation_m3s, ceiling_m - margin_m));
    }
    flow_m3s = std::max(flow_m3s, pump_m3s);
    flow_m3s =
        std::max(can_reverse ? flow_m3s : 0, model.compute_surge_flow_m3s(plan.hold->depth_m - margin_m));
    if (!decision.is_under_limit) {
      return flow_m3s;
    }
    // A crest hides the inflow that spills, so the gates search for it in steps.
    const bool can_search = governor.is_overfull() && dwell_time_s_ >= input.reach.tuning.surge_time_s;
    const float search_m3s = (1 + 2 * decision.get_min_step()) * decision.flow_m3s + kNegligibleFlowM3s;
    const float backed_m3s =
        std::max({plan.allocation_m3s, governor.is_full() ? governor.get_inflow_m3s() : 0,
                  can_search ? search_m3s : 0});
    return std::max(can_reverse ? std::min(flow_m3s, backed_m3s) : 0,
                    model.compute_surge_flow_m3s(input.reach.limit.depth_m));
  };
  const float step = decision.is_under_limit ? decision.get_min_step() : 0;
  if (compute_opening_m3s(0) <= (1 + step) * group.compute_flow_m3s(decision.setting, ceiling_m)) {
    return std::nullopt;
  }
  // The guard would open fully a decision later, by when a surge can have tripped the float.
  if (input.state.depth_m + input.state.rise_mps * convert_to_seconds(kActionPeriod) >
      input.reach.config.max_depth_m) {
    return Move{1, MoveCause::kPassInflow};
  }
  const float margin_m = decision.margin_m;
  const float opening_m3s = compute_opening_m3s(margin_m);
  return Move{std::max({decision.setting, decision.find_goal_setting(),
                        group.find_setting(opening_m3s, ceiling_m - margin_m)}),
              opening_m3s == pump_m3s ? MoveCause::kPumpReserve : input.get_level_cause()};
}

// Whatever the wear. Above the floor a surge may be under way, so the gates close only as far as the level
// stays under the ceiling.
std::optional<GateDriver::Move> GateDriver::close_for_governor(const Decision& decision) const {
  const DriveInput& input = decision.input;
  float max_m3s = decision.governor.get_max_flow_m3s();
  if (decision.flow_m3s <= max_m3s) {
    return std::nullopt;
  }
  max_m3s *= 1 - decision.get_min_step();
  const float floor_m = decision.is_under_limit ? input.reach.limit.depth_m : decision.get_floor_m();
  if (input.plan.hold->threshold_m + input.plan.overshoot_m > floor_m) {
    const float ceiling_m = std::max(floor_m, decision.get_ceiling_m());
    max_m3s = std::max(max_m3s, decision.model.compute_chamber_flow_m3s(ceiling_m));
    if (max_m3s >= decision.flow_m3s) {
      return std::nullopt;
    }
  }
  const float setting =
      std::max(decision.find_goal_setting(), std::min(peak_setting_, decision.group.find_setting(max_m3s)));
  return Move{std::min(decision.setting, setting), MoveCause::kAllocation};
}

// The opening goes in steps, so that the pressure can answer: the goal of a gate that has waited for a
// reversal can be several times what the next overflow passes.
std::optional<GateDriver::Move> GateDriver::open_for_goal(const Decision& decision) const {
  const ReleasePlan& plan = decision.input.plan;
  if (decision.flow_m3s >=
      (1 - compute_deadband(decision, 1)) * plan.goal_m3s - decision.compute_negligible_flow_m3s()) {
    return std::nullopt;
  }
  const float step_m3s = !plan.can_borrow
                             ? INFINITY
                             : std::max(decision.input.reach.config.reach.local_flow_m3s + kNegligibleFlowM3s,
                                        kOpeningStepFraction * decision.flow_m3s);
  const float setting = std::max(
      decision.setting, decision.group.find_setting(std::min(plan.goal_m3s, decision.flow_m3s + step_m3s)));
  const bool can_open = wear_.can_afford_move(decision.setting, setting, MovePriority::kReleasing);
  return Move{can_open ? setting : decision.setting, plan.get_opening_cause()};
}

// Toward the goal, as far as the recent peaks of the level would have stayed under the floor.
std::optional<GateDriver::Move> GateDriver::close_for_floor(const Decision& decision) const {
  const ReleasePlan& plan = decision.input.plan;
  const float deadband = compute_deadband(decision, -1);
  if (decision.flow_m3s <= std::min((1 + deadband) * plan.goal_m3s + decision.compute_negligible_flow_m3s(),
                                    ReleaseGovernor::add_tolerance(plan.allocation_m3s))) {
    return std::nullopt;
  }
  const float setting = std::max(peak_setting_, decision.find_goal_setting());
  if (setting >= decision.setting ||
      decision.group.compute_flow_m3s(setting) >= (1 - deadband / 2) * decision.flow_m3s ||
      !wear_.can_afford_move(decision.setting, setting, MovePriority::kStoring)) {
    return std::nullopt;
  }
  return Move{setting, plan.get_closing_cause()};
}

// As a part of the goal. A move that is no reversal has half of it.
float GateDriver::compute_deadband(const Decision& decision, int direction) const {
  return decision.input.reach.tuning.gate_deadband / (wear_.get_direction() == -direction ? 1 : 2);
}

}  // namespace stormmesh

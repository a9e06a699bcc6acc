#include "core/controller/control/pump_driver.h"

#include <algorithm>
#include <bit>

#include "core/controller/control/dry_range.h"
#include "core/protocol/pump_cycle.h"

namespace stormmesh {
namespace {

using Pump = PumpStation::Pump;

// From one decision to the first effect of the next.
constexpr float kReactionTimeS = 15;
// The starts of each hour that a start by choice leaves for the flood level: these in a nearly empty well,
// and one in a full one.
constexpr float kReservedStartCount = 3;
// A pump stops by choice only if a start is left in time for this multiple of the inflow.
constexpr float kInflowGrowthFactor = 2;
// A full well keeps free volume for its inflow, and for the largest pump upstream, over this time. With
// several pumps it does so over kReactionTimeS, because the guard would start them all at once.
constexpr float kLonePumpReserveS = 8;
constexpr float kMaxWellReserveFraction = 0.1F;
// Cancels the margin of PumpStation::start_depth_m, and covers as much noise.
constexpr float kEarlyStartNoiseFactor = 4;
// A well holds water back from this far over the model's start depth.
constexpr float kStoredHeightM = 0.1F;
// The longest that the spacing of starts keeps a pump off.
constexpr float kMaxPacedRestS = 900;
// A site that stores water starts a pump only for a goal of one usual run within the horizon, or of a run of
// this length. The usual run of a wide well can exceed all that the sewer below passes in that time.
constexpr float kWorthwhileRunS = 300;
// A well demands flow for its volume this long before it reaches the start depth.
constexpr float kDemandLeadTimeS = 600;
// Dry weather that needs longer than this to fill a well from its stop depth restores no cycle.
constexpr float kMaxDryCycleS = 24 * kSecondsPerHour;
// The inflow of a storm has ended once the pumps of such a well have rested for this long.
constexpr Duration kFinalRunDelay = std::chrono::hours(4);

bool have_pumps_rested(const Sample& sample, ActuatorMask pumps) {
  bool have_rested = true;
  visit_actuators(pumps, [&](size_t index) {
    const ActuatorReading& pump = sample.actuators[index];
    have_rested &= pump.target == 0 && Duration(sample.time_ms - pump.run_state_since_ms) >= kFinalRunDelay;
  });
  return have_rested;
}

}  // namespace

struct PumpDriver::Decision {
  const DriveInput& input;
  const ReleaseGovernor& governor;
  const PumpStation& station;
  float gate_flow_m3s;
  float free_m3;     // Up to the level from which the pumps must run.
  float inflow_m3s;  // The highest of the recent estimates.
  bool is_final_run_due;

  float compute_usable_m3(float dry_depth_m) const {
    return dry_depth_m < 0
               ? INFINITY
               : input.state.volume_m3 - input.reach.config.reach.volumes_m3.interpolate(dry_depth_m);
  }
  // The reserve can begin under the full band. No exemption backs a run there, so an excess rules it out.
  bool is_limit_imminent() const {
    const ReleasePlan& plan = input.plan;
    return plan.overshoot_m > 0
               ? input.state.rise_mps > 0 || station.flow_m3s == 0
               : free_m3 < 0 && (plan.inflow_m3s > station.flow_m3s || station.flow_m3s == 0) &&
                     (governor.is_full() || !governor.has_excess());
  }
  // Whether the pumps can lift `flow_m3s` again by the time that it has refilled the well.
  bool can_restart_in_time(float flow_m3s, StartKind kind) const {
    const float fill_rate_m3s = flow_m3s - (station.flow_m3s - station.next_to_stop->flow_m3s);
    return fill_rate_m3s <= 0 ||
           station.sum_available_flows_m3s(station.next_to_stop, free_m3 / fill_rate_m3s - kReactionTimeS,
                                           kind) >= std::min(flow_m3s, station.capacity_m3s);
  }
  bool exceeds_governor() const { return station.flow_m3s + gate_flow_m3s > governor.get_max_flow_m3s(); }
};

void PumpDriver::drive(const DriveInput& input, ActuatorMask pumps, const ReleaseGovernor& governor,
                       float gate_flow_m3s, Proposal& proposal, DriveResult& result) {
  const auto& [reach, sample, state, plan, elapsed_s, is_taking_over] = input;
  const ReachConfig& config = reach.config.reach;
  goal_excess_m3_ -=
      (plan.is_holding || !plan.can_borrow ? plan.goal_m3s : std::max(plan.goal_m3s, config.local_flow_m3s)) *
      elapsed_s;
  allocation_excess_m3_ -= plan.allocation_m3s * elapsed_s;
  const bool is_final_run_due = needs_final_run_ && !plan.is_holding && have_pumps_rested(sample, pumps);
  if (!is_final_run_due && can_stay_idle(input, pumps)) {
    is_safety_ = is_run_inherited_ = has_start_flooded_ = false;
  } else {
    const PumpStation station(input, pumps, starts_);
    const float reserve_s = std::has_single_bit(pumps) ? kLonePumpReserveS : kReactionTimeS;
    const float reserve_m3 = std::min(reserve_s * (plan.inflow_m3s + config.pump_flow_m3s),
                                      kMaxWellReserveFraction * reach.full.volume_m3);
    const bool is_run_young = station.running_count > 0 &&
                              station.last_start_age_s < 2 * reach.tuning.inflow_time_s + station.min_run_s;
    switch_pumps({input, governor, station, gate_flow_m3s, plan.free_volume_m3 - reserve_m3,
                  std::max(plan.inflow_m3s, is_run_young ? start_inflow_m3s_ : 0), is_final_run_due},
                 proposal, result);
  }
  goal_excess_m3_ = std::max(0.0F, goal_excess_m3_);
  allocation_excess_m3_ = std::max(0.0F, allocation_excess_m3_);
  const bool is_stored = state.depth_m > start_depth_m_ + kStoredHeightM;
  result.is_holding |= is_stored;
  const float steady_m3s = plan.inflow_m3s - std::max(0.0F, plan.free_volume_m3) / reach.tuning.horizon_s;
  const float mean_m3s =
      std::max(is_stored ? plan.goal_m3s : std::min(plan.goal_m3s, plan.inflow_m3s), steady_m3s);
  result.mean_flow_m3s += std::min(mean_m3s, config.outlet_flow_m3s);
}

bool PumpDriver::is_awaiting_start_depth(const Sample& sample, const ReachState& state,
                                         ActuatorMask pumps) const {
  bool is_running = false;
  visit_actuators(pumps, [&](size_t index) { is_running |= sample.actuators[index].target > 0; });
  return !is_running && state.depth_m < start_depth_m_;
}

bool PumpDriver::is_start_distant(const ReachConstants& reach, const Sample& sample, const ReachState& state,
                                  ActuatorMask pumps) const {
  return is_awaiting_start_depth(sample, state, pumps) &&
         !(needs_final_run_ && have_pumps_rested(sample, pumps)) &&
         reach.config.reach.volumes_m3.interpolate(start_depth_m_) - state.volume_m3 >
             kDemandLeadTimeS * state.inflow_m3s;
}

// Most of the time no pump runs and none is due, which needs neither ratings nor limits.
bool PumpDriver::can_stay_idle(const DriveInput& input, ActuatorMask pumps) const {
  return is_awaiting_start_depth(input.sample, input.state, pumps) && input.plan.overshoot_m <= 0 &&
         input.plan.free_volume_m3 > 0;
}

void PumpDriver::switch_pumps(const Decision& decision, Proposal& proposal, DriveResult& result) {
  const DriveInput& input = decision.input;
  const PumpStation& station = decision.station;
  start_depth_m_ = station.first_start_depth_m;
  // No grant backs the minimum run of a pump that the law did not start.
  is_safety_ |= input.is_taking_over && station.flow_m3s > input.plan.allocation_m3s;
  is_run_inherited_ =
      (is_run_inherited_ || input.is_taking_over) && station.flow_m3s > input.plan.allocation_m3s;
  // A start against a surcharged pipe can flood the outlet for a few seconds, and so would each further one.
  // That run drains the well, with the allocation for it, unless the steady flow floods the outlet too.
  has_start_flooded_ = station.running_count > 0 && (station.last_start_age_s < 2 * kReactionTimeS
                                                         ? has_start_flooded_ || station.is_outlet_flooded
                                                         : has_start_flooded_ && !station.is_outlet_flooded);
  goal_excess_m3_ += station.flow_m3s * input.elapsed_s;
  allocation_excess_m3_ =
      std::min(allocation_excess_m3_ + station.flow_m3s * input.elapsed_s, station.tolerance_m3);

  float min_allocation_m3s = station.compute_min_allocation_m3s(station.flow_m3s);
  std::optional<Switch> choice = choose_stop(decision, result);
  if (decision.is_limit_imminent() && decision.compute_usable_m3(station.dry_depth_m) > 0) {
    // The estimated rise lags, so the last start gets time to show its effect.
    const bool can_start = station.next_to_start != nullptr && station.last_start_age_s > kReactionTimeS &&
                           decision.compute_usable_m3(station.next_to_start->dry_depth_m) > 0;
    choice = can_start ? std::optional(Switch{station.next_to_start, input.get_level_cause()}) : std::nullopt;
    is_safety_ = true;
  } else if (!choice && !is_safety_) {
    choice = choose_start(decision, min_allocation_m3s);
  }

  float flow_m3s = station.flow_m3s;
  if (choice) {
    const Pump& pump = *choice->pump;
    proposal.set_setting(pump.index, input.sample.actuators[pump.index], pump.is_running ? 0 : 1,
                         choice->cause);
    flow_m3s += pump.is_running ? -pump.flow_m3s : pump.flow_m3s;
    if (!pump.is_running) {
      start_inflow_m3s_ = input.plan.inflow_m3s;
      was_start_forced_ = decision.is_limit_imminent();
      needs_final_run_ &= input.state.depth_m > station.first_start_depth_m || !decision.is_final_run_due;
    }
  }
  const bool is_cycle_shifted =
      input.state.depth_m > station.first_start_depth_m + kStoredHeightM ||
      (flow_m3s < station.flow_m3s && input.state.depth_m > station.stop_depth_m + kStoredHeightM);
  needs_final_run_ |=
      is_cycle_shifted && input.reach.config.reach.dry_flow_m3s * kMaxDryCycleS < station.usual_volume_m3;
  const bool is_above_allocation = flow_m3s > input.plan.allocation_m3s + 1e-6F;
  is_safety_ = is_safety_ && is_above_allocation;
  const float demand_m3s = std::max(min_allocation_m3s, has_start_flooded_ ? flow_m3s : 0);
  result.min_allocation_m3s = demand_m3s > 0 ? result.flow_m3s + demand_m3s : 0;
  result.flow_m3s += flow_m3s;
  result.is_safety |= is_safety_;
  result.is_still_closing |=
      is_above_allocation && !is_safety_ && input.plan.allocation_m3s < min_allocation_m3s;
}

// A run that has served its purpose goes on until the next start can keep its distance, or the governor ends
// it. If a full well has taken the last start, the site hands its running pumps over instead, since the float
// would restart them.
std::optional<PumpDriver::Switch> PumpDriver::choose_stop(const Decision& decision, DriveResult& result) {
  const auto& [reach, sample, state, plan, elapsed_s, is_taking_over] = decision.input;
  const PumpStation& station = decision.station;
  const float run_m3 = std::max(station.flow_m3s * station.min_run_s, station.usual_volume_m3);
  goal_excess_m3_ = std::min(goal_excess_m3_, run_m3);
  if (station.next_to_stop == nullptr) {
    return std::nullopt;
  }
  // A pump that the model never stops rests by running. Each stop would store enough to cause the next one.
  const bool is_resting =
      station.first_start_depth_m == 0 && !plan.is_holding &&
      state.volume_m3 - kMaxPacedRestS * plan.goal_m3s < compute_max_dry_volume_m3(reach.config.reach);
  // The excess only chooses between the two numbers of pumps around the goal. Beyond them its lag would make
  // the pressure downstream oscillate.
  const bool has_met_goal =
      !is_resting && !has_start_flooded_ &&
      (goal_excess_m3_ >= run_m3 || station.flow_m3s - station.next_to_stop->flow_m3s >= plan.goal_m3s);
  if (decision.compute_usable_m3(station.dry_depth_m) <
      (station.flow_m3s - plan.inflow_m3s) * kReactionTimeS) {
    return Switch{station.next_to_stop, MoveCause::kEquipmentProtection};
  }
  const float run_on_m3 = (station.flow_m3s - plan.allocation_m3s) * (kRunOnTimeS + elapsed_s);
  const bool has_used_allocation = is_safety_ || allocation_excess_m3_ + run_on_m3 > station.tolerance_m3;
  const bool is_drained = state.depth_m < station.stop_depth_m;
  const bool is_spent = has_used_allocation || has_met_goal || is_drained;
  if (is_spent && decision.free_m3 > 0 &&
      decision.can_restart_in_time(decision.inflow_m3s, StartKind::kRegular) &&
      decision.can_restart_in_time(kInflowGrowthFactor * decision.inflow_m3s, StartKind::kAny)) {
    return Switch{station.next_to_stop, is_drained            ? MoveCause::kPumpCycle
                                        : has_used_allocation ? MoveCause::kAllocation
                                                              : plan.get_closing_cause()};
  }
  if (decision.exceeds_governor() || (is_run_inherited_ && !decision.governor.is_full())) {
    if (was_start_forced_ && station.spare_start_count == 0 &&
        !decision.can_restart_in_time(decision.inflow_m3s, StartKind::kAny)) {
      result.is_out_of_starts = true;
      return std::nullopt;
    }
    return Switch{station.next_to_stop, MoveCause::kAllocation};
  }
  is_safety_ |= has_used_allocation;
  return std::nullopt;
}

// Sets `min_allocation_m3s` to what a start needs, whether or not the allocation covers it.
std::optional<PumpDriver::Switch> PumpDriver::choose_start(const Decision& decision,
                                                           float& min_allocation_m3s) const {
  const auto& [reach, sample, state, plan, elapsed_s, is_taking_over] = decision.input;
  const PumpStation& station = decision.station;
  const Pump* const pump = station.next_to_start;
  const float start_depth_m =
      decision.is_final_run_due ? station.stop_depth_m + kEarlyStartNoiseFactor * reach.config.sensor_noise_m
                                : station.start_depth_m;
  if (pump == nullptr || state.depth_m <= start_depth_m) {
    return std::nullopt;
  }
  const float flow_m3s = station.flow_m3s + pump->flow_m3s;
  const bool is_due =
      (goal_excess_m3_ <= 0 || plan.goal_m3s >= flow_m3s) && pump->paced_wait_s == 0 &&
      (!plan.is_holding || plan.goal_m3s * reach.tuning.horizon_s >
                               std::min(station.usual_volume_m3, kWorthwhileRunS * pump->flow_m3s)) &&
      (station.running_count == 0 || plan.goal_m3s > station.flow_m3s);
  const float free_fraction = 1 - state.depth_m / reach.config.reach.full_depth_m;
  const float excess_inflow_m3s = kInflowGrowthFactor * plan.inflow_m3s - station.flow_m3s;
  const bool can_spare_start =
      static_cast<float>(pump->spare_start_count) > std::max(1.0F, free_fraction * kReservedStartCount) ||
      (pump->following_wait_s < kSecondsPerHour / 4 &&
       excess_inflow_m3s * pump->following_wait_s < decision.free_m3);
  const bool has_water = decision.compute_usable_m3(pump->dry_depth_m) >
                         std::max(0.0F, flow_m3s - plan.inflow_m3s) * station.min_run_s;
  if (!is_due || !can_spare_start || !has_water || allocation_excess_m3_ > 0 ||
      decision.governor.has_excess()) {
    return std::nullopt;
  }
  min_allocation_m3s = station.compute_min_allocation_m3s(flow_m3s);
  if (plan.allocation_m3s < min_allocation_m3s) {
    return std::nullopt;
  }
  return Switch{pump, state.depth_m < station.start_depth_m + kStoredHeightM ? MoveCause::kPumpCycle
                                                                             : plan.get_opening_cause()};
}

}  // namespace stormmesh

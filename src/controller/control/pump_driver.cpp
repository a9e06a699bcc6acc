#include "controller/control/pump_driver.h"

#include <algorithm>
#include <optional>

namespace stormmesh {
namespace {

// From one decision to the first effect of the next.
constexpr float kReactionTimeS = 15;
// The starts of each hour that a nearly empty well may not use.
constexpr int kReservedStartCount = 2;
// Cycles at the safety limit are this much longer than the starts per hour require.
constexpr float kCycleMargin = 1.3F;
// A pump with no start left stops only if the well could take this multiple of the inflow for half an hour.
constexpr float kInflowGrowthFactor = 2;
constexpr float kDryRunNoiseFactor = 4;
// P4: if an outage comes just before the decision to stop a pump, it runs on for up to this long.
constexpr float kRunOnTimeS = convert_to_seconds(kHeartbeatTimeout + kActionPeriod);

struct Candidate {
  size_t index = 0;
  float flow_m3s = 0;
  int spare_start_count = 0;
};

// One decision's view of the pumps.
struct Station {
  Station(const SiteConfig& config, ActuatorMask pumps, const Sample& sample, float depth_m) {
    visit_actuators(pumps, [&](size_t index) { add_pump(config.actuators[index], index, sample, depth_m); });
  }

  void add_pump(const ActuatorConfig& pump, size_t index, const Sample& sample, float depth_m) {
    const ActuatorLimits& limits = pump.limits;
    const ActuatorReading& reading = sample.actuators[index];
    const Duration time_in_state{sample.time_ms - reading.run_state_since_ms};
    const Candidate candidate{index, pump.rating.compute_flow_m3s(1, depth_m, reading.downstream_depth_m),
                              limits.max_starts_per_hour - reading.starts_in_last_hour};
    const bool is_running = reading.target > 0;
    std::optional<Candidate>& best = is_running ? next_to_stop : next_to_start;
    const bool is_ready = is_running ? time_in_state >= limits.min_run
                                     : time_in_state >= limits.min_rest && candidate.spare_start_count > 0;
    if (is_ready && (!best || candidate.spare_start_count > best->spare_start_count)) {
      best = candidate;
    }
    if (is_running) {
      flow_m3s += candidate.flow_m3s;
      last_start_age_s = std::min(last_start_age_s, convert_to_seconds(time_in_state));
    }
    // At half duty, the worst case, a cycle lasts four times as long as the pump takes to lift this.
    const float min_cycle_s = kSecondsPerHour / std::max<float>(1, limits.max_starts_per_hour);
    min_run_s = std::max(min_run_s, convert_to_seconds(limits.min_run));
    min_rest_s = std::max(min_rest_s, convert_to_seconds(limits.min_rest));
    tolerance_m3 += candidate.flow_m3s * std::max(convert_to_seconds(limits.min_run), min_cycle_s / 4);
    const float burst_s = std::max(min_run_s, min_cycle_s / 4 - convert_to_seconds(kHeartbeatTimeout));
    cycle_volume_m3 = std::max(cycle_volume_m3, candidate.flow_m3s * burst_s);
    starts_per_hour += limits.max_starts_per_hour;
    dry_run_depth_m = std::max(dry_run_depth_m, limits.dry_run_depth_m);
  }

  // P4: the least allocation under which a minimum run at `pumped_m3s`, and `run_on_s` more, stays within the
  // tolerance.
  float compute_min_allocation_m3s(float pumped_m3s, float run_on_s) const {
    return pumped_m3s - tolerance_m3 / std::max(min_run_s + run_on_s, 1.0F);
  }

  std::optional<Candidate> next_to_start;
  std::optional<Candidate> next_to_stop;
  float flow_m3s = 0;
  float cycle_volume_m3 = 0;
  float tolerance_m3 = 0;  // P4: how far the pumps may run ahead of the allocation.
  float dry_run_depth_m = 0;
  float min_run_s = 0;
  float min_rest_s = 0;
  float last_start_age_s = kSecondsPerHour;
  float starts_per_hour = 0;
};

bool is_limit_imminent(const Station& station, const ReleasePlan& plan, const ReachState& state) {
  const float fill_rate_m3s = plan.inflow_m3s - station.flow_m3s;
  return plan.overshoot_m > 0 ? state.rise_mps > 0 || station.flow_m3s == 0
                              : state.hold_free_volume_m3 < 0 && fill_rate_m3s > 0;
}

// Whether a pump will be able to start again by the time that the well has refilled.
bool can_stop_safely(const Station& station, const ReleasePlan& plan, float free_volume_m3) {
  const float remaining_m3s = station.flow_m3s - station.next_to_stop->flow_m3s;
  if (station.next_to_stop->spare_start_count <= 0) {
    // The others' starts are no substitute, because the inflow may grow to need every pump.
    const float standby_m3s = station.next_to_start ? station.next_to_start->flow_m3s : 0;
    const float shortfall_m3s = kInflowGrowthFactor * plan.inflow_m3s - remaining_m3s - standby_m3s;
    if (shortfall_m3s * kSecondsPerHour / 2 > free_volume_m3) {
      return false;
    }
  }
  const float fill_rate_m3s = plan.inflow_m3s - remaining_m3s;
  if (fill_rate_m3s <= 0) {
    return free_volume_m3 > 0;
  }
  const float refill_time_s = free_volume_m3 / fill_rate_m3s;
  const float min_cycle_s = kCycleMargin * kSecondsPerHour / station.starts_per_hour;
  return refill_time_s > (station.next_to_start ? 0 : station.min_rest_s) + 2 * kReactionTimeS &&
         station.last_start_age_s + refill_time_s > min_cycle_s;
}

// Whether the well holds enough for one more pump's minimum run, and for a cycle of full length. The
// last starts of the hour are kept for ever higher levels.
bool is_start_worthwhile(const Station& station, const ReleasePlan& plan, float usable_m3,
                         float depth_fraction) {
  const Candidate& pump = *station.next_to_start;
  const float drawdown_m3s = station.flow_m3s + pump.flow_m3s - plan.inflow_m3s;
  return static_cast<float>(pump.spare_start_count) > (1 - depth_fraction) * (kReservedStartCount + 1) &&
         usable_m3 > station.cycle_volume_m3 && usable_m3 > drawdown_m3s * station.min_run_s &&
         (station.flow_m3s == 0 || plan.needed_m3s > station.flow_m3s);
}

}  // namespace

void PumpDriver::drive(const DriveInput& input, ActuatorMask pumps, Proposal& proposal, DriveResult& result) {
  const float credit_m3 = credit_m3_ + input.plan.allowed_m3s * input.elapsed_s;
  if (can_stay_idle(input, pumps, credit_m3)) {
    credit_m3_ = std::min(credit_m3, cycle_volume_m3_);
    is_safety_ = false;
  } else {
    switch_pumps(input, pumps, proposal, result);
  }
}

// Most of the time no pump runs and none is due, which needs neither ratings nor limits.
bool PumpDriver::can_stay_idle(const DriveInput& input, ActuatorMask pumps, float credit_m3) const {
  bool is_running = false;
  visit_actuators(pumps, [&](size_t index) { is_running |= input.sample.actuators[index].target > 0; });
  return !is_running && input.plan.overshoot_m <= 0 && input.state.hold_free_volume_m3 >= 0 &&
         std::min(credit_m3, compute_usable_m3(input.state)) < cycle_volume_m3_ && !input.is_taking_over;
}

void PumpDriver::switch_pumps(const DriveInput& input, ActuatorMask pumps, Proposal& proposal,
                              DriveResult& result) {
  const auto& [reach, sample, state, plan, elapsed_s, is_taking_over] = input;
  const Station station(reach.config, pumps, sample, state.depth_m);
  cycle_volume_m3_ = station.cycle_volume_m3;
  stop_depth_m_ = station.dry_run_depth_m + kDryRunNoiseFactor * reach.config.sensor_noise_m;
  // No grant backs the minimum run of a pump that the law did not start.
  if (is_taking_over && station.flow_m3s > 0) {
    credit_m3_ = 0;
    is_safety_ = true;
  }
  const float surplus_m3s = plan.allowed_m3s - station.flow_m3s;
  credit_m3_ = std::clamp(credit_m3_ + surplus_m3s * elapsed_s, 0.0F, cycle_volume_m3_);
  const float usable_m3 = compute_usable_m3(state);
  const bool is_emptying = usable_m3 < (station.flow_m3s - plan.inflow_m3s) * kReactionTimeS;
  const float run_on_s = plan.can_borrow ? kRunOnTimeS : reach.tuning.local_run_on_s;
  const float excess_m3 = cycle_volume_m3_ - credit_m3_ + (station.flow_m3s - plan.allocation_m3s) * run_on_s;
  const bool is_run_spent = credit_m3_ + surplus_m3s * kReactionTimeS < 0 || excess_m3 > station.tolerance_m3;

  float flow_m3s = station.flow_m3s;
  const auto switch_pump = [&](const Candidate& pump, bool is_start) {
    proposal.set_setting(pump.index, input.sample.actuators[pump.index], is_start ? 1 : 0);
    flow_m3s += is_start ? pump.flow_m3s : -pump.flow_m3s;
  };
  float min_allocation_m3s = is_safety_ ? 0 : station.compute_min_allocation_m3s(flow_m3s, run_on_s);
  if (is_limit_imminent(station, plan, state) && usable_m3 > 0) {
    // The estimated rise lags, so the last start gets time to show its effect.
    if (station.next_to_start && station.last_start_age_s > kReactionTimeS) {
      switch_pump(*station.next_to_start, true);
    }
    is_safety_ = true;
  } else if (station.next_to_stop && (is_emptying || is_run_spent)) {
    if (is_emptying || can_stop_safely(station, plan, state.hold_free_volume_m3)) {
      switch_pump(*station.next_to_stop, false);
    } else {
      is_safety_ = true;
    }
  } else if (station.next_to_start && credit_m3_ == cycle_volume_m3_ && surplus_m3s > 0 &&
             is_start_worthwhile(station, plan, usable_m3, state.depth_m / reach.config.reach.full_depth_m)) {
    min_allocation_m3s =
        station.compute_min_allocation_m3s(flow_m3s + station.next_to_start->flow_m3s, run_on_s);
    if (plan.allocation_m3s >= min_allocation_m3s) {
      switch_pump(*station.next_to_start, true);
    }
  }
  const bool is_above_allocation = flow_m3s > plan.allocation_m3s + 1e-6F;
  is_safety_ = is_safety_ && is_above_allocation;
  result.min_allocation_m3s = min_allocation_m3s > 0 ? result.flow_m3s + min_allocation_m3s : 0;
  result.flow_m3s += flow_m3s;
  result.is_safety |= is_safety_;
  result.is_still_closing |= is_above_allocation && !is_safety_ && credit_m3_ == 0;
}

}  // namespace stormmesh

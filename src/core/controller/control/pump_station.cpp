#include "core/controller/control/pump_station.h"

#include <algorithm>

#include "core/protocol/pump_cycle.h"

namespace stormmesh {
namespace {

// The model's first pump makes this many more starts in an hour before another takes its turn.
constexpr int kLeadStartCount = 2;
// Pumps whose flows differ by less than this part take turns.
constexpr float kTwinFlowFraction = 0.2F;
// Starts by choice are this much further apart than the starts per hour require.
constexpr float kCycleMargin = 1.15F;
// A reading within this many standard deviations of sensor noise of a depth may be at that depth.
constexpr float kNoiseMarginFactor = 4;
// An hour, and the delay from a decision to the start.
constexpr float kStartWindowS = 3620;

}  // namespace

PumpStation::PumpStation(const DriveInput& input, ActuatorMask pumps, const StartHistory& starts) {
  const SiteConfig& config = input.reach.config;
  std::array<const ActuatorConfig*, kMaxActuators> stages{};
  size_t count = 0;
  visit_actuators(pumps, [&](size_t index) {
    size_t position = count++;
    for (; position > 0 && stages[position - 1]->start_depth_m > config.actuators[index].start_depth_m;
         --position) {
      stages[position] = stages[position - 1];
    }
    stages[position] = &config.actuators[index];
  });
  for (const ActuatorConfig* pump : std::span(stages).first(count)) {
    add_pump(input, pump - config.actuators.data(), starts);
  }
  // The margins keep sensor noise from shortening a cycle.
  start_depth_m = stages[std::min(running_count, count - 1)]->start_depth_m + 2 * config.sensor_noise_m;
  stop_depth_m = stages[std::max<size_t>(running_count, 1) - 1]->stop_depth_m - config.sensor_noise_m;
  first_start_depth_m = stages[0]->start_depth_m;
  usual_volume_m3 = config.reach.volumes_m3.interpolate(first_start_depth_m) -
                    config.reach.volumes_m3.interpolate(stages[0]->stop_depth_m);
}

void PumpStation::add_pump(const DriveInput& input, size_t index, const StartHistory& starts) {
  const ActuatorConfig& config = input.reach.config.actuators[index];
  const ActuatorLimits& limits = config.limits;
  const int64_t time_ms = input.sample.time_ms;
  const ActuatorReading& reading = input.sample.actuators[index];
  const float time_in_state_s = convert_to_seconds(Duration(time_ms - reading.run_state_since_ms));
  const float noise_m = kNoiseMarginFactor * input.reach.config.sensor_noise_m;

  Pump& pump = pumps_[pump_count_++];
  pump = {.index = index,
          .is_running = reading.target > 0,
          .flow_m3s = config.rating.compute_flow_m3s(1, input.state.depth_m, reading.downstream_depth_m),
          .dry_depth_m = limits.dry_run_depth_m + noise_m,
          .spare_start_count = limits.max_starts_per_hour - reading.starts_in_last_hour};
  pump.start_wait_s =
      std::max(0.0F, convert_to_seconds(limits.min_rest) - (pump.is_running ? 0 : time_in_state_s));
  // Starts before this boot are not recorded, but each is older than the pump's present state.
  const auto find_age_s = [&](size_t count) {
    return std::max(starts.find_start_age_s(time_ms, index, count, kStartWindowS), time_in_state_s);
  };
  const float expiry_s = std::max(0.0F, kStartWindowS - find_age_s(reading.starts_in_last_hour));
  pump.start_wait_s = std::max(pump.start_wait_s, pump.spare_start_count > 0 ? 0 : expiry_s);
  const float cycle_s = kCycleMargin * kSecondsPerHour / limits.max_starts_per_hour;
  pump.following_wait_s = std::max(cycle_s, pump.spare_start_count > 1 ? 0 : expiry_s);
  pump.paced_wait_s =
      std::max(pump.start_wait_s, reading.starts_in_last_hour > 0 ? cycle_s - find_age_s(1) : 0);

  const Pump*& best = pump.is_running ? next_to_stop : next_to_start;
  const bool is_ready =
      pump.is_running ? time_in_state_s >= convert_to_seconds(limits.min_run) : pump.start_wait_s == 0;
  const bool is_twin =
      best != nullptr && std::fabs(pump.flow_m3s - best->flow_m3s) <= kTwinFlowFraction * best->flow_m3s;
  const auto is_better_twin = [&] {
    if (pump.is_running) {
      return pump.spare_start_count > best->spare_start_count;
    }
    return best->paced_wait_s > 0
               ? pump.paced_wait_s < best->paced_wait_s
               : pump.paced_wait_s == 0 && pump.spare_start_count > best->spare_start_count + kLeadStartCount;
  };
  if (is_ready && (best == nullptr || (is_twin ? is_better_twin() : pump.is_running))) {
    best = &pump;
  }
  if (pump.is_running) {
    ++running_count;
    dry_depth_m = std::max(dry_depth_m, pump.dry_depth_m);
    flow_m3s += pump.flow_m3s;
    is_outlet_flooded |= reading.downstream_depth_m + noise_m > config.outlet_rim_depth_m.value_or(INFINITY);
    last_start_age_s = std::min(last_start_age_s, time_in_state_s);
  }
  spare_start_count += std::max(0, pump.spare_start_count);
  capacity_m3s += pump.flow_m3s;
  min_run_s = std::max(min_run_s, convert_to_seconds(limits.min_run));
  tolerance_m3 += pump.flow_m3s * get_tolerated_run_s(limits);
}

float PumpStation::sum_available_flows_m3s(const Pump* stopped, float delay_s, StartKind kind) const {
  float sum_m3s = 0;
  for (const Pump& pump : std::span(pumps_).first(pump_count_)) {
    const bool is_larger = pump.flow_m3s > (1 + kTwinFlowFraction) * stopped->flow_m3s;
    const bool can_start = kind == StartKind::kRegular ? pump.paced_wait_s <= delay_s && !is_larger
                                                       : pump.start_wait_s <= delay_s;
    sum_m3s += (pump.is_running && &pump != stopped) || can_start ? pump.flow_m3s : 0;
  }
  return sum_m3s;
}

float PumpStation::compute_min_allocation_m3s(float pumped_m3s) const {
  return compute_run_allocation_m3s(pumped_m3s, min_run_s, tolerance_m3);
}

}  // namespace stormmesh

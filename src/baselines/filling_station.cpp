#include "baselines/filling_station.h"

#include <algorithm>
#include <cmath>

namespace stormmesh {
namespace {

// Under this target the way to the plant has spare flow, so everything drains.
constexpr float kDrainingTarget = 0.02F;
// Between the start and stop depths of a pump that has none in the model.
constexpr float kDefaultPumpRangeM = 0.2F;
// A shallow site keeps most of its depth for storage, whatever the tuned margin.
constexpr float kMaxMarginFraction = 0.25F;
constexpr float kMinSettingStep = 0.005F;
constexpr int kBisectionCount = 12;
constexpr int64_t kHourMs = 3'600'000;

float find_setting(const Rating& rating, float flow_m3s, float depth_m, float downstream_depth_m) {
  float low = 0;
  float high = 1;
  if (rating.compute_flow_m3s(high, depth_m, downstream_depth_m) <= flow_m3s) {
    return high;
  }
  for (int iteration = 0; iteration < kBisectionCount; ++iteration) {
    const float middle = (low + high) / 2;
    (rating.compute_flow_m3s(middle, depth_m, downstream_depth_m) < flow_m3s ? low : high) = middle;
  }
  return low;
}

}  // namespace

float compute_filling_degree(const SiteConfig& config, float depth_m) {
  const ReachConfig& reach = config.reach;
  const float full_volume_m3 = reach.volumes_m3.interpolate(reach.full_depth_m);
  if (full_volume_m3 <= 0) {
    return std::min(depth_m / reach.full_depth_m, 1.0F);
  }
  return std::min(reach.volumes_m3.interpolate(depth_m) / full_volume_m3, 1.0F);
}

FillingStation::FillingStation(const City& city, const SiteConfig& config, const EqualFillingTuning& tuning)
    : config_(config), tuning_(tuning), node_(city.sites[config.site].node), guard_(config) {
  for (size_t index = 0; index < config.actuators.size(); ++index) {
    const Link& link = city.model.links[city.sites[config.site].actuators[index].link];
    const ActuatorConfig& equipment = config.actuators[index];
    Actuator& actuator = actuators_.emplace_back();
    actuator.downstream_node = link.to_node;
    actuator.closing_reversals_ms.fill(kNeverMs);
    actuator.shutoff_depth_m = std::max<float>(link.pump.shutoff_depth_m, equipment.limits.dry_run_depth_m);
    actuator.startup_depth_m = link.pump.startup_depth_m > actuator.shutoff_depth_m
                                   ? static_cast<float>(link.pump.startup_depth_m)
                                   : actuator.shutoff_depth_m + kDefaultPumpRangeM;
    if (equipment.limits.kind == ActuatorKind::kGate && !equipment.is_diversion) {
      gate_rated_flow_m3s_ += equipment.rated_flow_m3s;
    }
  }
  for (size_t index = 0; index < actuators_.size(); ++index) {
    for (size_t other = 0; other < actuators_.size(); ++other) {
      const bool starts_earlier = std::pair(actuators_[other].startup_depth_m, other) <
                                  std::pair(actuators_[index].startup_depth_m, index);
      actuators_[index].rank += config.actuators[other].limits.kind == ActuatorKind::kPump && starts_earlier;
    }
  }
}

void FillingStation::issue_commands(Plant& plant, float target) {
  const std::span<const float> depths_m = plant.get_hydraulics().get_node_depths_m();
  Sample sample = plant.read_sample(config_.site);
  sample.depth_m = depths_m[node_];
  const Conditions conditions{sample, depths_m, target,
                              compute_filling_degree(config_, sample.depth_m) - target};
  for (size_t index = 0; index < actuators_.size(); ++index) {
    const bool is_pump = config_.actuators[index].limits.kind == ActuatorKind::kPump;
    const Request request{.setting = is_pump ? choose_pump_setting(index, conditions)
                                             : choose_gate_setting(index, conditions)};
    std::optional<Command> command = guard_.vet_request(index, request, sample, Duration(0), true);
    if (!command) {
      continue;
    }
    command->key = {.epoch = 1, .sequence = ++command_count_};
    plant.apply_command(config_.site, *command, sample.time_ms);
    const float position = sample.actuators[index].position;
    if (command->value != position) {
      record_direction(actuators_[index], command->value > position, sample.time_ms);
    }
  }
}

float FillingStation::choose_gate_setting(uint8_t index, const Conditions& conditions) const {
  const ActuatorConfig& gate = config_.actuators[index];
  const Actuator& state = actuators_[index];
  const ActuatorReading& reading = conditions.sample.actuators[index];
  const float depth_m = conditions.sample.depth_m;
  const float downstream_depth_m = conditions.depths_m[state.downstream_node];
  if (conditions.target < kDrainingTarget && !gate.is_diversion) {
    return 1;
  }

  const float share_m3s =
      gate.is_diversion || gate_rated_flow_m3s_ <= 0
          ? 0
          : convert_to_m3s(config_.share_mlps) * gate.rated_flow_m3s / gate_rated_flow_m3s_;
  const float safety_setting = compute_safety_setting(depth_m);
  const float flow_m3s =
      std::max(share_m3s * std::max(0.0F, 1 + conditions.excess / tuning_.proportional_band),
               gate.rating.compute_flow_m3s(safety_setting, depth_m, downstream_depth_m));
  const float error_m3s =
      flow_m3s - gate.rating.compute_flow_m3s(reading.target, depth_m, downstream_depth_m);

  // The deadband widens with each reversal of the last hour, and the last one stays in hand.
  const auto reversal_count = std::ranges::count_if(state.closing_reversals_ms, [&](int64_t time_ms) {
    return conditions.sample.time_ms - time_ms <= kHourMs;
  });
  const bool is_reversal = (error_m3s > 0) != state.is_opening;
  if (is_reversal && state.is_opening && reversal_count == kMaxClosingReversalsPerHour) {
    return reading.target;
  }
  const float deadband_m3s = tuning_.deadband * share_m3s * (is_reversal ? 1.0F + reversal_count : 0.5F);
  if (std::abs(error_m3s) <= deadband_m3s && (flow_m3s > 0 || is_reversal)) {
    return reading.target;
  }

  const float setting = flow_m3s > 0 ? find_setting(gate.rating, flow_m3s, depth_m, downstream_depth_m) : 0;
  return std::abs(setting - reading.target) < kMinSettingStep && setting > 0 ? reading.target : setting;
}

// Quadratic, so that the small opening which passes most inflows still uses part of the margin.
float FillingStation::compute_safety_setting(float depth_m) const {
  const float margin_m = std::min(tuning_.safety_margin_m, kMaxMarginFraction * config_.max_depth_m);
  const float fraction = std::clamp(1 - (config_.max_depth_m - depth_m) / margin_m, 0.0F, 1.0F);
  return fraction * fraction;
}

float FillingStation::choose_pump_setting(uint8_t index, const Conditions& conditions) const {
  const ActuatorConfig& pump = config_.actuators[index];
  const Actuator& state = actuators_[index];
  const ActuatorReading& reading = conditions.sample.actuators[index];
  const float depth_m = conditions.sample.depth_m;
  const float rank_offset = static_cast<float>(state.rank) * tuning_.pump_band;
  const bool is_draining = conditions.target < kDrainingTarget;
  const float safety_setting = compute_safety_setting(depth_m);
  if (reading.target == 0) {
    const bool is_above_target = is_draining || conditions.excess > rank_offset + tuning_.pump_band;
    const bool is_near_limit = safety_setting > 1 - 0.75F / static_cast<float>(1 + state.rank);
    return is_near_limit || (is_above_target && !pump.is_diversion && depth_m > state.startup_depth_m) ? 1
                                                                                                       : 0;
  }
  if (depth_m <= state.shutoff_depth_m) {
    return 0;
  }
  // A pump that could not start again keeps running.
  const bool can_restart = reading.starts_in_last_hour < pump.limits.max_starts_per_hour;
  const float release_depth_m = depth_m + tuning_.pump_band * config_.max_depth_m;
  const bool is_below_target =
      pump.is_diversion || (!is_draining && conditions.excess < rank_offset - tuning_.pump_band);
  return can_restart && is_below_target && compute_safety_setting(release_depth_m) == 0 ? 0 : 1;
}

void FillingStation::record_direction(Actuator& actuator, bool is_opening, int64_t time_ms) {
  if (actuator.is_opening && !is_opening) {
    std::shift_left(actuator.closing_reversals_ms.begin(), actuator.closing_reversals_ms.end(), 1);
    actuator.closing_reversals_ms.back() = time_ms;
  }
  actuator.is_opening = is_opening;
}

}  // namespace stormmesh

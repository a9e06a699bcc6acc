#include "core/controller/safety/guard.h"

#include <algorithm>
#include <cmath>

#include "core/controller/control/gate_wear.h"
#include "core/controller/safety/pump_state.h"
#include "core/protocol/planted_bug.h"

namespace stormmesh {
namespace {

// An override that the flood level has suspended resumes below this fraction of `max_depth_m`.
// Without the band, sensor noise at the limit would swing the actuator every cycle.
constexpr float kOverrideResumeFraction = 0.9F;
// Within the lifetime of a command, a level may rise by this beyond twice its last rise.
constexpr float kMinRiseM = 0.05F;
// Within this time of a pump's start or stop, its feedback begins to move.
constexpr Duration kMaxFeedbackDelay{15'000};
// The last of this many decisions is that long after the first.
constexpr int kFeedbackDecisionCount = 2 + kMaxFeedbackDelay / kActionPeriod;

// The decisions from one resume of an override to the next, if the gate closes for `travel_s`. The override's
// first closing, the first opening and the move at its end also count against the drive's rating.
uint16_t compute_resume_delay_count(float travel_s) {
  constexpr int kMaxResumesPerHour = (GateWear::kMaxReversalsPerHour - 3) / 2;
  const auto cycle_count = static_cast<int>(GateWear::kMaxRunningSPerHour / (2 * std::max(travel_s, 1.0F)));
  return std::chrono::hours(1) / kActionPeriod / std::clamp(cycle_count - 1, 1, kMaxResumesPerHour);
}

std::optional<Command> make_order_command(Command command, const std::optional<OrderUpdate>& update,
                                          const ActuatorReading& reading) {
  if (!update) {
    return std::nullopt;
  }
  command.kind = update->kind;
  command.order = update->arguments;
  command.value = update->kind == CommandKind::kOverride ? update->setting : command.value;
  command.reason = update->is_release() && !reading.is_locked_out ? Reason::kLocal : Reason::kOverride;
  return command;
}

}  // namespace

std::optional<Command> Guard::validate_request(uint8_t actuator_index, const Request& request,
                                               const Sample& sample, Duration sample_age,
                                               bool is_sample_plausible) {
  const ActuatorReading& reading = sample.actuators[actuator_index];
  ActuatorState& state = actuators_[actuator_index];
  state.is_confirmed = false;
  state.has_position_changed = std::fabs(reading.position - state.position) >= kMinRunningPosition ||
                               reading.position < state.position;
  state.position = reading.position;
  const float start_depth_m = config_.actuators[actuator_index].start_depth_m;
  const bool is_start_due = start_depth_m > 0 && sample.depth_m >= start_depth_m && !reading.is_driven &&
                            !reading.is_locked_out && !is_pump_running(reading);
  state.due_start_count = is_start_due ? std::min(state.due_start_count + 1, kFeedbackDecisionCount) : 0;
  state.resume_delay_count = request.order_update ? 0 : std::max(state.resume_delay_count - 1, 0);
  if (request.reason != Reason::kOverride) {
    state.is_override_suspended = state.is_resume_delayed = false;
    state.is_taken_by_override &= request.is_for_hardware;
  } else {
    state.is_taken_by_override |= !reading.is_driven;
  }
  if (is_sample_plausible && sample.time_ms != sample_time_ms_) {
    record_depth(sample);
  }
  if (sample_age >= kActionPeriod || sample.time_ms - reading.last_change_ms < kActionPeriod.count()) {
    return std::nullopt;
  }
  const Command command{.sample_time_ms = sample.time_ms,
                        .not_after_ms = sample.time_ms + kActionPeriod.count(),
                        .value = reading.target,
                        .sampled_depth_m = sample.depth_m,
                        .actuator_index = actuator_index};

  if (request.order_update && may_release_start_pump(actuator_index, *request.order_update, sample)) {
    return std::nullopt;
  }
  // No setting reaches an undriven pump whose feedback is invalid, so its override must stay unacknowledged.
  if (request.order_update && request.order_update->kind == CommandKind::kOverride && !reading.is_driven &&
      !reading.has_valid_position && config_.actuators[actuator_index].limits.kind == ActuatorKind::kPump) {
    return std::nullopt;
  }
  const std::optional<Command> order_command = make_order_command(command, request.order_update, reading);
  // An override is stored after its setting has been applied, since storing it acknowledges it. A release
  // waits only for a protective setting, which a series of them could delay without bound.
  const bool needs_protection = reading.is_driven && is_outside_limits(actuator_index, sample);
  const std::optional<OrderUpdate>& update = request.order_update;
  // The order would restart the watchdog that is to start the pump. It follows once the hardware has that.
  if (needs_protection && !reading.is_locked_out && is_blocked_by_start_limit(actuator_index, sample) &&
      !(update && update->kind == CommandKind::kLockout)) {
    return std::nullopt;
  }
  const bool is_order_first =
      update && (update->kind == CommandKind::kLockout || (update->is_release() && !needs_protection));
  if (!is_order_first && !reading.is_locked_out && is_sample_plausible && !std::isnan(request.setting)) {
    if (const std::optional<Command> setting_command =
            validate_setting(command, request, sample, sample_age)) {
      return setting_command;
    }
    if (request.reason == Reason::kOverride && request.valid_until_ms < sample.time_ms + sample_age.count()) {
      return std::nullopt;
    }
  }
  if (update && (update->kind == CommandKind::kLockout || update->is_release())) {
    state = {.is_taken_by_override = state.is_taken_by_override};
  }
  return order_command;
}

// A pump that the hardware starts can lower the level below its start depth before the next decision. That is
// possible if the level moves by more than noise, and was within one such step of the start depth.
void Guard::record_depth(const Sample& sample) {
  const float previous_m = sample_time_ms_ == kNeverMs ? sample.depth_m : depth_m_;
  const float step_m = std::max(rise_m_, std::fabs(sample.depth_m - previous_m));
  // The step does not bound the inflow if that has surged since the last decision.
  const float surge_m = std::max(0.0F, sample.depth_m - previous_m - rise_m_ - 8 * config_.sensor_noise_m);
  const float max_peak_m = previous_m + step_m + surge_m + 4 * config_.sensor_noise_m;
  for (size_t index = 0; index < sample.actuators.size(); ++index) {
    const ActuatorReading& reading = sample.actuators[index];
    const float start_depth_m = config_.actuators[index].start_depth_m;
    const bool may_have_peaked =
        step_m > 2 * config_.sensor_noise_m && sample.depth_m < start_depth_m && max_peak_m >= start_depth_m;
    ActuatorState& state = actuators_[index];
    state.peak_delay_count =
        may_have_peaked ? kFeedbackDecisionCount - 1 : std::max(state.peak_delay_count - 1, 0);
    if (reading.is_driven || is_pump_running(reading)) {
      state.peak_delay_count = 0;
    }
  }
  rise_m_ = std::max(0.0F, sample.depth_m - previous_m);
  sample_time_ms_ = sample.time_ms;
  depth_m_ = sample.depth_m;
}

// To free a pump that is not driven is to hand it to the hardware, which knows no minimum rest.
bool Guard::may_release_start_pump(uint8_t actuator_index, const OrderUpdate& update,
                                   const Sample& sample) const {
  const ActuatorLimits& limits = config_.actuators[actuator_index].limits;
  const ActuatorReading& reading = sample.actuators[actuator_index];
  return limits.kind == ActuatorKind::kPump && update.effect == CommandKind::kRelease &&
         reading.is_locked_out && !reading.is_driven &&
         Duration(sample.time_ms - reading.run_state_since_ms) < limits.min_rest;
}

bool Guard::is_outside_limits(uint8_t actuator_index, const Sample& sample) const {
  const ActuatorLimits& limits = config_.actuators[actuator_index].limits;
  const float target = sample.actuators[actuator_index].target;
  return limits.kind == ActuatorKind::kPump && sample.depth_m <= limits.dry_run_depth_m
             ? target > 0
             : target < 1 && sample.depth_m > config_.get_flood_reading_m();
}

bool Guard::is_hardware_run(uint8_t actuator_index, const Sample& sample) const {
  const ActuatorConfig& actuator = config_.actuators[actuator_index];
  const ActuatorReading& reading = sample.actuators[actuator_index];
  return !reading.is_driven && is_pump_running(reading) && actuator.limits.kind == ActuatorKind::kPump &&
         !actuator.is_left_to_model && config_.mode != SiteMode::kShadow &&
         config_.parent_index != kNoNeighbour &&
         Duration(sample.time_ms - reading.run_state_since_ms) < actuator.limits.min_run &&
         sample.depth_m > actuator.limits.dry_run_depth_m && sample.depth_m <= config_.get_flood_reading_m();
}

std::optional<Command> Guard::validate_setting(Command command, const Request& request, const Sample& sample,
                                               Duration sample_age) {
  const uint8_t actuator_index = command.actuator_index;
  const ActuatorReading& reading = sample.actuators[actuator_index];
  std::optional<Decision> decision;
  if (request.is_for_hardware) {
    decision = reading.is_driven ? plan_return(actuator_index, request, sample) : std::nullopt;
  } else if (request.reason == Reason::kOverride || !is_hardware_run(actuator_index, sample)) {
    decision = apply_limits(actuator_index, request, sample);
  }
  // A new reason alone is commanded too, so that the log always names the authority in force.
  std::optional<Reason>& last_reason = actuators_[actuator_index].last_reason;
  if (!decision ||
      (reading.is_driven && decision->setting == reading.target && decision->reason == last_reason)) {
    actuators_[actuator_index].is_confirmed = !is_blocked_by_start_limit(actuator_index, sample);
    return std::nullopt;
  }
  if (decision->reason != Reason::kSafety) {
    command.not_after_ms = std::min(command.not_after_ms, request.valid_until_ms);
  }
  // A command that holds back must not arrive after the level has passed the limit.
  if (decision->setting < 1 && sample.depth_m + 2 * rise_m_ + kMinRiseM > config_.get_flood_reading_m()) {
    command.not_after_ms = std::min(command.not_after_ms, sample.time_ms + kSamplePeriod.count() - 1);
  }
  if (command.not_after_ms < sample.time_ms + sample_age.count()) {
    return std::nullopt;
  }
  command.value = decision->setting;
  command.reason = decision->reason;
  command.downstream_state_tag = request.downstream_state_tag;
  last_reason = decision->reason;
  actuators_[actuator_index].last_cause = decision->cause;
  return command;
}

std::optional<Guard::Decision> Guard::apply_limits(uint8_t actuator_index, const Request& request,
                                                   const Sample& sample) {
  const Decision decision = apply_flood_level(actuator_index, request, sample);
  return config_.actuators[actuator_index].limits.kind == ActuatorKind::kPump
             ? protect_pump(actuator_index, decision, sample)
             : decision;
}

// The hardware knows no pump limits, so it gets a pump only when they allow the next start or stop. The own
// operation of a pump may exceed the start limit if only an override has interrupted it, or if its site
// leaves control.
bool Guard::can_return(uint8_t actuator_index, const Sample& sample, bool ends_control) const {
  const ActuatorConfig& actuator = config_.actuators[actuator_index];
  const bool is_uncontrolled = ends_control || actuator.is_left_to_model ||
                               config_.mode == SiteMode::kLocal ||
                               actuators_[actuator_index].is_taken_by_override;
  return actuator.limits.kind == ActuatorKind::kGate ||
         (is_uncontrolled ? has_min_time_elapsed(actuator_index, sample)
                          : can_switch_pump(actuator_index, sample));
}

// P4: an actuator keeps its setting until the hardware has it.
std::optional<Guard::Decision> Guard::plan_return(uint8_t actuator_index, const Request& request,
                                                  const Sample& sample) {
  const ActuatorReading& reading = sample.actuators[actuator_index];
  const std::optional<Decision> decision = apply_limits(actuator_index, {.setting = reading.target}, sample);
  if (decision && decision->setting == reading.target &&
      (request.replaces_watchdog || can_return(actuator_index, sample, request.ends_control))) {
    return Decision{reading.target, Reason::kHardware, request.cause};
  }
  return decision;
}

Guard::Decision Guard::apply_flood_level(uint8_t actuator_index, const Request& request,
                                         const Sample& sample) {
  ActuatorState& state = actuators_[actuator_index];
  const bool is_override = request.reason == Reason::kOverride;
  const float fraction = is_override && state.is_override_suspended ? kOverrideResumeFraction : 1.0F;
  const bool is_above_limit = sample.depth_m > fraction * config_.get_flood_reading_m();
  const bool is_resuming = is_override && (state.is_override_suspended || state.is_resume_delayed);
  state.is_override_suspended = is_override && is_above_limit;
  state.is_resume_delayed = false;
  if (is_above_limit && !is_bug_planted("ignore_flood_level")) {
    return {1.0F, Reason::kSafety,
            sample.depth_m > config_.get_flood_reading_m() ? MoveCause::kFloodLevel
                                                           : MoveCause::kOverrideSuspended};
  }
  const Decision decision{std::clamp(request.setting, 0.0F, 1.0F), request.reason,
                          is_override ? MoveCause::kOperator : request.cause};
  const bool is_gate = config_.actuators[actuator_index].limits.kind == ActuatorKind::kGate;
  // With an `order_update` the override is new, and an operator's order is not delayed.
  return is_resuming && is_gate && !request.order_update
             ? resume_gate_override(actuator_index, decision, sample)
             : decision;
}

// Each resume can raise the level to the limit again, which costs the drive two reversals. Until the drive
// can afford them, the gate stops at the opening that lowered the level.
Guard::Decision Guard::resume_gate_override(uint8_t actuator_index, Decision decision, const Sample& sample) {
  ActuatorState& state = actuators_[actuator_index];
  const ActuatorReading& reading = sample.actuators[actuator_index];
  const float stroke_s = get_stroke_s(actuator_index);
  if (state.resume_delay_count == 0) {
    state.resume_delay_count = compute_resume_delay_count(stroke_s * (reading.position - decision.setting));
    return decision;
  }
  state.is_resume_delayed = true;
  // The gate opens further until the command arrives, and must not reverse then.
  const float stop_position = reading.position + convert_to_seconds(kActionPeriod) / stroke_s;
  const float setting = reading.is_driven && reading.target < 1 ? reading.target : stop_position;
  return {std::clamp(setting, decision.setting, 1.0F), Reason::kSafety, MoveCause::kOverrideSuspended};
}

// The setting before a resume stands for the gate's position, which was at most that.
void Guard::recall_override_record(const Record& record, Duration age) {
  ActuatorState& state = actuators_[record.asset];
  if (record.kind == RecordKind::kLatch) {
    state.resume_delay_count = 0;
  }
  if (record.kind != RecordKind::kCommand) {
    return;
  }
  const Reason reason{record.detail};
  if (reason == Reason::kOverride && (state.is_override_suspended || state.is_resume_delayed)) {
    const int64_t delay_count =
        compute_resume_delay_count(get_stroke_s(record.asset) * (state.position - record.value));
    state.resume_delay_count = std::clamp<int64_t>(delay_count - age / kActionPeriod, 0, delay_count);
  }
  state.is_override_suspended = reason == Reason::kSafety && record.value == 1;
  state.is_resume_delayed = reason == Reason::kSafety && record.value < 1;
  state.position = record.value;
}

float Guard::get_stroke_s(uint8_t actuator_index) const {
  return convert_to_seconds(std::max(config_.actuators[actuator_index].limits.stroke, kActionPeriod));
}

std::optional<Guard::Decision> Guard::protect_pump(uint8_t actuator_index, Decision decision,
                                                   const Sample& sample) const {
  const ActuatorLimits& limits = config_.actuators[actuator_index].limits;
  const ActuatorReading& reading = sample.actuators[actuator_index];
  const bool is_running = is_pump_running(reading);
  // To keep the setting of a stopped pump is not to start it at the offset of its feedback.
  if (!is_running && decision.setting == reading.target) {
    decision.setting = 0;
  }
  const bool is_dry = sample.depth_m <= limits.dry_run_depth_m;

  // With Reason::kSafety the stop does not expire with the downstream state.
  if (is_dry && is_running) {
    return Decision{0.0F, Reason::kSafety, MoveCause::kEquipmentProtection};
  }
  if (may_feedback_lag(actuator_index, sample) ||
      (decision.setting > 0 && may_be_coasting(actuator_index, sample))) {
    return std::nullopt;
  }
  // An override has no start depth. The band spans the noise of the stop's reading and of the start's.
  const float start_band_m = decision.reason == Reason::kOverride ? 8 * config_.sensor_noise_m : 0;
  const bool has_water = is_running || (sample.depth_m > limits.dry_run_depth_m + start_band_m &&
                                        reading.level_switch != LevelSwitch::kCutOut);
  const bool can_switch = has_water && can_switch_pump(actuator_index, sample);
  // The hardware may have started it. The law's start waits too, or the hardware could add a second pump.
  const bool is_urgent_start = decision.setting > 0 && can_switch && decision.reason >= Reason::kSafety;
  const ActuatorState& state = actuators_[actuator_index];
  const bool may_have_started = state.peak_delay_count > 0 ||
                                (state.due_start_count > 0 && state.due_start_count < kFeedbackDecisionCount);
  if (may_have_started && !is_urgent_start) {
    return std::nullopt;
  }
  // To take over a pump without a start would only prevent the start that its floats can still give. The law
  // knows that by the PLC's count, but not by the recalled one.
  const bool is_start_needed = decision.reason == Reason::kOverride
                                   ? decision.setting > 0
                                   : reading.starts_in_last_hour < limits.max_starts_per_hour;
  if (!reading.is_driven && is_start_needed && lacks_start(actuator_index, sample)) {
    return std::nullopt;
  }
  if ((decision.setting > 0) == is_running || can_switch) {
    return decision;
  }
  // A pump that its own floats still switch is taken over as it stands, unless the level is high.
  if (!reading.is_driven && sample.depth_m <= config_.get_flood_reading_m()) {
    return Decision{is_running ? reading.target : 0, Reason::kSafety, MoveCause::kEquipmentProtection};
  }
  return std::nullopt;
}

// Only its feedback shows whether the hardware runs a pump. While that lags behind a start or a stop, to keep
// the pump as it seems to stand would switch it back.
bool Guard::may_feedback_lag(uint8_t actuator_index, const Sample& sample) const {
  const ActuatorReading& reading = sample.actuators[actuator_index];
  return !reading.is_driven &&
         (!reading.has_valid_position ||
          Duration(sample.time_ms - reading.run_state_since_ms) < kMaxFeedbackDelay ||
          (actuators_[actuator_index].has_position_changed && !has_min_time_elapsed(actuator_index, sample)));
}

// The PLC may register a stop by its own logic only when the feedback has reached 0.
bool Guard::may_be_coasting(uint8_t actuator_index, const Sample& sample) const {
  const ActuatorReading& reading = sample.actuators[actuator_index];
  return !reading.is_driven && is_pump_running(reading) && reading.position < 1 &&
         actuators_[actuator_index].has_position_changed;
}

// No command may start such a pump, but the city's own operation would. So the guard does not confirm its
// setting, and the watchdog returns it to the hardware unless the level falls or a start leaves the hour.
bool Guard::is_blocked_by_start_limit(uint8_t actuator_index, const Sample& sample) const {
  return is_outside_limits(actuator_index, sample) &&
         config_.actuators[actuator_index].limits.kind == ActuatorKind::kPump &&
         has_min_time_elapsed(actuator_index, sample) && !can_switch_pump(actuator_index, sample);
}

// Whether the minimum run allows a stop, or the minimum rest and the start limit allow a start.
bool Guard::can_switch_pump(uint8_t actuator_index, const Sample& sample) const {
  return has_min_time_elapsed(actuator_index, sample) && !lacks_start(actuator_index, sample);
}

bool Guard::lacks_start(uint8_t actuator_index, const Sample& sample) const {
  const ActuatorLimits& limits = config_.actuators[actuator_index].limits;
  const ActuatorReading& reading = sample.actuators[actuator_index];
  const bool has_uncounted_starts =
      Duration(sample.time_ms - last_uncounted_start_ms_) <= std::chrono::hours(1);
  const int start_count =
      reading.starts_in_last_hour + (has_uncounted_starts ? uncounted_start_counts_[actuator_index] : 0);
  return limits.kind == ActuatorKind::kPump && !is_pump_running(reading) &&
         start_count >= limits.max_starts_per_hour;
}

bool Guard::has_min_time_elapsed(uint8_t actuator_index, const Sample& sample) const {
  const ActuatorLimits& limits = config_.actuators[actuator_index].limits;
  const ActuatorReading& reading = sample.actuators[actuator_index];
  const Duration time_in_state{sample.time_ms - reading.run_state_since_ms};
  if (is_pump_running(reading)) {
    return time_in_state >= limits.min_run || is_bug_planted("ignore_min_run");
  }
  return time_in_state >= limits.min_rest;
}

}  // namespace stormmesh

#include "core/controller/safety/command_issuer.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "core/controller/control/demand.h"
#include "core/controller/event_log/last_command.h"
#include "core/controller/invariant.h"
#include "core/controller/uninitialised_array.h"

namespace stormmesh {
namespace {

// A shadow site's proposals never reach the actuator, so nothing else keeps them from being logged each
// cycle.
constexpr float kShadowDeadband = 0.05F;
// An actuator within its limits is unresponsive after this many unconfirmed decisions.
constexpr uint8_t kMaxUnconfirmedCount = 3;

// Whether `command` only puts the present setting under the law's authority. The law plans an actuator from
// the decision after it has become available, and until then its setting may exceed the allocation (P4).
bool is_adoption(const Command& command, const ActuatorReading& reading) {
  return command.kind == CommandKind::kSet && command.value == reading.target &&
         command.reason < Reason::kSafety;
}

// For an actuator that is not driven: whether its last command is in `log` and was meant to keep it driven,
// and no AlarmCode::kHardwareTrip has been raised and cleared since.
bool has_unreported_trip(const EventLog& log, const ActuatorReading& reading) {
  const std::optional<Record> command = find_last_command(log, reading);
  if (!command || Reason{command->detail} == Reason::kHardware) {
    return false;
  }
  bool was_raised = false;
  LogCursor cursor = log.find_cursor_after(command->key);
  while (const std::optional<Record> record = log.read_next(cursor)) {
    if (record->kind == RecordKind::kAlarm && AlarmCode{record->detail} == AlarmCode::kHardwareTrip) {
      if (was_raised && record->amount == 0) {
        return false;
      }
      was_raised = record->amount != 0;
    }
  }
  return true;
}

// Gives `guard` the commanded starts of the last hour that the PLC's count lacks. A false count would keep
// the pump off, so it gives none if the log's dates are in doubt. An undriven pump's PLC may have restarted
// with the site's clock, so it must still date the last command as the log does.
void recall_starts(const EventLog& log, uint8_t index, const Sample& sample, Guard& guard) {
  const ActuatorReading& reading = sample.actuators[index];
  if (reading.is_driven ? measure_clock_step_ms(log, reading) != 0 : reading.last_change_ms == kNeverMs) {
    return;
  }
  struct History {
    int64_t last_start_ms = kNeverMs;
    int64_t last_command_ms = kNeverMs;
    int start_count = 0;
    int returned_start_count = 0;  // After a return, so the hardware may have made them earlier.
    bool is_stopped = false;       // At the last command.
    bool is_returned = false;
  };
  History history;
  History before_command;
  LogCursor cursor = log.find_replay_cursor();
  SectorBuffer buffer;
  while (const std::optional<Record> record = log.read_required_record(cursor, &buffer)) {
    if (record->asset != index) {
      continue;
    }
    if (record->kind == RecordKind::kCommand) {
      before_command = history;
      const bool is_return = Reason{record->detail} == Reason::kHardware;
      const Duration age(sample.time_ms - record->time_ms);
      if (history.is_stopped && !is_return && record->value > 0 && age >= Duration(0) &&
          age < std::chrono::hours(1)) {
        ++(history.is_returned ? history.returned_start_count : history.start_count);
        history.last_start_ms = record->time_ms + kActionPeriod.count();
      }
      history.last_command_ms = record->time_ms;
      history.is_stopped = record->value == 0;
      history.is_returned = is_return;
    } else if (record->kind == RecordKind::kOutcome) {
      history = before_command = Outcome{record->detail} == Outcome::kApplied ? history : before_command;
    }
  }
  const bool is_dated = reading.is_driven || std::abs(reading.last_change_ms - history.last_command_ms) <=
                                                 2 * kActionPeriod.count();
  if (const int count = history.start_count - reading.starts_in_last_hour; count > 0 && is_dated) {
    guard.recall_uncounted_starts(index, std::min(count + history.returned_start_count, int{UINT8_MAX}),
                                  history.last_start_ms);
  }
}

// Whether a driven pump would still run after `request` for the actuator at `actuator_index`.
bool leaves_pump_running(const SiteConfig& config, const Sample& sample, size_t actuator_index,
                         const Request& request) {
  for (size_t index = 0; index < sample.actuators.size(); ++index) {
    const ActuatorReading& reading = sample.actuators[index];
    const bool is_run_ending = index == actuator_index && (request.is_for_hardware || request.setting == 0);
    if (config.actuators[index].limits.kind == ActuatorKind::kPump && reading.is_driven &&
        !reading.is_locked_out && is_pump_running(reading) && !is_run_ending) {
      return true;
    }
  }
  return false;
}

bool sets_latch(const Request& request, const ActuatorReading& reading) {
  return request.order_update && request.order_update->kind == CommandKind::kLockout &&
         !reading.is_locked_out;
}

Record attach_amount(Record record, int64_t amount) {
  record.amount = amount;
  return record;
}

// An override counts from its arrival, before the PLC has stored it.
void apply_orders(const Sample& sample, const ActuatorReading& reading, const ReceivedOrder* due_order,
                  Request& request) {
  const std::optional<OrderUpdate> update =
      due_order != nullptr ? plan_order(sample, *due_order) : std::nullopt;
  float setting = reading.orders.override_setting;
  int64_t end_ms = reading.orders.get_running_override_id() != 0 ? reading.orders.override_end_ms : kNeverMs;
  if (update && !update->keeps_override) {
    setting = update->setting;
    end_ms = update->kind == CommandKind::kOverride ? sample.time_ms + update->arguments.operand : kNeverMs;
  }
  if (end_ms > sample.time_ms && !reading.is_locked_out) {
    request = {.setting = setting, .reason = Reason::kOverride, .valid_until_ms = end_ms};
  }
  request.order_update = update;
}

}  // namespace

CommandIssuer::CommandIssuer(const SiteConfig& config, EventLog& log, const Uplink& uplink, uint32_t epoch,
                             Arena& arena)
    : config_(config),
      log_(log),
      uplink_(uplink),
      actuators_(arena.create_array<Actuator>(config.actuators.size())),
      guard_(config),
      epoch_(epoch),
      may_have_earlier_commands_(epoch > 1) {}

void CommandIssuer::observe(const Sample& sample, bool is_plausible, Disk& disk, AlarmLog& alarms) {
  if (may_have_earlier_commands_) {
    stuck_store_.read_positions(disk);
  }
  std::optional<uint8_t> stuck_index = jam_monitor_.find_jam(config_, sample, is_plausible);
  ActuatorMask gate_mask = 0;
  ActuatorMask stuck_mask = stuck_index ? 1U << *stuck_index : 0;
  for (size_t index = 0; index < sample.actuators.size(); ++index) {
    const ActuatorReading& reading = sample.actuators[index];
    Actuator& actuator = actuators_[index];
    ActuatorMonitor& monitor = actuator.monitor;
    if (may_have_earlier_commands_) {
      monitor.expect_unknown_command(sample.time_ms);
      if (!reading.is_driven && has_unreported_trip(log_, reading)) {
        actuator.trip_detector.record_earlier_takeover();
      }
      recall_suspended_override(index, sample);
      if (config_.actuators[index].limits.kind == ActuatorKind::kPump) {
        recall_starts(log_, index, sample, guard_);
        if (was_taken_by_override(log_, index, reading)) {
          guard_.recall_takeover_by_override(index);
        }
      }
    }
    if (const std::optional<Record> outcome = monitor.settle_command(sample.time_ms, index, reading)) {
      const bool is_applied = outcome->detail == static_cast<uint8_t>(Outcome::kApplied);
      if (!is_applied && actuator.lockout_attempt == LockoutAttempt::kSent) {
        actuator.lockout_attempt = LockoutAttempt::kFailed;
      } else {
        actuator.lockout_attempt = LockoutAttempt::kNone;
        log_.append(*outcome);
      }
      if (is_applied) {
        actuator.unconfirmed_count = 0;
      } else {
        guard_.forget_last_command(index);
      }
      if (actuator.is_setting_pending) {
        actuator.trip_detector.record_outcome(is_applied);
      }
    }
    monitor.observe_position(reading, config_.actuators[index].limits.kind);
    gate_mask |= config_.actuators[index].limits.kind == ActuatorKind::kGate ? 1U << index : 0;
    if (monitor.is_stuck()) {
      stuck_index = index;
      stuck_mask |= 1U << index;
    }
  }
  const std::optional<uint8_t> restored_index = stuck_store_.observe_sample(sample, stuck_mask, gate_mask);
  stuck_index = stuck_index ? stuck_index : restored_index;
  may_have_earlier_commands_ = false;
  alarms.set_alarm(AlarmCode::kStuckActuator, stuck_index.has_value(), sample.time_ms, log_, 0,
                   stuck_index.value_or(0));
}

void CommandIssuer::recall_suspended_override(uint8_t index, const Sample& sample) {
  const ActuatorReading& reading = sample.actuators[index];
  if (config_.actuators[index].limits.kind != ActuatorKind::kGate ||
      reading.orders.get_running_override_id() == 0) {
    return;
  }
  int64_t now_ms = sample.time_ms;  // On the clock of the record that is being read.
  LogCursor cursor = log_.find_replay_cursor();
  SectorBuffer buffer;
  while (const std::optional<Record> record = log_.read_required_record(cursor, &buffer)) {
    if (record->asset == index) {
      // Each boot reports the override's remaining time, which the PLC counts down whatever the clock does.
      if (record->kind == RecordKind::kOrderState &&
          get_low_half(record->amount) == reading.orders.override_id) {
        now_ms = record->time_ms + std::llround(record->value * 1000) -
                 (reading.orders.override_end_ms - sample.time_ms);
      }
      guard_.recall_override_record(*record, Duration(now_ms - record->time_ms));
    }
  }
}

void CommandIssuer::report_trips(const Sample& sample, AlarmLog& alarms) {
  std::optional<uint8_t> tripped_index;
  for (size_t index = 0; index < sample.actuators.size() && config_.mode != SiteMode::kShadow; ++index) {
    if (actuators_[index].trip_detector.is_tripped(sample.actuators[index])) {
      tripped_index = index;
    }
  }
  alarms.set_alarm(AlarmCode::kHardwareTrip, tripped_index.has_value(), sample.time_ms, log_, sample.depth_m,
                   tripped_index.value_or(0));
}

ActuatorStatus CommandIssuer::prepare_commands(const Proposal& proposal, const DecisionBasis& basis) {
  const Sample& sample = basis.sample;
  ActuatorStatus status{.has_taken_over = !actuators_.front().monitor.is_unknown_command_pending()};
  UninitialisedArray<Request, kMaxActuators> request_storage;
  for (size_t index = 0; index < sample.actuators.size(); ++index) {
    request_storage.append(make_request(index, proposal, basis));
  }
  const std::span<Request> requests = request_storage.get_values();
  has_delayed_watchdog_ &= basis.is_sticking;
  const bool replaces_watchdog = must_replace_watchdog(basis, requests);
  const ActuatorMask unresponsive = find_unresponsive_actuators(sample);
  const bool is_driving_blind = !basis.is_plausible && has_driven_actuator(sample);
  for (size_t index = 0; index < sample.actuators.size(); ++index) {
    const ActuatorReading& reading = sample.actuators[index];
    Request& request = requests[index];
    Actuator& actuator = actuators_[index];
    const bool is_overridden = request.reason == Reason::kOverride;
    if (reading.is_locked_out || (is_overridden && !status.operator_mode)) {
      status.operator_mode = reading.is_locked_out ? OperatingMode::kLockout : OperatingMode::kOverride;
    }
    if (reading.is_locked_out || is_overridden || actuator.monitor.is_stuck() ||
        guard_.is_hardware_run(index, sample)) {
      status.unavailable |= 1U << index;
    }
    actuator.trip_detector.record_decision(reading, request.is_for_hardware);
    abandon_lockout(index, request, sample);
    actuator.is_urgent = sets_latch(request, reading) ||
                         (basis.is_plausible && !reading.is_locked_out &&
                          ((unresponsive >> index & 1U) != 0 || guard_.is_outside_limits(index, sample)));
    if (replaces_watchdog && reading.is_driven && !reading.is_locked_out && !sets_latch(request, reading)) {
      request = {.is_for_hardware = true, .replaces_watchdog = true};
      actuator.is_urgent = true;
    }
    const bool may_run_dry = basis.is_sticking && leaves_pump_running(config_, sample, index, request);
    // Any applied command, an order too, would restart the watchdog that an unguarded actuator needs to
    // expire.
    if ((unresponsive != 0 || is_driving_blind || may_run_dry) && !actuator.is_urgent) {
      continue;
    }
    const bool has_returned = ((unavailable_ & ~status.unavailable) >> index & 1U) != 0;
    const bool is_confirmed = !actuator.monitor.is_command_pending() &&
                              prepare_command(index, request, has_returned, proposal, basis);
    has_delayed_watchdog_ |= basis.is_sticking && actuator.prepared_command;
    actuator.unconfirmed_count =
        is_confirmed || !reading.is_driven || reading.is_locked_out
            ? 0
            : std::min<uint8_t>(actuator.unconfirmed_count + 1, kMaxUnconfirmedCount);
  }
  unavailable_ = status.unavailable;
  return status;
}

bool CommandIssuer::prepare_command(uint8_t index, const Request& request, bool has_returned,
                                    const Proposal& proposal, const DecisionBasis& basis) {
  const std::optional<Command> command =
      guard_.validate_request(index, request, basis.sample, basis.sample_age, basis.is_plausible);
  if (!command) {
    return guard_.is_setting_confirmed(index);
  }
  if (has_returned && is_adoption(*command, basis.sample.actuators[index])) {
    guard_.forget_last_command(index);
    return true;
  }
  Actuator& actuator = actuators_[index];
  if (actuator.lockout_attempt == LockoutAttempt::kFailed) {
    Command& repeated = actuator.prepared_command.emplace(*command);
    repeated.key = actuator.monitor.get_last_key();
    actuator.monitor.expect_command(repeated);
    actuator.lockout_attempt = LockoutAttempt::kRepeated;
    return false;
  }
  Record record = make_command_record(*command);
  if (command->kind == CommandKind::kSet) {
    record.amount =
        pack_command_basis({basis.sample.depth_m, proposal.own_pressure, proposal.downstream_pressure,
                            basis.view.allocation_mlps, guard_.get_last_cause(index)});
  } else {
    record.detail = static_cast<uint8_t>(request.order_update.value_or(OrderUpdate{}).effect);
    record.amount = command->order.order_id;
  }
  log_command(*command, record);
  if (actuator.prepared_command && sets_latch(request, basis.sample.actuators[index])) {
    actuator.lockout_attempt = LockoutAttempt::kPrepared;
    actuator.lockout_id = command->order.order_id;
  }
  return false;
}

void CommandIssuer::abandon_lockout(uint8_t index, const Request& request, const Sample& sample) {
  Actuator& actuator = actuators_[index];
  const ActuatorReading& reading = sample.actuators[index];
  if (actuator.lockout_attempt == LockoutAttempt::kFailed &&
      !(sets_latch(request, reading) &&
        request.order_update.value_or(OrderUpdate{}).arguments.order_id == actuator.lockout_id)) {
    log_.append(make_outcome_record(sample.time_ms, index, actuator.monitor.get_last_key(),
                                    Outcome::kNotApplied, reading.position));
    actuator.lockout_attempt = LockoutAttempt::kNone;
  }
}

bool CommandIssuer::has_running_pump(const Sample& sample) const {
  return leaves_pump_running(config_, sample, kMaxActuators, {});
}

// A lockout restarts the watchdog that should end a pump's run on a frozen level. The last decision that may
// still command then returns every actuator, as the watchdog would have done within one period.
bool CommandIssuer::must_replace_watchdog(const DecisionBasis& basis,
                                          std::span<const Request> requests) const {
  const Sample& sample = basis.sample;
  if (!basis.is_about_to_freeze || !basis.is_plausible || !has_running_pump(sample)) {
    return false;
  }
  bool is_watchdog_delayed = has_delayed_watchdog_;
  for (size_t index = 0; index < sample.actuators.size(); ++index) {
    const ActuatorReading& reading = sample.actuators[index];
    if (reading.is_driven && !reading.is_locked_out && guard_.is_outside_limits(index, sample)) {
      return false;
    }
    is_watchdog_delayed |= sets_latch(requests[index], reading);
  }
  return is_watchdog_delayed;
}

ActuatorMask CommandIssuer::find_unresponsive_actuators(const Sample& sample) const {
  ActuatorMask unresponsive = 0;
  for (size_t index = 0; index < sample.actuators.size(); ++index) {
    const ActuatorReading& reading = sample.actuators[index];
    const uint8_t count = actuators_[index].unconfirmed_count;
    if (count > 0 && reading.is_driven && !reading.is_locked_out &&
        (count == kMaxUnconfirmedCount || guard_.is_outside_limits(index, sample))) {
      unresponsive |= 1U << index;
    }
  }
  return unresponsive;
}

void CommandIssuer::send_durable_commands(Platform& platform) {
  for (Actuator& actuator : actuators_) {
    if (actuator.lockout_attempt == LockoutAttempt::kRepeated && actuator.prepared_command) {
      platform.send_command(*actuator.prepared_command);
      actuator.prepared_command.reset();
    }
  }
}

// On a slow link only the first commands arrive before their deadline.
void CommandIssuer::finish_commands(bool are_durable, Platform& platform) {
  for (const bool is_urgent : {true, false}) {
    for (Actuator& actuator : actuators_) {
      if (actuator.prepared_command && actuator.is_urgent == is_urgent) {
        if (are_durable) {
          platform.send_command(*actuator.prepared_command);
        }
        if (are_durable && actuator.lockout_attempt == LockoutAttempt::kPrepared) {
          actuator.lockout_attempt = LockoutAttempt::kSent;
        }
        actuator.prepared_command.reset();
      }
    }
  }
}

// The law gives a stuck gate no new target, but one that cannot close further may still open. The hardware
// tries that once nothing downstream asks the site to hold water. A movement then ends the verdict.
bool CommandIssuer::should_reopen_gate(uint8_t index, const DecisionBasis& basis) const {
  const ActuatorReading& reading = basis.sample.actuators[index];
  return config_.actuators[index].limits.kind == ActuatorKind::kGate &&
         actuators_[index].monitor.is_stuck() && (!reading.is_driven || reading.position > reading.target) &&
         convert_to_fraction(basis.view.pressure) <= kHoldingPressure;
}

Request CommandIssuer::make_request(uint8_t index, const Proposal& proposal,
                                    const DecisionBasis& basis) const {
  Request request{.setting = proposal.get_setting(index, basis.sample.actuators[index]),
                  .reason = proposal.reason,
                  .cause = proposal.get_cause(index)};
  if ((proposal.to_hardware >> index & 1U) != 0 || config_.actuators[index].is_left_to_model) {
    request = {.cause = proposal.handover_cause, .is_for_hardware = true};
  } else if (should_reopen_gate(index, basis)) {
    request = {.cause = MoveCause::kEquipmentProtection, .is_for_hardware = true};
  } else if (proposal.reason == Reason::kMesh) {
    const Duration validity = std::min(basis.view.valid_until - basis.sampled_at, kActionPeriod);
    request.valid_until_ms =
        basis.view.has_downstream_state ? basis.sample.time_ms + validity.count() : kNeverMs;
    request.downstream_state_tag = basis.view.downstream_state_tag;
  }
  const ActuatorReading& reading = basis.sample.actuators[index];
  const ReceivedOrder* due_order = uplink_.find_due_order(index);
  if ((!basis.accepts_overrides || is_ending_control_) && due_order != nullptr &&
      due_order->order.action == OrderAction::kOverride) {
    due_order = nullptr;
  }
  const bool is_for_hardware = request.is_for_hardware;
  apply_orders(basis.sample, reading, due_order, request);
  // An override to run must not hold off a pump that the hardware would start without it.
  if (is_for_hardware && request.reason == Reason::kOverride && request.setting > 0 &&
      guard_.lacks_start(index, basis.sample) && guard_.can_return(index, basis.sample)) {
    request.is_for_hardware = true;
    request.cause = MoveCause::kEquipmentProtection;
  }
  if (is_ending_control_) {
    return {.order_update = request.order_update, .is_for_hardware = true, .ends_control = true};
  }
  return request;
}

void CommandIssuer::log_command(Command command, const Record& record) {
  // A lockout protects a crew, so a shadow site applies it too.
  if (config_.mode == SiteMode::kShadow && command.kind == CommandKind::kSet) {
    log_shadow_command(command, record.amount);
    return;
  }
  // Commands that cannot be sent must not fill the buffer of a log that has failed.
  const std::optional<RecordKey> key = log_.is_healthy() ? log_.append(record) : std::nullopt;
  if (!key) {
    guard_.forget_last_command(command.actuator_index);
    return;
  }
  command.key = *key;
  check_invariant(command.kind != CommandKind::kSet || (command.value >= 0 && command.value <= 1),
                  command.actuator_index, command.value);
  check_invariant(command.not_after_ms <= command.sample_time_ms + kActionPeriod.count(),
                  command.sample_time_ms, command.not_after_ms);
  Actuator& actuator = actuators_[command.actuator_index];
  actuator.monitor.expect_command(command);
  actuator.is_setting_pending = command.kind == CommandKind::kSet;
  actuator.prepared_command = command;
}

void CommandIssuer::log_shadow_command(const Command& command, int64_t amount) {
  std::optional<float>& logged_setting = actuators_[command.actuator_index].shadow_setting;
  if ((!logged_setting || std::fabs(command.value - *logged_setting) >= kShadowDeadband) &&
      log_.append(attach_amount(
          make_shadow_record(command.sample_time_ms, command.actuator_index, command.reason, command.value),
          amount))) {
    logged_setting = command.value;
  }
}

}  // namespace stormmesh

// The way from a proposal to a site's actuators: operators' orders, the guard, the log, the send.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <span>

#include "core/controller/alarm_log.h"
#include "core/controller/arena.h"
#include "core/controller/event_log/event_log.h"
#include "core/controller/exchange.h"
#include "core/controller/platform.h"
#include "core/controller/safety/actuator_monitor.h"
#include "core/controller/safety/guard.h"
#include "core/controller/safety/jam_monitor.h"
#include "core/controller/safety/stuck_store.h"
#include "core/controller/safety/trip_detector.h"
#include "core/controller/uplink/uplink.h"
#include "core/protocol/command_basis.h"

namespace stormmesh {

// The sample of one decision, and what is known about it.
struct DecisionBasis {
  const Sample& sample;
  Instant sampled_at;
  Duration sample_age;
  bool is_plausible;
  bool is_sticking;  // See SensorMonitor.
  const MeshView& view;
  bool is_about_to_freeze = false;  // See SensorMonitor.
  bool accepts_overrides = true;    // Otherwise a new one is not stored, since that would acknowledge it.
};

// What a decision found at a site's actuators.
struct ActuatorStatus {
  ActuatorMask unavailable = 0;  // Locked out, overridden or stuck.
  bool has_taken_over = false;   // False after a reboot until the first decision that may send commands.
  std::optional<OperatingMode> operator_mode;  // kLockout or kOverride.
};

// Whether an actuator follows the controller's target.
inline bool has_driven_actuator(const Sample& sample) {
  return std::ranges::any_of(sample.actuators, [](const ActuatorReading& reading) {
    return reading.is_driven && !reading.is_locked_out;
  });
}

class CommandIssuer {
 public:
  CommandIssuer(const SiteConfig& config, EventLog& log, const Uplink& uplink, uint32_t epoch, Arena& arena);

  // Logs the outcomes of earlier commands, and AlarmCode::kStuckActuator.
  void observe(const Sample& sample, bool is_plausible, Disk& disk, AlarmLog& alarms);
  // May sync `disk`, so call it after finish_commands.
  void store_state(const Sample& sample, Disk& disk) { stuck_store_.store_positions(disk, sample); }
  // Logs AlarmCode::kHardwareTrip. Call it after any decision on `sample`.
  void report_trips(const Sample& sample, AlarmLog& alarms);

  // Passes the proposal and the active orders through the guard, and appends a record for each
  // resulting command.
  ActuatorStatus prepare_commands(const Proposal& proposal, const DecisionBasis& basis);

  // Sends the prepared commands whose records an earlier cycle has made durable.
  void send_durable_commands(Platform& platform);

  // Sends the prepared commands if `are_durable`, and discards them otherwise.
  void finish_commands(bool are_durable, Platform& platform);

  // From now on every decision returns the actuators to the hardware, also those under an override.
  void end_control() { is_ending_control_ = true; }

  // Whether a pump runs under a command.
  bool has_running_pump(const Sample& sample) const;

  // Whether the outcome of a command is still to be logged.
  bool is_command_pending() const {
    return std::ranges::any_of(actuators_, [](const Actuator& actuator) {
      return actuator.monitor.is_command_pending() || actuator.lockout_attempt == LockoutAttempt::kFailed;
    });
  }

  // P1: whether every driven actuator is known to follow the last decision, which the guard has checked. An
  // applied command restarts the watchdog by itself.
  bool allows_heartbeat() const {
    return std::ranges::all_of(actuators_,
                               [](const Actuator& actuator) { return actuator.unconfirmed_count == 0; });
  }

  // P1: whether the settings that the previous boot commanded may stand until this boot can command. A boot
  // that never commanded leaves none, so a series of reboots cannot postpone the watchdog.
  bool can_keep_inherited_settings(const Sample& sample) const {
    bool is_inherited = false;
    for (size_t index = 0; index < sample.actuators.size(); ++index) {
      const ActuatorReading& reading = sample.actuators[index];
      if (reading.is_driven && !reading.is_locked_out) {
        if (reading.last_key.epoch + 1 != epoch_ || guard_.is_outside_limits(index, sample)) {
          return false;
        }
        is_inherited = true;
      }
    }
    return is_inherited;
  }

 private:
  // A sync can outlast the command that waits for it. So a command that sets the latch and is not applied
  // gets one more attempt under the same record, with a new sample and before the next sync.
  enum class LockoutAttempt : uint8_t {
    kNone,
    kPrepared,
    kSent,
    kFailed,    // Its outcome is not logged yet.
    kRepeated,  // It is `prepared_command` again.
  };

  struct Actuator {
    ActuatorMonitor monitor;
    std::optional<Command> prepared_command;
    std::optional<float> shadow_setting;  // The last one logged.
    TripDetector trip_detector;
    // Consecutive decisions that neither confirmed its setting nor led to an applied command, while driven.
    uint8_t unconfirmed_count = 0;
    bool is_setting_pending = false;  // The last command is a CommandKind::kSet.
    bool is_urgent = false;           // `prepared_command` is sent before the others.
    LockoutAttempt lockout_attempt = LockoutAttempt::kNone;
    uint32_t lockout_id = 0;  // Of `lockout_attempt`.
  };

  bool should_reopen_gate(uint8_t index, const DecisionBasis& basis) const;
  Request make_request(uint8_t index, const Proposal& proposal, const DecisionBasis& basis) const;
  // Returns whether the guard found that the actuator needs no command. `has_returned` if the actuator was
  // unavailable at the previous decision and is not now.
  bool prepare_command(uint8_t index, const Request& request, bool has_returned, const Proposal& proposal,
                       const DecisionBasis& basis);
  // Logs the outcome of a failed LockoutAttempt that `request` does not repeat.
  void abandon_lockout(uint8_t index, const Request& request, const Sample& sample);
  void recall_suspended_override(uint8_t index, const Sample& sample);
  bool must_replace_watchdog(const DecisionBasis& basis, std::span<const Request> requests) const;
  ActuatorMask find_unresponsive_actuators(const Sample& sample) const;
  void log_command(Command command, const Record& record);
  // `amount` is the packed CommandBasis.
  void log_shadow_command(const Command& command, int64_t amount);

  const SiteConfig& config_;
  EventLog& log_;
  const Uplink& uplink_;
  std::span<Actuator> actuators_;
  Guard guard_;
  JamMonitor jam_monitor_;
  [[no_unique_address]] StuckStore stuck_store_;  // The members below take its padding.
  ActuatorMask unavailable_ = 0;                  // At the last decision.
  uint32_t epoch_;
  bool may_have_earlier_commands_ : 1;
  bool is_ending_control_ : 1 = false;
  bool has_delayed_watchdog_ : 1 = false;  // By a command since the level began to stick.
};

}  // namespace stormmesh

// The way from a proposal to a site's actuators: operators' orders, the guard, the log, the send.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "controller/alarm_log.h"
#include "controller/event_log/event_log.h"
#include "controller/event_log/uplink.h"
#include "controller/exchange.h"
#include "controller/platform.h"
#include "controller/safety/actuator_monitor.h"
#include "controller/safety/guard.h"

namespace stormmesh {

// The sample of one decision, and what is known about it.
struct DecisionBasis {
  const Sample& sample;
  Instant sampled_at;
  Duration sample_age;
  bool is_plausible;
  const MeshView& view;
};

class ActuatorBank {
 public:
  ActuatorBank(const SiteConfig& config, EventLog& log, const Uplink& uplink, uint32_t epoch);

  // For every sample: logs the outcomes of earlier commands and the actuators' alarms.
  void observe(const Sample& sample, AlarmLog& alarms);

  // Passes the proposal and the standing orders through the guard, and appends a record for each
  // resulting command.
  Commitment prepare_commands(const Proposal& proposal, const DecisionBasis& basis);

  // Sends the prepared commands if `are_durable`, and discards them otherwise.
  void finish_commands(bool are_durable, Platform& platform);

  // False after a reboot until the first decision that may send commands.
  bool has_taken_over() const { return has_taken_over_; }

  // kLockout or kOverride if the last decision found an actuator in that state.
  std::optional<OperatingMode> get_operator_mode() const { return operator_mode_; }

 private:
  Request make_request(uint8_t index, const Proposal& proposal, const DecisionBasis& basis) const;
  void log_shadow_command(const Command& command);

  uint8_t command_count_ = 0;
  bool may_have_earlier_commands_;
  bool has_taken_over_;
  std::optional<OperatingMode> operator_mode_;
  const SiteConfig& config_;
  EventLog& log_;
  const Uplink& uplink_;
  Guard guard_;
  std::array<ActuatorMonitor, kMaxActuators> monitors_{};
  std::array<Command, kMaxActuators> commands_{};
  std::array<std::optional<float>, kMaxActuators> shadow_settings_{};
};

}  // namespace stormmesh

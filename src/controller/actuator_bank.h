// A site's actuators, as the controller's cycle sees them. In most cycles they are at rest and the law
// asks for no change. This class recognises those cycles and passes all others to the CommandIssuer,
// so it can omit a command but never issue one.
#pragma once

#include <cstdint>
#include <optional>

#include "controller/arena.h"
#include "controller/safety/command_issuer.h"

namespace stormmesh {

class ActuatorBank {
 public:
  ActuatorBank(const SiteConfig& config, EventLog& log, const Uplink& uplink, uint32_t epoch,
               ControllerMemory& memory);

  // Whether observe() has nothing to do.
  bool is_settled(const Sample& sample) const { return is_settled_ && are_all_at_rest(sample); }

  // For every sample: logs the outcomes of earlier commands and the actuators' alarms.
  void observe(const Sample& sample, AlarmLog& alarms) {
    if (!is_settled(sample)) {
      observe_unsettled(sample, alarms);
    }
  }

  // After observe() of the same sample; see CommandIssuer. Returns the actuators that are locked out,
  // overridden or stuck.
  ActuatorMask prepare_commands(const Proposal& proposal, const DecisionBasis& basis,
                                bool has_active_orders) {
    if (proposal.changed != 0 || has_active_orders ||
        !steady_range_.contains(proposal.reason, basis.sample.depth_m)) {
      validate_proposal(proposal, basis);
    }
    return status_.unavailable;
  }

  // Sends the prepared commands if `are_durable`, and discards them otherwise.
  void finish_commands(bool are_durable, Platform& platform) {
    if (status_.has_commands) {
      issuer_->finish_commands(are_durable, platform);
      status_.has_commands = false;
    }
  }

  // Both are as of the last decision; see ActuatorStatus.
  bool has_taken_over() const { return status_.has_taken_over; }
  std::optional<OperatingMode> get_operator_mode() const { return status_.operator_mode; }

 private:
  static bool are_all_at_rest(const Sample& sample) {
    bool is_at_rest = true;
    for (const ActuatorReading& reading : sample.actuators) {
      is_at_rest &= reading.is_driven && !reading.is_locked_out && reading.position == reading.target;
    }
    return is_at_rest;
  }

  void observe_unsettled(const Sample& sample, AlarmLog& alarms);
  void validate_proposal(const Proposal& proposal, const DecisionBasis& basis);

  CommandIssuer* issuer_;     // Null without actuators.
  SteadyRange steady_range_;  // Empty unless `is_settled_`.
  ActuatorStatus status_;
  bool is_settled_;  // At the last sample all were at rest, with no command pending and no alarm raised.
};

}  // namespace stormmesh

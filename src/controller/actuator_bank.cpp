#include "controller/actuator_bank.h"

namespace stormmesh {

ActuatorBank::ActuatorBank(const SiteConfig& config, EventLog& log, const Uplink& uplink, uint32_t epoch,
                           ControllerMemory& memory)
    : issuer_(config.actuators.empty()
                  ? nullptr
                  : &memory.cold.create<CommandIssuer>(config, log, uplink, epoch, memory.cold)),
      status_{.has_taken_over = epoch == 1 || config.actuators.empty()},
      is_settled_(config.actuators.empty()) {}

void ActuatorBank::observe_unsettled(const Sample& sample, AlarmLog& alarms) {
  is_settled_ = !issuer_->observe(sample, alarms) && are_all_at_rest(sample);
  steady_range_ = {};
}

void ActuatorBank::validate_proposal(const Proposal& proposal, const DecisionBasis& basis) {
  status_ = issuer_->prepare_commands(proposal, basis);
  is_settled_ = is_settled_ && !status_.has_commands;
  steady_range_ = is_settled_ ? issuer_->get_guard().find_steady_range(basis.sample) : SteadyRange{};
}

}  // namespace stormmesh

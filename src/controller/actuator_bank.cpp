#include "controller/actuator_bank.h"

#include <algorithm>
#include <cmath>

namespace stormmesh {
namespace {

// A shadow site's proposals never reach the actuator, so nothing else keeps them from being logged each
// cycle.
constexpr float kShadowDeadband = 0.05F;

}  // namespace

ActuatorBank::ActuatorBank(const SiteConfig& config, EventLog& log, const Uplink& uplink, uint32_t epoch)
    : may_have_earlier_commands_(epoch > 1),
      has_taken_over_(epoch == 1 || config.actuators.empty()),
      config_(config),
      log_(log),
      uplink_(uplink),
      guard_(config) {}

void ActuatorBank::observe(const Sample& sample, AlarmLog& alarms) {
  std::optional<uint8_t> stuck_index;
  std::optional<uint8_t> tripped_index;
  for (size_t index = 0; index < sample.actuators.size(); ++index) {
    const ActuatorReading& reading = sample.actuators[index];
    ActuatorMonitor& monitor = monitors_[index];
    if (may_have_earlier_commands_) {
      monitor.expect_unknown_command(sample.time_ms);
    }
    if (const std::optional<Record> outcome = monitor.settle_command(sample.time_ms, index, reading)) {
      log_.append(*outcome);
      if (outcome->detail != static_cast<uint8_t>(Outcome::kApplied)) {
        guard_.forget_last_command(index);
      }
    }
    monitor.observe_position(reading);
    if (monitor.is_stuck()) {
      stuck_index = index;
    }
    if (!reading.is_driven && reading.last_key != RecordKey{} && config_.mode != SiteMode::kShadow) {
      tripped_index = index;
    }
  }
  may_have_earlier_commands_ = false;
  alarms.set_alarm(AlarmCode::kStuckActuator, stuck_index.has_value(), sample.time_ms, log_, 0,
                   stuck_index.value_or(0));
  alarms.set_alarm(AlarmCode::kHardwareTrip, tripped_index.has_value(), sample.time_ms, log_, sample.depth_m,
                   tripped_index.value_or(0));
}

Commitment ActuatorBank::prepare_commands(const Proposal& proposal, const DecisionBasis& basis) {
  const bool is_shadow = config_.mode == SiteMode::kShadow;
  Commitment commitment;
  operator_mode_.reset();
  has_taken_over_ = !monitors_.front().is_unknown_command_pending();
  for (size_t index = 0; index < basis.sample.actuators.size(); ++index) {
    const ActuatorReading& reading = basis.sample.actuators[index];
    const Request request = make_request(index, proposal, basis);
    const bool is_overridden = request.reason == Reason::kOverride;
    if (reading.is_locked_out || (is_overridden && !operator_mode_)) {
      operator_mode_ = reading.is_locked_out ? OperatingMode::kLockout : OperatingMode::kOverride;
    }
    commitment.is_unavailable[index] = reading.is_locked_out || is_overridden || monitors_[index].is_stuck();
    if (monitors_[index].is_command_pending()) {
      continue;
    }
    std::optional<Command> command =
        guard_.vet_request(index, request, basis.sample, basis.sample_age, basis.is_plausible);
    if (!command) {
      continue;
    }
    // A lockout protects a crew, so a shadow site applies it too.
    if (is_shadow && command->kind == CommandKind::kSet) {
      log_shadow_command(*command);
    } else if (const std::optional<RecordKey> key = log_.append(make_command_record(*command))) {
      command->key = *key;
      monitors_[index].expect_command(*command);
      commands_[command_count_++] = *command;
    } else {
      guard_.forget_last_command(index);
    }
  }
  return commitment;
}

void ActuatorBank::finish_commands(bool are_durable, Platform& platform) {
  for (uint8_t index = 0; are_durable && index < command_count_; ++index) {
    platform.send_command(commands_[index]);
  }
  command_count_ = 0;
}

Request ActuatorBank::make_request(uint8_t index, const Proposal& proposal,
                                   const DecisionBasis& basis) const {
  Request request{.setting = proposal.settings[index], .reason = proposal.reason};
  if (proposal.reason == Reason::kMesh) {
    const Duration validity = std::min(basis.view.valid_until - basis.sampled_at, kActionPeriod);
    request.valid_until_ms = basis.view.has_news ? basis.sample.time_ms + validity.count() : kNeverMs;
    request.news_tag = basis.view.news_tag;
  }
  if (!uplink_.has_standing_orders()) {
    return request;
  }
  const StandingOrder& order = uplink_.get_standing_order(index);
  if (order.action != OrderAction::kOverride) {
    request.latch_order_id = order.id;
    request.is_lockout_ordered = order.action == OrderAction::kLockout;
  } else if (basis.sample.time_ms < order.expires_at_ms) {
    request = {.setting = order.setting, .reason = Reason::kOverride, .valid_until_ms = order.expires_at_ms};
  }
  return request;
}

void ActuatorBank::log_shadow_command(const Command& command) {
  std::optional<float>& logged_setting = shadow_settings_[command.actuator_index];
  if ((!logged_setting || std::fabs(command.value - *logged_setting) >= kShadowDeadband) &&
      log_.append(make_shadow_record(command.sample_time_ms, command.actuator_index, command.reason,
                                     command.value))) {
    logged_setting = command.value;
  }
}

}  // namespace stormmesh

// P1: follows one actuator's readings to learn what became of each command.
#pragma once

#include <cmath>
#include <cstdint>
#include <optional>

#include "core/controller/safety/pump_state.h"
#include "core/protocol/record.h"
#include "core/protocol/site_config.h"
#include "core/protocol/site_io.h"

namespace stormmesh {

class ActuatorMonitor {
 public:
  // No further command may be sent until this one has been echoed or has expired.
  void expect_command(const Command& command) {
    pending_key_ = command.key;
    pending_until_ms_ = command.not_after_ms;
  }
  // For a command that the previous boot may have sent just before `time_ms`. The wait is the same
  // whichever samples are missed meanwhile.
  void expect_unknown_command(int64_t time_ms) { pending_until_ms_ = time_ms + kBootDelay.count() - 1; }

  RecordKey get_last_key() const { return pending_key_; }
  bool is_command_pending() const { return pending_until_ms_ != kNeverMs; }
  bool is_unknown_command_pending() const { return is_command_pending() && pending_key_ == RecordKey{}; }

  // Returns the outcome record once `reading` settles the pending command of this boot.
  std::optional<Record> settle_command(int64_t time_ms, uint8_t actuator_index,
                                       const ActuatorReading& reading) {
    const bool is_known = pending_key_ != RecordKey{};
    const bool is_applied = is_known && reading.last_key == pending_key_;
    if (!is_command_pending() || (!is_applied && time_ms <= pending_until_ms_)) {
      return std::nullopt;
    }
    pending_until_ms_ = kNeverMs;
    if (!is_known) {
      return std::nullopt;
    }
    return make_outcome_record(time_ms, actuator_index, pending_key_,
                               is_applied ? Outcome::kApplied : Outcome::kNotApplied, reading.position);
  }

  // An actuator stalls while it gets no closer to its target. Under a lockout, driven or not, a pump's target
  // is 0 and a gate's is the position at which it was latched.
  void observe_position(const ActuatorReading& reading, ActuatorKind kind) {
    // The hardware's target is unknown, so under its logic only movement shows that a jam has ended.
    if (is_stuck() && !reading.is_driven && !reading.is_locked_out &&
        std::fabs(reading.position - previous_position_) <= kTolerance) {
      was_locked_out_ = false;
      return;
    }
    const bool is_latched_gate = reading.is_locked_out && kind == ActuatorKind::kGate;
    float target = reading.is_locked_out ? 0 : reading.target;
    if (is_latched_gate) {
      target = was_locked_out_ ? target_ : reading.position;
    }
    if (target != target_ || stall_count_ == 0) {
      min_distance_ = std::fabs(previous_position_ - target);
    }
    const float distance = std::fabs(reading.position - target);
    const bool is_steady_gate =
        kind == ActuatorKind::kGate && !is_latched_gate && reading.position == previous_position_;
    // A pump's feedback is its speed, whose full scale it need not reach.
    const bool is_running_pump =
        kind == ActuatorKind::kPump && target > 0 && reading.position >= kMinRunningPosition;
    const bool is_off_target = (reading.is_driven || reading.is_locked_out) && !is_running_pump &&
                               distance > (is_steady_gate ? kSteadyGateTolerance : kTolerance);
    stall_count_ = is_off_target && distance >= min_distance_ ? stall_count_ + 1 : 0;
    previous_position_ = reading.position;
    target_ = target;
    was_locked_out_ = reading.is_locked_out;
  }

  bool is_stuck() const { return stall_count_ >= kMaxStallCount; }

 private:
  // One period for the previous boot's last command to expire, and one between changes.
  static constexpr Duration kBootDelay = 2 * kActionPeriod;
  // Above the deadband of a positioner that passes the PLC's test.
  static constexpr float kSteadyGateTolerance = 0.03F;
  // Covers a noisy feedback, and a gate that coasts after the sample that first shows its latch.
  static constexpr float kTolerance = kMinRunningPosition;
  // Samples without movement toward the target. A drive starts within one.
  static constexpr uint32_t kMaxStallCount = 4;

  int64_t pending_until_ms_ = kNeverMs;
  RecordKey pending_key_;
  float previous_position_ = NAN;  // Until the first sample, which is therefore no stall.
  float target_ = 0;
  float min_distance_ = 0;  // From `target_`, at the start of the stall.
  uint32_t stall_count_ = 0;
  bool was_locked_out_ = false;
};

}  // namespace stormmesh

// P1: the only path from a decision to an actuator.
//
// The guard remembers almost nothing. Run times, start counts and operators' orders come from the I/O
// hardware with each sample, so the limits hold across restarts and lost or rolled-back disks.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>

#include "core/protocol/command_basis.h"
#include "core/protocol/order_registers.h"
#include "core/protocol/record.h"
#include "core/protocol/site_config.h"
#include "core/protocol/site_io.h"

namespace stormmesh {

// What the control law and the operators want of one actuator.
struct Request {
  float setting = 0;
  Reason reason = Reason::kLocal;
  MoveCause cause = MoveCause::kSettingKept;
  SampleTag downstream_state_tag = 0;
  // On the I/O clock: when the downstream state, the lease or the override behind `setting` ends.
  int64_t valid_until_ms = INT64_MAX;
  std::optional<OrderUpdate> order_update;  // For the PLC to execute.
  bool is_for_hardware = false;             // In place of `setting`: the hardware's own logic is to run it.
  bool replaces_watchdog = false;           // With `is_for_hardware`: no pump limit delays the return.
  bool ends_control = false;                // With `is_for_hardware`: the limit on starts does not delay it.
};

class Guard {
 public:
  explicit Guard(const SiteConfig& config) : config_(config) {}

  // Returns the command that serves `request` as far as the limits allow, without its key, or
  // nothing if the actuator must stay as it is. `sample_age` is the time since `sample` was taken.
  std::optional<Command> validate_request(uint8_t actuator_index, const Request& request,
                                          const Sample& sample, Duration sample_age,
                                          bool is_sample_plausible);

  // P4: whether the hardware has started the pump of a site with a parent, and its minimum run has not ended.
  // No command could keep it within a grant, so it stays with the hardware, unless a limit or an override
  // applies.
  bool is_hardware_run(uint8_t actuator_index, const Sample& sample) const;

  // Whether the limits allow the hardware to have the actuator at the time of `sample`.
  bool can_return(uint8_t actuator_index, const Sample& sample, bool ends_control = false) const;

  // Whether the actuator is a stopped pump that has used all of its starts.
  bool lacks_start(uint8_t actuator_index, const Sample& sample) const;

  // Whether a pump runs at or below its dry-run depth, or the actuator holds back above the flood level.
  bool is_outside_limits(uint8_t actuator_index, const Sample& sample) const;

  // Whether the last validate_request checked the limits on a usable sample, and found no command necessary.
  bool is_setting_confirmed(uint8_t actuator_index) const { return actuators_[actuator_index].is_confirmed; }

  // Of the last CommandKind::kSet that validate_request returned.
  MoveCause get_last_cause(uint8_t actuator_index) const { return actuators_[actuator_index].last_cause; }

  // At a boot, for each record of an overridden gate, oldest first, and its age. Restores
  // the suspension of the override, and the delay of its next resume.
  void recall_override_record(const Record& record, Duration age);

  // At a boot: the starts of the last hour that the log has and the PLC has not counted, as with a dead speed
  // feedback. They count until an hour after `last_start_ms`.
  void recall_uncounted_starts(uint8_t actuator_index, uint8_t count, int64_t last_start_ms) {
    uncounted_start_counts_[actuator_index] = count;
    last_uncounted_start_ms_ = std::max(last_uncounted_start_ms_, last_start_ms);
  }

  // At a boot; see was_taken_by_override.
  void recall_takeover_by_override(uint8_t actuator_index) {
    actuators_[actuator_index].is_taken_by_override = true;
  }

  // The last command that validate_request returned was not applied, so it may have to be repeated.
  void forget_last_command(uint8_t actuator_index) { actuators_[actuator_index].last_reason.reset(); }

 private:
  struct Decision {
    float setting = 0;
    Reason reason = Reason::kLocal;
    MoveCause cause = MoveCause::kSettingKept;
  };

  struct ActuatorState {
    std::optional<Reason> last_reason;
    MoveCause last_cause = MoveCause::kSettingKept;
    bool has_position_changed = false;
    float position = 0;               // At the previous validate_request.
    uint16_t resume_delay_count = 0;  // Decisions until a suspended override may close a gate again.
    bool is_override_suspended : 1 = false;
    bool is_resume_delayed : 1 = false;     // The level has fallen, and `resume_delay_count` has not expired.
    bool is_taken_by_override : 1 = false;  // From the hardware, and the law has not had it since.
    // Consecutive decisions at which the hardware should have started the pump, and its feedback read 0.
    uint8_t due_start_count : 2 = 0;
    // Decisions until the feedback would show a start at a peak of the level between two decisions.
    uint8_t peak_delay_count : 2 = 0;
    bool is_confirmed = false;
  };

  void record_depth(const Sample& sample);
  std::optional<Command> validate_setting(Command command, const Request& request, const Sample& sample,
                                          Duration sample_age);
  std::optional<Decision> apply_limits(uint8_t actuator_index, const Request& request, const Sample& sample);
  std::optional<Decision> plan_return(uint8_t actuator_index, const Request& request, const Sample& sample);
  Decision apply_flood_level(uint8_t actuator_index, const Request& request, const Sample& sample);
  Decision resume_gate_override(uint8_t actuator_index, Decision decision, const Sample& sample);
  std::optional<Decision> protect_pump(uint8_t actuator_index, Decision decision, const Sample& sample) const;
  float get_stroke_s(uint8_t actuator_index) const;
  bool may_feedback_lag(uint8_t actuator_index, const Sample& sample) const;
  bool may_be_coasting(uint8_t actuator_index, const Sample& sample) const;
  bool may_release_start_pump(uint8_t actuator_index, const OrderUpdate& update, const Sample& sample) const;
  bool is_blocked_by_start_limit(uint8_t actuator_index, const Sample& sample) const;
  bool has_min_time_elapsed(uint8_t actuator_index, const Sample& sample) const;
  bool can_switch_pump(uint8_t actuator_index, const Sample& sample) const;

  const SiteConfig& config_;
  // Of the last sample that validate_request saw, and the rise since the one before.
  int64_t sample_time_ms_ = kNeverMs;
  float depth_m_ = 0;
  float rise_m_ = 0;
  int64_t last_uncounted_start_ms_ = kNeverMs;
  std::array<uint8_t, kMaxActuators> uncounted_start_counts_{};
  std::array<ActuatorState, kMaxActuators> actuators_{};
};

}  // namespace stormmesh

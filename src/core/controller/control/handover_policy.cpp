#include "core/controller/control/handover_policy.h"

#include <algorithm>

#include "core/controller/event_log/last_command.h"
#include "core/controller/mesh/timing.h"
#include "core/controller/safety/pump_state.h"

namespace stormmesh {
namespace {

// Downstream state must last this long before a takeover. With the timeout, a failing radio then costs a gate
// under 12 reversals an hour.
constexpr Duration kTakeoverDelay{300'000};
// A site has drained once it has held nothing back for this long.
constexpr Duration kDrainedTime = std::chrono::minutes(30);
// A site that has held water for this long counts as draining even in a declared storm, which the tail of the
// runoff can prolong by many hours.
constexpr Duration kMaxFillingTime = std::chrono::hours(4);
// P4, part 6: a handover may outlast its cause by this.
constexpr Duration kMaxPacingTime = std::chrono::minutes(10);
// Intermittent state reaches the timeout too, if it is missing for over a fifth of the time.
constexpr int kRecoveryDivisor = 4;

// P4: until its waiver has ended, another branch may hold this site's share.
Duration get_handover_timeout(const SiteConfig& config) {
  return LeasePeriods::make_for_holder(config.mesh, /*is_relay=*/false).waiver - kUsableDownstreamStateAge +
         kActionPeriod;
}

// Open gates, and running pumps that the model never stops, are where the hardware would keep them.
bool are_actuators_at_default(const SiteConfig& config, const Sample& sample) {
  return std::ranges::all_of(config.actuators, [](const auto& each) { return each.start_depth_m == 0; }) &&
         std::ranges::all_of(sample.actuators, [](const auto& each) { return each.target == 1; });
}

// A takeover stops the pumps that the hardware runs, and the next revocation starts them again. The hardware
// may need one more start after that.
bool has_pump_without_starts(const SiteConfig& config, const Sample& sample) {
  for (size_t index = 0; index < sample.actuators.size(); ++index) {
    const ActuatorConfig& actuator = config.actuators[index];
    if (actuator.limits.kind == ActuatorKind::kPump && !actuator.is_left_to_model &&
        sample.actuators[index].starts_in_last_hour >= std::max(1, actuator.limits.max_starts_per_hour - 1)) {
      return true;
    }
  }
  return false;
}

// The time from which each running pump could start again at the even spacing of its limit.
int64_t find_paced_restart_ms(const SiteConfig& config, const Sample& sample) {
  int64_t restart_ms = kNeverMs;
  for (size_t index = 0; index < sample.actuators.size(); ++index) {
    const ActuatorConfig& actuator = config.actuators[index];
    const ActuatorReading& reading = sample.actuators[index];
    if (actuator.limits.kind == ActuatorKind::kPump && !actuator.is_left_to_model &&
        is_pump_running(reading)) {
      const Duration cycle =
          Duration(std::chrono::hours(1)) / std::max<int>(1, actuator.limits.max_starts_per_hour);
      restart_ms = std::max(restart_ms, reading.run_state_since_ms + std::min(cycle, kMaxPacingTime).count());
    }
  }
  return restart_ms;
}

}  // namespace

// Each boot holds nothing until its first grant or the end of a waiver (P4, rule 5), so boots in quick
// succession would keep the gates of a cut-off site shut. Together they get the time of two waivers.
void HandoverPolicy::restore_state(const SiteConfig& config, const EventLog& log, const Sample& sample) {
  if (std::ranges::none_of(sample.actuators, &ActuatorReading::is_driven)) {
    return;
  }
  is_handed_over_ = true;
  for (size_t index = 0; index < sample.actuators.size() && is_handed_over_; ++index) {
    const ActuatorReading& reading = sample.actuators[index];
    is_handed_over_ = !reading.is_driven || was_taken_by_override(log, index, reading);
  }
  const int64_t max_wait_ms =
      2 * LeasePeriods::make_for_holder(config.mesh, /*is_relay=*/false).waiver.count();
  int64_t waited_ms = 0;
  int64_t boot_ms = kNeverMs;  // Of the last boot, if that has only been in fallback.
  const auto end_boot = [&](int64_t end_ms) {
    waited_ms = end_ms - boot_ms > max_wait_ms ? 0 : waited_ms + std::max<int64_t>(0, end_ms - boot_ms);
  };
  uint32_t epoch = 0;
  LogCursor cursor = log.find_replay_cursor();
  SectorBuffer buffer;
  while (const std::optional<Record> record = log.read_required_record(cursor, &buffer)) {
    if (record->kind != RecordKind::kMode) {
      continue;
    }
    if (OperatingMode{record->detail} != OperatingMode::kFallback) {
      boot_ms = kNeverMs;
    } else if (record->key.epoch != epoch) {
      end_boot(record->time_ms);
      boot_ms = record->time_ms;
    }
    epoch = record->key.epoch;
  }
  end_boot(sample.time_ms);
  grant_deadline_ms_ = sample.time_ms + max_wait_ms - waited_ms;
}

void HandoverPolicy::update_state(const SiteConfig& config, const Sample& sample, const MeshView& view,
                                  HandoverConditions conditions) {
  if (config.mode == SiteMode::kLocal || !config.can_store()) {
    is_handed_over_ = config.mode == SiteMode::kLocal || conditions.permit == PermitState::kResting;
    return;
  }
  const bool is_root = config.parent_index == kNoNeighbour;
  const bool has_state = view.has_downstream_state || is_root;
  // An island stores water within the share that its parent reserves anyway (P4).
  const bool is_connected = has_state || view.has_live_neighbour;
  const bool is_first_decision = updated_at_ms_ == kNeverMs;
  const Duration elapsed(is_first_decision ? 0 : sample.time_ms - updated_at_ms_);
  updated_at_ms_ = sample.time_ms;
  if (is_first_decision) {
    holding_since_ms_ = sample.time_ms;
    // The site may have held water until its boot.
    last_pressure_ms_ = sample.time_ms;
  }
  if (is_connected || is_first_decision) {
    is_draining_ = !view.is_storm || Duration(sample.time_ms - holding_since_ms_) >= kMaxFillingTime;
  }
  const bool has_expired = conditions.permit == PermitState::kExpired;
  if ((!is_connected || has_expired) && sample.time_ms < takeover_at_ms_) {
    hand_over(sample.time_ms, kTakeoverDelay);
  }
  if (view.is_awaiting_first_grant && sample.time_ms >= grant_deadline_ms_) {
    is_handed_over_ = true;
  }
  if (is_revoked(conditions.permit)) {
    paced_restart_ms_ = find_paced_restart_ms(config, sample);
  }
  const bool lacks_starts = sample.time_ms < paced_restart_ms_ || has_pump_without_starts(config, sample);
  const Duration timeout = get_handover_timeout(config);
  outage_time_ =
      std::clamp(outage_time_ + (has_state ? -elapsed / kRecoveryDivisor : elapsed), Duration(0), timeout);
  // A silence during a rest is no outage. One that outlasts the waking may have begun at any time.
  if (conditions.permit == PermitState::kResting) {
    outage_time_ = is_connected ? Duration(0) : timeout;
  }
  has_permit_ = allows_storage(conditions.permit);
  lacks_data_ = (outage_time_ == timeout && !view.has_live_neighbour) || has_expired;
  last_pressure_ms_ = view.pressure > 0 ? sample.time_ms : last_pressure_ms_;
  // The city's own operation is the rest state.
  const bool is_resting =
      conditions.permit == PermitState::kResting ||
      (conditions.permit == PermitState::kDry &&
       Duration(sample.time_ms - std::max(last_holding_ms_, last_pressure_ms_)) >= kDrainedTime);
  const bool needs_takeover = is_handed_over_ || is_resting || conditions.is_gate_exhausted ||
                              (is_first_decision && are_actuators_at_default(config, sample)) ||
                              std::ranges::none_of(sample.actuators, &ActuatorReading::is_driven);
  may_resume_ &= !is_resting && !has_expired && !is_revoked(conditions.permit);
  // A site that holds nothing after a boot (P4, rule 5) would shut its gates on any flow.
  const bool can_take_over = (has_permit_ || (conditions.permit == PermitState::kDry && may_resume_)) &&
                             (config.mode == SiteMode::kShadow || is_root ||
                              (!view.is_awaiting_first_grant && !conditions.defers_takeover &&
                               !lacks_starts && !conditions.is_gate_exhausted));
  is_handed_over_ =
      is_revoked(conditions.permit) || sample.time_ms < takeover_at_ms_ || (needs_takeover && !can_take_over);
  may_resume_ |= !is_handed_over_ && !has_expired;
}

// A handover releases the stored water at once, which after a storm would overflow in dry weather.
void HandoverPolicy::record_decision(int64_t time_ms, bool is_holding, bool has_low_inflow) {
  if (is_holding) {
    last_holding_ms_ = time_ms;
  } else if (Duration(time_ms - last_holding_ms_) >= kDrainedTime) {
    holding_since_ms_ = time_ms;
    is_draining_ = false;
  }
  if (lacks_data_ && is_holding && !(is_draining_ && has_low_inflow)) {
    hand_over(time_ms, kTakeoverDelay);
  }
}

void HandoverPolicy::record_refill(int64_t time_ms) {
  may_resume_ = false;
  hand_over(time_ms, kTakeoverDelay);
}

void HandoverPolicy::hand_over(int64_t time_ms, Duration min_duration) {
  takeover_at_ms_ = std::max(takeover_at_ms_, time_ms + min_duration.count());
  is_handed_over_ = true;
}

}  // namespace stormmesh

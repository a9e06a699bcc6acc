#include "core/controller/control/rain_permit.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/controller/event_log/last_command.h"
#include "core/protocol/planted_bug.h"

// journal/rain-permits.md has what each of these costs in spill, and gains in flooding.
namespace stormmesh {
namespace {

// Most rain at a site's revoking level is a false alarm, and a short revocation loses little of the stored
// water. Heavier rain comes in groups of cells, so the time doubles with each kDoublingMmPerH more.
constexpr Duration kMinRevocationTime = std::chrono::seconds(40);
constexpr float kDoublingMmPerH = 8;
constexpr Duration kMaxRevocationTime = std::chrono::minutes(30);
// A permit outlasts its evidence by this, which bridges bursts of loss.
constexpr Duration kExpiryTime = std::chrono::minutes(4);
// A revocation is logged again once its end has moved by this.
constexpr Duration kLoggedRevocationStep = std::chrono::minutes(1);
// A site that has booted waits this long for its first map.
constexpr Duration kFirstMapTimeout = 2 * kMaxDownstreamStateAge;

// Parts of the flood flow: the runoff that revokes a permit, and the runoff that a dry gauge cannot explain.
constexpr float kRevokingLoad = 0.45F;
constexpr float kRainLoad = 0.2F;
constexpr Duration kRunoffRevocationTime = std::chrono::minutes(10);
// The filter on the runoff averages the surges of gates upstream away. The slow one also averages the swings
// of a surcharged reach, and the rebound of a well after a pump has stopped. It would add flooding where the
// runoff is the only warning, so gates use it only while a covering gauge counts the rain.
constexpr float kRunoffTimeS = 30;
constexpr float kSlowRunoffTimeS = 120;
// The run of a pump behind open gates is spread over this time in the estimate of the inflow.
constexpr float kPulseTimeS = 300;
// This part of what the branches release from storage may pass for runoff.
constexpr float kReleaseErrorFraction = 0.5F;

Duration compute_revocation_time(const RainConfig& rain, RainLevel level) {
  const float excess_mm_per_h = kRainLevelsMmPerH[level] - kRainLevelsMmPerH[rain.revoking_level];
  return std::min(
      std::chrono::duration_cast<Duration>(kMinRevocationTime * std::exp2(excess_mm_per_h / kDoublingMmPerH)),
      kMaxRevocationTime);
}

// How far the clock may have been set forward since the last setting of an actuator, by the I/O module's own
// timers. Without such a setting, any step is possible.
int64_t find_max_clock_step_ms(const EventLog& log, const Sample& sample) {
  int64_t step_ms = INT64_MAX;
  for (const ActuatorReading& reading : sample.actuators) {
    if (reading.last_change_ms != kNeverMs && find_last_command(log, reading)) {
      step_ms = std::min(step_ms, measure_clock_step_ms(log, reading));
    }
  }
  return step_ms;
}

}  // namespace

// It errs low. Without the branches' reports, what they release counts as the reach's own runoff.
void RainPermit::estimate_load(const SiteConfig& config, const ReachState& state, const BranchFlows& upstream,
                               float elapsed_s) {
  const ReachConfig& reach = config.reach;
  if (reach.flood_flow_m3s == 0 || state.is_settling) {
    load_ = 0;
    return;
  }
  const float error_m3s =
      upstream.runoff_m3s > 0
          ? kReleaseErrorFraction * std::max(0.0F, upstream.release_m3s - upstream.runoff_m3s)
          : std::max(reach.pump_flow_m3s, reach.pulse_volume_m3 / kPulseTimeS);
  const float read_m3s = state.local_inflow_m3s + upstream.runoff_m3s - reach.regulated_flow_m3s - error_m3s;
  // At least half of the runoff must remain whatever the gauges' errors, which can feign any flow through a
  // drowned gate.
  const float runoff_m3s = std::min(read_m3s - state.outflow_error_m3s,
                                    2 * std::max(0.0F, read_m3s - state.max_outflow_error_m3s));
  const bool is_well = config.actuators[0].limits.kind == ActuatorKind::kPump;
  smooth_value(load_, runoff_m3s / reach.flood_flow_m3s, elapsed_s,
               is_well || updated_at_ms_ < wet_until_ms_ ? kSlowRunoffTimeS : kRunoffTimeS);
}

void RainPermit::revoke(PermitState cause, int64_t until_ms) {
  if (until_ms > revoked_until_ms_ && !is_bug_planted("ignore_revocation")) {
    revoked_until_ms_ = until_ms;
    revocation_ = cause;
  }
}

void RainPermit::restore_state(const EventLog& log, const Sample& sample) {
  int64_t until_ms = kNeverMs;
  int64_t logged_step_ms = 0;
  int64_t boot_end_ms = 0;  // Of the boot that logged the state, as is `epoch`.
  uint32_t epoch = 0;
  LogCursor cursor = log.find_replay_cursor();
  SectorBuffer buffer;
  while (const std::optional<Record> record = log.read_required_record(cursor, &buffer)) {
    if (record->kind == RecordKind::kPermit) {
      logged_state_ = PermitState{record->detail};
      until_ms = record->amount + kLoggedRevocationStep.count();
      logged_step_ms = 0;
      boot_end_ms = record->time_ms;
      epoch = record->key.epoch;
    } else if (record->kind == RecordKind::kShutdown) {
      logged_step_ms += std::clamp<int64_t>(record->amount, 0, kMaxRecordTimeMs);
    }
    boot_end_ms = record->key.epoch == epoch ? std::max(boot_end_ms, record->time_ms) : boot_end_ms;
  }
  is_wet_ = logged_state_ == PermitState::kHeld || is_revoked(logged_state_);
  if (is_revoked(logged_state_)) {
    // A step of the clock while the controller was down is in no record.
    until_ms +=
        std::max(logged_step_ms, std::min(sample.time_ms - boot_end_ms, find_max_clock_step_ms(log, sample)));
    // The clock may also have been set back.
    revoke(logged_state_, std::min(until_ms, sample.time_ms + kMaxRevocationTime.count()));
  }
}

void RainPermit::log_state(EventLog& log) {
  const int64_t until_ms = is_revoked(state_) ? revoked_until_ms_ : 0;
  const bool has_changed =
      state_ != logged_state_ ||
      (is_revoked(state_) && until_ms > logged_until_ms_ + kLoggedRevocationStep.count());
  if (has_changed && state_ != PermitState::kPending &&
      log.append({.time_ms = updated_at_ms_,
                  .kind = RecordKind::kPermit,
                  .detail = static_cast<uint8_t>(state_),
                  .amount = until_ms})) {
    logged_state_ = state_;
    logged_until_ms_ = until_ms;
  }
}

// The next update_state starts the wait for a map.
void RainPermit::rest(int64_t time_ms) {
  updated_at_ms_ = time_ms;
  expires_at_ms_ = waking_end_ms_ = INT64_MAX;
  has_evidence_ = false;
  state_ = PermitState::kResting;
}

void RainPermit::update_state(const SiteConfig& config, int64_t time_ms, const ReachState& state,
                              const MeshView& view) {
  const RainConfig& rain = config.rain;
  if (updated_at_ms_ == kNeverMs) {
    updated_at_ms_ = time_ms;
    expires_at_ms_ = time_ms + kFirstMapTimeout.count();
  }
  expires_at_ms_ = std::min(expires_at_ms_, time_ms + kExpiryTime.count());
  waking_end_ms_ = std::min(waking_end_ms_, time_ms + kExpiryTime.count());
  estimate_load(config, state, view.upstream,
                convert_to_seconds(Duration(time_ms - std::exchange(updated_at_ms_, time_ms))));
  if (load_ > kRevokingLoad) {
    revoke(PermitState::kRevokedByRunoff, time_ms + kRunoffRevocationTime.count());
  }

  // Dry gauges may be blocked, so the rest of the city then decides.
  const RainLevel covering_level = view.rain.find_max_level(rain.covering_zones);
  const RainLevel level = covering_level >= kRecentRain ? covering_level : view.rain.find_max_level();
  if (rain.is_revocable() && level >= rain.revoking_level) {
    revoke(PermitState::kRevokedByRain, time_ms + compute_revocation_time(rain, level).count());
  }
  if (is_bug_planted("revoke_without_rain")) {
    revoke(PermitState::kRevokedByRain, time_ms + kMinRevocationTime.count());
  }
  // A dry gauge is the highest that covers the site while a loss burst hides a wet one.
  if (covering_level >= kRecentRain) {
    is_wet_ = true;
    wet_until_ms_ = time_ms + kExpiryTime.count();
  } else if (covering_level == kNoRain && time_ms >= wet_until_ms_) {
    is_wet_ = false;
  }
  // Gauges that stay dry while the runoff shows rain vouch for no more than silent ones.
  if (covering_level >= kRecentRain || (covering_level != kUnknownRain && load_ <= kRainLoad)) {
    expires_at_ms_ = time_ms + kExpiryTime.count();
    has_evidence_ = true;
  }

  // Without a map, only the runoff warns of a cloudburst, and its estimate takes as long to settle.
  const bool awaits_map = (rain.needs_permit || rain.is_revocable()) && !has_evidence_;
  // The level of a dry gauge may arrive before that of the wet one.
  const auto awaits_wet_gauge = [&] {
    return rain.needs_permit && !is_wet_ && (rain.covering_zones & ~view.rain.find_known_zones()) != 0;
  };
  if (state_ == PermitState::kResting &&
      (view.is_waking || (time_ms < waking_end_ms_ && (awaits_map || awaits_wet_gauge())))) {
    return;
  }
  state_ = time_ms < revoked_until_ms_ ? revocation_
           : !rain.needs_permit        ? PermitState::kNotNeeded
           : time_ms >= expires_at_ms_ ? PermitState::kExpired
           : !has_evidence_            ? PermitState::kPending
           : !is_wet_                  ? PermitState::kDry
                                       : PermitState::kHeld;
}

}  // namespace stormmesh

#include "core/controller/status/status_reporter.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/protocol/order_registers.h"

namespace stormmesh {
namespace {

// A relay that reboots loses the statuses in it. So this many follow a historian's boot, a new route or a
// changed alarm at the fast period, each with the progress.
constexpr uint8_t kProgressRepeatCount = 3;
// A loss burst next to a gateway can destroy all repeats of an answer to a historian's boot, and a periodic
// status may pass there at the same time or 80 s later. This outlasts such a burst, and still arrives within
// 3 minutes of the boot from 10 hops away.
constexpr int64_t kSecondAnswerDelayMs = 35'000;

// For LogConfig::reports_on_change. The deadband is three standard deviations of the default sensor's noise.
constexpr int64_t kDeadbandMm = 30;
constexpr int64_t kMaxUnchangedPeriodMs = 3 * kFastStatusPeriodMs;

// Clamps to 0..max_value, and maps NaN to 0.
uint32_t round_into(float value, float max_value) {
  return value > 0 ? static_cast<uint32_t>(std::lround(std::min(value, max_value))) : 0;
}

bool is_ordered(OperatingMode mode) {
  return mode == OperatingMode::kOverride || mode == OperatingMode::kLockout;
}

// The site's mode does not tell, since a lockout of another actuator takes precedence in it.
bool holds_override(const ActuatorReading& reading) {
  return !reading.is_locked_out && read_order_set(reading).count_ids() > 0;
}

Status make_status(const Sample& sample, SiteCondition condition) {
  Status status{std::isnan(sample.depth_m) ? kUnknownDepthMm : round_into(sample.depth_m * 1000, 1e6F),
                condition};
  for (const ActuatorReading& actuator : sample.actuators) {
    status.position_percents[status.actuator_count++] =
        actuator.has_valid_position ? round_into(actuator.position * 100, 100) : kUnknownPositionPercent;
  }
  return status;
}

}  // namespace

StatusReporter::StatusReporter(const SiteConfig& config, const EventLog& log, const LogExporter& exporter)
    : log_(log),
      exporter_(exporter),
      site_(config.site),
      reports_on_change_(config.log.reports_on_change),
      is_shadow_(config.mode == SiteMode::kShadow),
      is_gateway_(config.is_gateway) {
  for (size_t index = 0; index < config.actuators.size(); ++index) {
    left_to_model_bits_ |= (config.actuators[index].is_left_to_model ? 1 : 0) << index;
    pump_bits_ |= (config.actuators[index].limits.kind == ActuatorKind::kPump ? 1 : 0) << index;
  }
}

UploadProgress StatusReporter::read_progress(const Sample& sample, const StatusLink& link) const {
  uint32_t order_digest = 0;
  for (size_t index = 0; index < sample.actuators.size(); ++index) {
    order_digest ^= compute_order_digest(index, read_order_set(sample.actuators[index]));
  }
  if (is_shadow_ && order_digest == 0 && !sample.actuators.empty()) {
    order_digest = kUnreadOrderDigest;
  }
  return {log_.get_last_key(), exporter_.get_acknowledged_key(), log_.get_backlog_count(),
          link.get_next_hop(), link.get_mode().historian_boot,   exporter_.needs_receipt(),
          order_digest,        is_gateway_detour(link)};
}

bool StatusReporter::repeats_last_status(const Sample& sample) const {
  const Status status = make_status(sample, {});
  return sample.time_ms - sent_ms_ < kMaxUnchangedPeriodMs &&
         status.position_percents == position_percents_ &&
         std::abs(int64_t{status.depth_mm} - depth_mm_) <= kDeadbandMm;
}

void StatusReporter::schedule_progress(int64_t now_ms) {
  // The records of the change normally arrive first.
  progress_due_ms_ = std::min(progress_due_ms_, now_ms + kFastStatusPeriodMs);
  due_ms_ = std::min(due_ms_, progress_due_ms_);
  has_new_digest_ = true;
}

bool StatusReporter::has_new_run_state(const Sample& sample) const {
  for (size_t index = 0; index < sample.actuators.size(); ++index) {
    const ActuatorReading& reading = sample.actuators[index];
    if (reading.is_locked_out && reading.has_valid_position && (pump_bits_ >> index & 1U) != 0 &&
        (reading.position > kMaxStoppedPosition) !=
            (static_cast<float>(position_percents_[index]) > 100 * kMaxStoppedPosition)) {
      return true;
    }
  }
  return false;
}

bool StatusReporter::handle_cycle(const Sample& sample, SiteCondition condition, bool is_draining,
                                  StatusLink& link) {
  // No status can announce that a detour has ended in a dead backhaul, so the historian times these out.
  const bool is_heartbeat = is_gateway_detour(link);
  const bool is_awaited = is_draining || exporter_.needs_receipt() || is_heartbeat;
  const SiteIndex next_hop = link.get_next_hop();
  const int64_t now_ms = sample.time_ms;
  const ReportingMode mode = link.get_mode();
  const bool is_new_historian = mode.historian_boot != mode_.historian_boot;
  const bool has_new_alarm =
      (condition.alarm_bits & ~condition_.alarm_bits) != 0 || (condition.is_storm && !condition_.is_storm) ||
      (condition.spill_doubts.has_unobserved_outfall && !condition_.spill_doubts.has_unobserved_outfall);
  const bool has_new_order =
      condition.mode != condition_.mode && (is_ordered(condition.mode) || is_ordered(condition_.mode));
  // An operator watches an overridden gate reach its setting.
  const bool is_fast =
      mode.is_fast != 0 || is_awaited || condition.mode == OperatingMode::kOverride ||
      (condition.mode == OperatingMode::kLockout && std::ranges::any_of(sample.actuators, holds_override));
  // A change that is undone within a period, as most fallbacks are, costs no status.
  const bool has_changed = condition != condition_ || next_hop != next_hop_;
  // In the fast mode the periodic progress waits for a status that no relay drops.
  const bool is_progress_due = now_ms >= progress_due_ms_ &&
                               (mode.is_fast == 0 || has_new_digest_ || is_essential_period(site_, now_ms));
  const bool is_reading_due = is_fast && (!reports_on_change_ || is_awaited || !repeats_last_status(sample));
  const bool is_due =
      now_ms >= due_ms_ && (is_reading_due || has_changed || is_progress_due || progress_count_ > 0);
  // A restarted historian knows nothing of the site until it has an answer. The site's own boot is no such
  // case.
  const bool is_first_answer = is_new_historian && (mode_.historian_boot != 0 || next_hop == kNoSite);
  const bool is_answer = is_first_answer || now_ms >= second_answer_ms_;
  if (is_answer) {
    second_answer_ms_ = is_first_answer && next_hop != kNoSite ? now_ms + kSecondAnswerDelayMs : INT64_MAX;
  }
  if (is_due || is_answer || is_new_historian || has_new_alarm || has_new_order ||
      has_new_run_state(sample)) {
    progress_count_ = is_new_historian || condition.alarm_bits != condition_.alarm_bits ||
                              condition.spill_doubts != condition_.spill_doubts || next_hop != next_hop_
                          ? kProgressRepeatCount
                          : progress_count_;
    // The historian needs the epoch to order statuses across a step of the clock, and an outage may lose any
    // number of them. The acknowledgement of the boot record shows that the route works again.
    progress_count_ = is_reboot_unacknowledged_ ? kProgressRepeatCount : progress_count_;
    const uint32_t epoch = log_.get_last_key().epoch;
    is_reboot_unacknowledged_ = epoch > 1 && exporter_.get_acknowledged_key().epoch < epoch;
    const bool is_digest_due = has_new_digest_ && is_progress_due;
    Status status = make_status(sample, condition);
    status.left_to_model_bits = left_to_model_bits_;
    if (is_answer || (progress_count_ > 0 && second_answer_ms_ == INT64_MAX) || is_progress_due ||
        is_awaited) {
      status.progress = read_progress(sample, link);
      progress_count_ = std::exchange(has_new_digest_, false) ? kProgressRepeatCount : progress_count_;
      progress_count_ -= progress_count_ > 0 ? 1 : 0;
      progress_due_ms_ = link.get_status_time_ms(now_ms, false);
    }
    const bool has_news =
        is_digest_due || has_new_run_state(sample) || has_new_alarm || is_first_answer || is_heartbeat;
    link.add_own_entry({site_, now_ms, status, status.progress.has_value(), is_answer && !has_news},
                       has_news || is_answer, now_ms);
    sent_ms_ = now_ms;
    depth_mm_ = status.depth_mm;
    position_percents_ = status.position_percents;
    condition_ = condition;
    mode_ = mode;
    next_hop_ = next_hop;
  }
  const bool needs_fast_period =
      is_fast || condition != condition_ || next_hop != next_hop_ || progress_count_ > 0;
  due_ms_ = needs_fast_period ? link.get_status_time_ms(now_ms, true) : progress_due_ms_;
  return is_answer;
}

}  // namespace stormmesh

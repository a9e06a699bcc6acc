#include "operations/dashboard/heartbeat_monitor.h"

#include <algorithm>
#include <utility>

namespace stormmesh {
namespace {

constexpr double kMaxHeartbeatPeriodS = 2;
// In real time. Clocks that differ by more do not agree.
constexpr double kMaxClockLeadS = 1;

double get_timeout_s(const LiveClock& clock) { return kStallTimeoutS + kMaxHeartbeatPeriodS / clock.speed; }

// In real time. Empty unless the heartbeat is current by `clock`.
std::optional<double> find_age_s(int64_t heartbeat_ms, const LiveClock& clock) {
  const double age_s = static_cast<double>(clock.time_ms - heartbeat_ms) / 1000 / clock.speed;
  return age_s >= -kMaxClockLeadS && age_s <= get_timeout_s(clock) ? std::optional(std::max(age_s, 0.0))
                                                                   : std::nullopt;
}

}  // namespace

double HeartbeatMonitor::get_probe_timeout_s(const LiveClock& clock) {
  return std::min(kStallTimeoutS, kStallTimeoutS / 3 + kMaxHeartbeatPeriodS / clock.speed);
}

bool HeartbeatMonitor::add_reading(double now_s, int64_t heartbeat_ms, const LiveClock& clock) {
  const double previous_s = std::exchange(read_s_, now_s);
  const std::optional<int64_t> previous_ms = std::exchange(heartbeat_ms_, heartbeat_ms);
  if (heartbeat_ms == previous_ms) {
    return true;
  }
  first_read_s_ = now_s;
  is_old_copy_ = heartbeat_ms < previous_ms;
  const std::optional<double> age_s = find_age_s(heartbeat_ms, clock);
  do_clocks_agree_ = age_s.has_value();
  written_s_ = age_s ? std::optional(now_s - *age_s) : std::nullopt;
  if (previous_ms && !is_old_copy_ && now_s - previous_s < get_probe_timeout_s(clock)) {
    written_s_ = std::max(written_s_, std::optional(previous_s));
    return true;
  }
  // A larger age may be a difference of the clocks, and would soon pass the timeout.
  return age_s && *age_s < get_probe_timeout_s(clock);
}

Liveness HeartbeatMonitor::assess_liveness(double now_s, const LiveClock& clock) const {
  const int64_t heartbeat_ms = heartbeat_ms_.value_or(0);
  const bool has_stopped = !written_s_ || now_s - *written_s_ > get_timeout_s(clock);
  const bool uses_clock = !has_stopped && do_clocks_agree_ && find_age_s(heartbeat_ms, clock);
  const auto silence_ms =
      static_cast<int64_t>(1000 * clock.speed * (now_s - written_s_.value_or(first_read_s_)));
  // Of a heartbeat that had stopped before the first reading, only `clock` tells the age.
  const int64_t stalled_ms = written_s_ ? silence_ms : std::max(silence_ms, clock.time_ms - heartbeat_ms);
  return {has_stopped, is_old_copy_, uses_clock ? std::max(clock.time_ms, heartbeat_ms) : heartbeat_ms,
          has_stopped ? stalled_ms : 0};
}

}  // namespace stormmesh

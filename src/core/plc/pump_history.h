// P1: a copy of a pump's run timer and recent starts, for a PLC that loses them when it restarts.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "core/controller/safety/pump_state.h"
#include "core/protocol/site_io.h"

namespace stormmesh {

class PumpHistory {
 public:
  // Corrects `reading`, which had been read by `now_ms`. `has_plc_restarted` since the previous call.
  void correct_reading(int64_t now_ms, bool has_plc_restarted, ActuatorReading& reading) {
    const bool has_lost_state =
        has_plc_restarted || reading.run_state_since_ms < reported_since_ms_ - kMaxAgeErrorMs;
    const bool is_running = is_pump_running(reading);
    // A start may leave the count as it was, if another leaves the hour at the same time.
    const bool has_started = read_ms_ != kNeverMs && is_running && !was_running_;
    const bool has_lost_count = has_lost_state && !is_count_retained(now_ms, reading);
    if (has_lost_state) {
      is_start_unreported_ = is_start_unseen_ = false;
    }
    const int new_count = reading.starts_in_last_hour - (has_lost_count ? 0 : reported_count_);
    const bool is_stored = match_stored_start(is_running, has_started, new_count > 0);
    // The starts that the first reading counts are no later than the pump's last start or stop.
    const bool is_switch_dated = read_ms_ == kNeverMs && now_ms - reading.run_state_since_ms < kHourMs;
    add_starts(is_switch_dated ? reading.run_state_since_ms : now_ms,
               std::max(new_count, has_started ? 1 : 0) - (is_stored ? 1 : 0));
    if (is_stored) {
      starts_ms_[0] = now_ms;
      start_count_ = std::max(start_count_, reading.starts_in_last_hour);
    }
    // The PLC times a start after its restart, but not a stop that the restart caused.
    if (has_lost_state) {
      min_since_ms_ = is_running && was_running_ ? std::max(min_since_ms_, reported_since_ms_) : now_ms;
    }
    read_ms_ = now_ms;
    was_running_ = is_running;
    reported_count_ = reading.starts_in_last_hour;
    reported_since_ms_ =
        now_ms - reading.run_state_since_ms < kHourMs ? reading.run_state_since_ms : kNeverMs;
    count_loss_ms_ = has_lost_count ? now_ms : count_loss_ms_;

    while (start_count_ > 0 &&
           now_ms - starts_ms_[std::min<size_t>(start_count_, starts_ms_.size()) - 1] >= kHourMs) {
      --start_count_;
    }
    if (now_ms - count_loss_ms_ >= kHourMs) {
      start_count_ = std::min(start_count_, reading.starts_in_last_hour);
    }
    reading.starts_in_last_hour = std::max(reading.starts_in_last_hour, start_count_);
    reading.run_state_since_ms = std::max(reading.run_state_since_ms, min_since_ms_);
  }

 private:
  static constexpr int64_t kHourMs = 3'600'000;
  // Exceeds the duration of a sample, by which two conversions of the same age may differ.
  static constexpr int64_t kMaxAgeErrorMs = 60'000;

  // Across a restart. A retained count falls too, by the starts that left the hour since the previous
  // reading.
  bool is_count_retained(int64_t now_ms, const ActuatorReading& reading) const {
    const int64_t max_expired_count = 1 + (now_ms - read_ms_) / kMinPumpCycle.count();
    return counts_starts_before(reading, read_ms_) &&
           reading.starts_in_last_hour + max_expired_count >= reported_count_;
  }

  // A PLC may count a start some samples before or after the run shows. Returns whether this sample has the
  // second of those two events.
  bool match_stored_start(bool is_running, bool has_started, bool has_count_risen) {
    const bool is_match =
        has_started ? is_start_unseen_ && !has_count_risen : is_start_unreported_ && has_count_risen;
    is_start_unreported_ =
        !is_match && is_running && !has_count_risen && (has_started || is_start_unreported_);
    is_start_unseen_ =
        !is_match && !is_running && read_ms_ != kNeverMs && (has_count_risen || is_start_unseen_);
    return is_match;
  }

  void add_starts(int64_t now_ms, int count) {
    const auto stored_count = std::min<ptrdiff_t>(count, std::ssize(starts_ms_));
    std::fill(starts_ms_.begin(), std::shift_right(starts_ms_.begin(), starts_ms_.end(), stored_count),
              now_ms);
    start_count_ = std::min<int>(start_count_ + count, UINT16_MAX);
  }

  // Upper bounds on the times of the starts, newest first. The last also stands for all older ones.
  std::array<int64_t, 12> starts_ms_{};
  int64_t reported_since_ms_ = kNeverMs;  // kNeverMs unless within the last hour.
  int64_t min_since_ms_ = kNeverMs;       // The run timer that the last restart lost.
  int64_t count_loss_ms_ = kNeverMs;
  int64_t read_ms_ = kNeverMs;  // Of the previous reading.
  uint16_t start_count_ = 0;
  uint16_t reported_count_ = 0;
  bool was_running_ = false;
  bool is_start_unreported_ = false;  // The current run is in `start_count_`, but not in the PLC's count.
  bool is_start_unseen_ = false;      // The PLC has counted a run that has yet to show.
};

}  // namespace stormmesh

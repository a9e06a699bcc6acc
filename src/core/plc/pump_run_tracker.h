// P1: a PLC may date and count a pump's starts and stops by its speed feedback, which lags behind the motor
// or never reaches 0. This adds the starts and stops that the controller has seen itself.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>

#include "core/controller/safety/pump_state.h"
#include "core/plc/control_block.h"
#include "core/protocol/site_io.h"

namespace stormmesh {

class PumpRunTracker {
 public:
  // Raises `run_state_since_ms` and `starts_in_last_hour` of `reading`, which was read at `now_ms`.
  // `change_ms` is the time of the PLC's last change.
  void correct_reading(ActuatorReading& reading, int64_t change_ms, int64_t now_ms) {
    const bool is_running = !reading.is_locked_out && is_pump_running(reading);
    if (!was_running_) {
      switch_ms_ = estimate_earlier_switch_ms(reading, is_running, change_ms, now_ms);
    } else if (is_running != *was_running_) {
      const bool has_plc_seen_switch = reading.run_state_since_ms + kMaxScanPeriodMs >= previous_ms_;
      switch_ms_ = has_plc_seen_switch ? std::max(reading.run_state_since_ms, change_ms) : now_ms;
      if (is_running) {
        *std::ranges::min_element(starts_ms_) = switch_ms_;
      }
    }
    was_running_ = is_running;
    previous_ms_ = now_ms;
    reading.run_state_since_ms = std::max(reading.run_state_since_ms, switch_ms_);
    reading.starts_in_last_hour = std::max<uint16_t>(
        reading.starts_in_last_hour,
        std::ranges::count_if(starts_ms_, [&](int64_t start_ms) { return now_ms - start_ms < kHourMs; }));
  }

 private:
  static constexpr int64_t kHourMs = 3'600'000;
  // A higher limit on starts rests on the PLC's count alone.
  static constexpr size_t kMaxStartCount = 16;

  // At a boot: the latest time at which a command, a lockout or the cut-out may have switched the pump.
  static int64_t estimate_earlier_switch_ms(const ActuatorReading& reading, bool is_running,
                                            int64_t change_ms, int64_t now_ms) {
    if (is_running) {
      return reading.is_driven ? change_ms : kNeverMs;
    }
    if (!reading.is_driven && !reading.is_locked_out) {
      return kNeverMs;
    }
    // A PLC that has not seen the pump switch may have a dead feedback.
    return reading.position > 0 ? now_ms : change_ms;
  }

  static constexpr std::array<int64_t, kMaxStartCount> make_empty_starts() {
    std::array<int64_t, kMaxStartCount> starts_ms{};
    starts_ms.fill(kNeverMs);
    return starts_ms;
  }

  std::array<int64_t, kMaxStartCount> starts_ms_ = make_empty_starts();
  int64_t switch_ms_ = kNeverMs;
  int64_t previous_ms_ = kNeverMs;
  std::optional<bool> was_running_;  // Empty before the first reading.
};

}  // namespace stormmesh

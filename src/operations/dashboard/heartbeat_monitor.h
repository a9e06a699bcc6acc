// Judges whether the historian is alive by whether its heartbeat advances. The two programs' clocks may
// differ by any amount, and either may be stepped.
#pragma once

#include <cstdint>
#include <optional>

namespace stormmesh {

// In real time. With a heartbeat period, the snapshot's lifetime and the page's polling, a stopped process
// shows within 15 s.
inline constexpr double kStallTimeoutS = 6;

struct LiveClock {
  int64_t time_ms = 0;
  double speed = 1;               // Seconds of `time_ms` for each real second.
  double launcher_silence_s = 0;  // In real time.
  bool has_started = true;        // False while a cluster's launcher waits for other machines.
};

struct Liveness {
  bool has_stopped = false;
  // The heartbeat has gone back, and no historian has advanced it since.
  bool is_old_copy = false;
  int64_t time_ms = 0;     // On the historian's clock. It stops with the historian.
  int64_t stalled_ms = 0;  // How far the present is past `time_ms`. 0 unless `has_stopped`.
};

// Every `now_s` is on a monotonic clock, in real time.
class HeartbeatMonitor {
 public:
  // Returns false if the heartbeat's age is unknown, which counts as stopped. Another reading within
  // get_probe_timeout_s decides it.
  bool add_reading(double now_s, int64_t heartbeat_ms, const LiveClock& clock);
  // After add_reading.
  Liveness assess_liveness(double now_s, const LiveClock& clock) const;

  static double get_probe_timeout_s(const LiveClock& clock);

 private:
  std::optional<int64_t> heartbeat_ms_;
  double read_s_ = 0;
  double first_read_s_ = 0;          // Of `heartbeat_ms_`.
  std::optional<double> written_s_;  // When the historian wrote `heartbeat_ms_`.
  bool do_clocks_agree_ = false;
  bool is_old_copy_ = false;
};

}  // namespace stormmesh

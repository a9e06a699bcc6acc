// The clock that all machines of a run share. It counts real microseconds from the creation of the run,
// and derives from monotonic clocks only, so a wall clock that jumps changes nothing. The machine of the
// plant is the reference; every other machine knows a bound on its own error.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include "platform/drivers/monotonic_time.h"

namespace stormmesh::cluster {

// A launcher writes this page, and the processes of its machine map it read-only.
struct ClockPage {
  // Two crystals within +-50 ppm diverge by one microsecond in this many.
  static constexpr int64_t kDriftDivisor = 10'000;
  static constexpr int64_t kNotStarted = INT64_MAX / 2;
  static constexpr int64_t kExact = INT64_MAX;
  // The highest speed from `slowdown_s` on.
  static constexpr double kDrainSpeed = 20;

  std::atomic<int64_t> offset_us;  // Run clock less monotonic clock.
  // The monotonic time from which drift alone would explain the present error bound, or kExact.
  std::atomic<int64_t> error_origin_us;
  std::atomic<int64_t> start_us;  // The run clock at simulated time 0, or kNotStarted.
  std::atomic<double> speed;
  std::atomic<uint16_t> first_sample_tag;  // As the controllers of a rehearsal number it.
  std::atomic<bool> is_finished;           // The plant and the historian should close their files and exit.
  std::atomic<uint32_t> slowdown_s;        // In simulated time. 0 if `speed` applies throughout.
  std::atomic<int64_t> heartbeat_us;  // The monotonic time at which the launcher last polled its processes.
};

struct ClockReading {
  int64_t time_us = 0;
  int64_t error_us = 0;  // The reference clock is within this much of `time_us`.

  int64_t get_earliest_us() const { return time_us - error_us; }
  int64_t get_latest_us() const { return time_us + error_us; }
};

class RunClock {
 public:
  explicit RunClock(std::shared_ptr<const ClockPage> page) : page_(std::move(page)) {}

  ClockReading read() const;
  bool has_start() const { return page_->start_us != ClockPage::kNotStarted; }
  double get_speed() const;  // At present.
  uint16_t get_first_sample_tag() const { return page_->first_sample_tag; }
  bool is_finished() const { return page_->is_finished; }
  int64_t measure_launcher_silence_us() const { return read_monotonic_us() - page_->heartbeat_us; }

  // Negative before the start. A correction can move it back by up to the error bound.
  int64_t read_simulated_ms() const;
  // The real time until simulated `time_ms`; negative if it has passed.
  int64_t read_wait_us(int64_t time_ms) const;
  // The real time from the start to simulated `time_ms`.
  int64_t compute_elapsed_us(int64_t time_ms) const;

 private:
  std::shared_ptr<const ClockPage> page_;
};

// Cristian's algorithm: the reference clock read `reference_us` between the monotonic times `sent_us` and
// `received_us`. Keeps the page's estimate if that is tighter and agrees with the measurement.
void adjust_clock(ClockPage& page, int64_t sent_us, int64_t reference_us, int64_t received_us);

}  // namespace stormmesh::cluster

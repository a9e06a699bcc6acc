#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

#include "core/controller/safety/sensor_monitor.h"
#include "core/protocol/site_io.h"

namespace stormmesh {

// The part of a controller that sees every depth reading first. On most readings that bring no decision
// no other part would act, and settling them here spares a field unit's battery and a simulator's cache.
class SampleFilter {
 public:
  explicit SampleFilter(const SiteConfig& config) : monitor_(config) {}

  // At rest, a level of dry weather is read this often, unless a reading needs confirming.
  static constexpr int64_t kRestPeriodMs = 30'000;

  // Until then absorb_reading ignores the reading, and a host need not take one.
  int64_t get_next_reading_ms() const { return next_reading_ms_; }
  // Whether the idle range is that of a site at rest, for which no position or level switch counts.
  bool is_resting() const { return rest_high_m_ != -INFINITY; }

  // Takes the reading and returns true if it is plausible and within the idle range. Otherwise it changes
  // nothing. The rest of the sample must be as it was when the range was set.
  bool absorb_reading(int64_t time_ms, float depth_m) {
    if (time_ms < next_reading_ms_) {
      return true;
    }
    if (!(time_ms < idle_end_ms_ && depth_m > idle_low_m_ && depth_m < idle_high_m_) || is_sticking()) {
      return false;
    }
    // Copying a monitor just after its members were written would stall on store forwarding.
    const SensorMonitor previous_monitor = monitor_;
    if (!monitor_.check_reading(depth_m) || get_spike_filter().is_spiking() || is_sticking()) {
      monitor_ = previous_monitor;
      return false;
    }
    absorbed_ms_ = time_ms;
    schedule_reading(time_ms, depth_m);
    return true;
  }
  // The time of the last reading that absorb_reading has checked and taken, or kNeverMs.
  int64_t get_absorbed_ms() const { return absorbed_ms_; }

  // For a reading that was not absorbed. Returns whether it is plausible.
  bool check_reading(float depth_m) { return monitor_.check_reading(depth_m); }
  SensorMonitor& get_monitor() { return monitor_; }
  const SpikeFilter& get_spike_filter() const { return monitor_.get_spike_filter(); }
  bool is_jumping() const { return monitor_.is_jumping(); }
  bool is_sticking() const { return monitor_.is_sticking(); }
  bool is_stuck_at_zero() const { return monitor_.is_stuck_at_zero(); }

  // All three bounds are excluded.
  void set_idle_range(int64_t end_ms, float low_m, float high_m) {
    idle_end_ms_ = end_ms;
    idle_low_m_ = low_m;
    idle_high_m_ = high_m;
    rest_high_m_ = -INFINITY;
    next_reading_ms_ = kNeverMs;
  }
  // After set_idle_range: lengthens the period of the readings under `high_m`, from that of `sample` on.
  void start_rest(const Sample& sample, float high_m) {
    rest_high_m_ = high_m;
    schedule_reading(sample.time_ms, sample.depth_m);
  }
  void limit_idle_range(int64_t end_ms) {
    idle_end_ms_ = std::min(idle_end_ms_, end_ms);
    next_reading_ms_ = std::min(next_reading_ms_, end_ms);
  }
  void cancel_idle_range() { set_idle_range(kNeverMs, 0, 0); }

 private:
  void schedule_reading(int64_t time_ms, float depth_m) {
    if (depth_m < rest_high_m_ && monitor_.is_steady()) {
      next_reading_ms_ = std::min(idle_end_ms_, time_ms - time_ms % kRestPeriodMs + kRestPeriodMs);
    }
  }

  int64_t next_reading_ms_ = kNeverMs;
  int64_t idle_end_ms_ = kNeverMs;
  int64_t absorbed_ms_ = kNeverMs;
  float idle_low_m_ = 0;
  float idle_high_m_ = 0;
  float rest_high_m_ = -INFINITY;
  SensorMonitor monitor_;
};

}  // namespace stormmesh

#pragma once

#include <algorithm>
#include <cstdint>

#include "core/controller/safety/sensor_monitor.h"
#include "core/protocol/site_io.h"

namespace stormmesh {

// The part of a controller that sees every depth reading first. On most readings that bring no decision
// no other part would act, and settling them here spares a field unit's battery and a simulator's cache.
class SampleFilter {
 public:
  explicit SampleFilter(const SiteConfig& config) : monitor_(config) {}

  // Takes the reading and returns true if it is plausible and within the idle range. Otherwise it changes
  // nothing. The rest of the sample must be as it was when the range was set.
  bool absorb_reading(int64_t time_ms, float depth_m) {
    SensorMonitor monitor = monitor_;
    if (time_ms < idle_end_ms_ && depth_m > idle_low_m_ && depth_m < idle_high_m_ &&
        monitor.check_reading(depth_m) && !monitor.get_spike_filter().is_spiking() &&
        !monitor.is_sticking() && !monitor_.is_sticking()) {
      monitor_ = monitor;
      return true;
    }
    return false;
  }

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
  }
  void limit_idle_range(int64_t end_ms) { idle_end_ms_ = std::min(idle_end_ms_, end_ms); }
  void cancel_idle_range() { idle_end_ms_ = kNeverMs; }

 private:
  int64_t idle_end_ms_ = kNeverMs;
  float idle_low_m_ = 0;
  float idle_high_m_ = 0;
  SensorMonitor monitor_;
};

}  // namespace stormmesh

// Where the real time of a controller's process goes during the storm, and why it misses deadlines.
#pragma once

#include <cstdint>

#include "core/protocol/units.h"
#include "simulation/cluster/latency_histogram.h"

namespace stormmesh::cluster {

// Trivially copyable, and valid as zeros. Durations in microseconds are real, those in milliseconds
// simulated.
struct SiteTiming {
  // From each wake-up until the next sleep. It includes the next two, and any preemption.
  int64_t awake_us = 0;
  int64_t sync_us = 0;
  int64_t send_us = 0;
  int64_t sync_count = 0;

  // The deadlines of samples that arrived. The others were lost, or superseded in the socket.
  int64_t late_arrival_count = 0;   // The process woke with the sample after its deadline.
  int64_t late_handling_count = 0;  // It woke in time, and finished too late.

  // Over the samples of a site with actuators, from each sample's time.
  int64_t actuator_sample_count = 0;
  int64_t actuator_arrival_sum_ms = 0;
  int64_t actuator_completion_sum_ms = 0;

  LatencyHistogram completions;  // From the time of each sample until it has been handled.

  void add_sample(int64_t arrival_delay_ms, int64_t completion_delay_ms, bool has_actuators) {
    completions.add(completion_delay_ms);
    if (completion_delay_ms >= kSamplePeriod.count()) {
      ++(arrival_delay_ms >= kSamplePeriod.count() ? late_arrival_count : late_handling_count);
    }
    if (has_actuators) {
      ++actuator_sample_count;
      actuator_arrival_sum_ms += arrival_delay_ms;
      actuator_completion_sum_ms += completion_delay_ms;
    }
  }

  void merge(const SiteTiming& other) {
    awake_us += other.awake_us;
    sync_us += other.sync_us;
    send_us += other.send_us;
    sync_count += other.sync_count;
    late_arrival_count += other.late_arrival_count;
    late_handling_count += other.late_handling_count;
    actuator_sample_count += other.actuator_sample_count;
    actuator_arrival_sum_ms += other.actuator_arrival_sum_ms;
    actuator_completion_sum_ms += other.actuator_completion_sum_ms;
    completions.merge(other.completions);
  }
};

}  // namespace stormmesh::cluster

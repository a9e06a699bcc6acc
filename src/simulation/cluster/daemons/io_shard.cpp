#include "simulation/cluster/daemons/io_shard.h"

#include <algorithm>

#include "simulation/harness/plant_recorder.h"

namespace stormmesh::cluster {
namespace {

// Bounds how long a change of the clock page goes unnoticed.
constexpr int64_t kMaxWaitUs = 20'000;
// About half of what a commit takes on an idle SSD.
constexpr int64_t kCommitPollPeriodUs = 500;
// After a fault's end, its sites boot and upload their backlog.
constexpr int64_t kFaultRecoveryMs = 60'000;

}  // namespace

PlantContext::PlantContext(const StatePaths& paths, const City& city, const RunOptions& options)
    : clock(map_value<const ClockPage>(paths.get_clock())),
      schedule(city.scenario.faults),
      status(map_value<PlantStatus>(paths.get_plant_status())),
      plant(make_plant(city, options)),
      journal(*plant, paths.get_plant_journal()),
      disk_damage(paths.get_run_directory(), "plant") {
  disk_damage.sync();
}

int64_t PlantContext::get_wait_us(int64_t time_ms, bool awaits_commit) const {
  return std::min(clock.read_wait_us(time_ms), awaits_commit ? kCommitPollPeriodUs : kMaxWaitUs);
}

void PlantContext::record_latency(int64_t sample_time_ms, int64_t now_ms) {
  if (plant->is_finished()) {
    return;
  }
  const int64_t fault_end_ms = schedule.find_last_end_ms(now_ms);
  const bool is_under_fault = fault_end_ms > 0 && sample_time_ms < fault_end_ms + kFaultRecoveryMs;
  const std::lock_guard lock(mutex);
  status->replies.add(now_ms - sample_time_ms);
  status->reply_sum_ms += now_ms - sample_time_ms;
  if (is_under_fault) {
    status->fault_replies.add(now_ms - sample_time_ms);
  }
}

}  // namespace stormmesh::cluster

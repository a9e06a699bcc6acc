#include "simulation/simulator/simulation_threads.h"

#include <algorithm>
#include <thread>

namespace stormmesh {
namespace {

// The step of a smaller city's plant takes no longer than passing its readings between two cores.
constexpr size_t kMinPartitionCount = 4;
// The plant's step gains from this many threads in any city, and from more only in a large one.
constexpr size_t kMinPlantThreadLimit = 4;
constexpr size_t kPartitionsPerPlantThread = 8;
// A plant with threads of its own makes each thread sweep its partitions twice, first for the samples and
// then for the frames. More partitions than this leave the cache between the two sweeps.
constexpr size_t kMaxShareSize = 5;
// With more threads that have one partition each, the slowest of them takes as long as two partitions do.
constexpr size_t kMaxSingleShareCount = 16;

size_t divide_rounding_up(size_t dividend, size_t divisor) { return (dividend + divisor - 1) / divisor; }

}  // namespace

ThreadCounts divide_threads(size_t thread_count, size_t partition_count) {
  const size_t min_share_size = partition_count > kMaxSingleShareCount ? 2 : 1;
  const size_t share_size = std::max(min_share_size, divide_rounding_up(partition_count, thread_count));
  if (partition_count < kMinPartitionCount || share_size > kMaxShareSize) {
    return {thread_count, 0};
  }
  // The largest share sets the time of a sweep, so the plant takes only threads that would not shorten it.
  const size_t site_thread_count = divide_rounding_up(partition_count, share_size);
  return {site_thread_count,
          std::min(thread_count - site_thread_count,
                   std::max(kMinPlantThreadLimit, partition_count / kPartitionsPerPlantThread))};
}

void SimulationThreads::set_thread_count(size_t thread_count, size_t partition_count) {
  const ThreadCounts counts =
      divide_threads(std::clamp<size_t>(thread_count, 1, get_core_count()), partition_count);
  site_pool_.set_thread_count(counts.site_thread_count);
  plant_pool_.set_thread_count(std::max<size_t>(counts.plant_thread_count, 1));
  team_pool_.set_thread_count(counts.plant_thread_count > 0 ? 2 : 1);
}

void SimulationThreads::run_tasks(const std::function<void()>& site_task,
                                  const std::function<void()>& plant_task, size_t hold_count) {
  hold_count_ = hold_count;
  is_cancelled_ = false;
  // The caller runs `site_task` before it can take over `plant_task`, so the wait always ends.
  team_pool_.run_on_each_thread([&](size_t thread_index) {
    if (thread_index == 0) {
      run_site_task(site_task);
    }
    if (thread_index + 1 == team_pool_.get_thread_count() && wait_for_releases()) {
      plant_task();
    }
  });
}

void SimulationThreads::run_site_task(const std::function<void()>& site_task) {
  try {
    site_task();
  } catch (...) {
    is_cancelled_ = true;
    throw;
  }
}

// Waking a sleeping thread would take longer than the plant's step.
bool SimulationThreads::wait_for_releases() const {
  while (hold_count_ > 0 && !is_cancelled_) {
    std::this_thread::yield();
  }
  return hold_count_ == 0;
}

}  // namespace stormmesh

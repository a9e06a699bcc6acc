// Divides the threads of one run between the sites and the plant. journal/storm-main-loop.md has the
// measurements behind the division.
#pragma once

#include <atomic>
#include <cstddef>
#include <functional>

#include "platform/support/worker_pool.h"

namespace stormmesh {

struct ThreadCounts {
  size_t site_thread_count = 1;
  size_t plant_thread_count = 0;  // With 0, the plant runs on the sites' threads, after the sites.

  bool operator==(const ThreadCounts&) const = default;
};

// The two counts sum to at most `thread_count`, which is positive. `partition_count` is 0 for a run without
// controllers.
ThreadCounts divide_threads(size_t thread_count, size_t partition_count);

class SimulationThreads {
 public:
  // Uses at most `thread_count` threads, the caller included, and at most get_core_count().
  void set_thread_count(size_t thread_count, size_t partition_count);

  bool has_plant_threads() const { return team_pool_.get_thread_count() > 1; }
  WorkerPool& get_site_pool() { return site_pool_; }
  WorkerPool& get_plant_pool() { return has_plant_threads() ? plant_pool_ : site_pool_; }

  // Runs both tasks: concurrently if the plant has threads of its own, and otherwise in this order. Each task
  // may use its own pool. `plant_task` starts once `site_task` has called release_plant_task() `hold_count`
  // times, from any threads. If `site_task` throws before that, `plant_task` does not run.
  void run_tasks(const std::function<void()>& site_task, const std::function<void()>& plant_task,
                 size_t hold_count = 0);
  void release_plant_task() { --hold_count_; }

 private:
  void run_site_task(const std::function<void()>& site_task);
  bool wait_for_releases() const;

  WorkerPool site_pool_{1};
  WorkerPool plant_pool_{1};
  WorkerPool team_pool_{1};  // The callers of the other two.
  alignas(64) std::atomic<size_t> hold_count_{0};
  std::atomic<bool> is_cancelled_{false};
};

}  // namespace stormmesh

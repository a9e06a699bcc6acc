#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <exception>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace stormmesh {

// Fork-join parallelism for phases that last microseconds. Workers spin briefly, then sleep.
class WorkerPool {
 public:
  // `thread_count` includes the caller, and is capped at the cores that the process may use.
  explicit WorkerPool(size_t thread_count);
  WorkerPool(const WorkerPool&) = delete;
  WorkerPool& operator=(const WorkerPool&) = delete;
  ~WorkerPool();

  size_t get_thread_count() const { return workers_.size() + 1; }
  // As the constructor. Call it between two calls of run_on_each_thread.
  void set_thread_count(size_t thread_count);

  // Calls task(thread_index) once for each thread, the caller being index 0, and waits for all. The caller
  // takes over the call of a thread that is slow to start, as on a busy machine, so calls must not wait
  // for each other.
  // Rethrows the first exception of a task. Not reentrant.
  void run_on_each_thread(const std::function<void(size_t)>& task);

 private:
  struct alignas(64) Claim {
    std::atomic<uint32_t> generation{0};  // Of the last call that some thread has started for this index.
  };

  void stop_workers();
  void run_worker(size_t thread_index);
  bool claim_task(size_t thread_index, uint32_t generation);
  void run_task(size_t thread_index);

  alignas(64) std::atomic<uint32_t> generation_{0};
  std::atomic<bool> is_stopping_{false};
  const std::function<void(size_t)>* task_ = nullptr;
  alignas(64) std::atomic<uint32_t> pending_count_{0};
  std::vector<Claim> claims_;
  std::mutex failure_mutex_;
  std::exception_ptr failure_;
  std::vector<std::thread> workers_;
};

// The number of cores in the process's affinity mask, or its container's CPU quota if that is less.
size_t get_core_count();
// For one simulation or commissioning. At most get_core_count().
size_t get_default_thread_count();

}  // namespace stormmesh

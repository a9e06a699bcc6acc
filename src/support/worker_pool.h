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

  // Calls task(thread_index) once on each thread, the caller being index 0, and waits for all.
  // Rethrows the first exception of a task. Not reentrant.
  void run_on_each_thread(const std::function<void(size_t)>& task);

 private:
  void run_worker(size_t thread_index);
  void run_task(size_t thread_index);

  alignas(64) std::atomic<uint32_t> generation_{0};
  const std::function<void(size_t)>* task_ = nullptr;
  alignas(64) std::atomic<uint32_t> pending_count_{0};
  std::mutex failure_mutex_;
  std::exception_ptr failure_;
  std::vector<std::thread> workers_;
};

// The number of cores in the process's affinity mask.
size_t get_core_count();

}  // namespace stormmesh

#include "support/worker_pool.h"

#include <sched.h>

#include <algorithm>
#include <utility>

namespace stormmesh {
namespace {

// Waking a sleeping thread takes longer than a simulation step. A thread spins for about 20 us, and then
// for about 1 ms offers its core to any other thread that needs it.
constexpr int kSpinCount = 1000;
constexpr int kYieldCount = 3000;

uint32_t wait_for_change(const std::atomic<uint32_t>& value, uint32_t previous) {
  for (int spin = 0; spin < kSpinCount + kYieldCount; ++spin) {
    if (const uint32_t current = value.load(std::memory_order_acquire); current != previous) {
      return current;
    }
    if (spin >= kSpinCount) {
      std::this_thread::yield();
    }
#ifdef __x86_64__
    __builtin_ia32_pause();
#endif
  }
  value.wait(previous);
  return value.load();
}

}  // namespace

size_t get_core_count() {
  cpu_set_t cores;
  CPU_ZERO(&cores);
  sched_getaffinity(0, sizeof cores, &cores);
  return std::max(1, CPU_COUNT(&cores));
}

WorkerPool::WorkerPool(size_t thread_count) {
  const size_t capped_count = std::min(thread_count, get_core_count());
  for (size_t thread_index = 1; thread_index < capped_count; ++thread_index) {
    workers_.emplace_back(&WorkerPool::run_worker, this, thread_index);
  }
}

WorkerPool::~WorkerPool() {
  task_ = nullptr;
  ++generation_;
  generation_.notify_all();
  for (std::thread& worker : workers_) {
    worker.join();
  }
}

void WorkerPool::run_on_each_thread(const std::function<void(size_t)>& task) {
  if (workers_.empty()) {
    task(0);
    return;
  }
  task_ = &task;
  pending_count_ = workers_.size();
  ++generation_;
  generation_.notify_all();
  run_task(0);
  for (uint32_t pending = pending_count_; pending != 0;) {
    pending = wait_for_change(pending_count_, pending);
  }
  if (failure_) {
    std::rethrow_exception(std::exchange(failure_, nullptr));
  }
}

void WorkerPool::run_worker(size_t thread_index) {
  for (uint32_t generation = 0;;) {
    generation = wait_for_change(generation_, generation);
    if (task_ == nullptr) {
      return;
    }
    run_task(thread_index);
    if (--pending_count_ == 0) {
      pending_count_.notify_one();
    }
  }
}

void WorkerPool::run_task(size_t thread_index) {
  try {
    (*task_)(thread_index);
  } catch (...) {
    const std::lock_guard lock(failure_mutex_);
    if (!failure_) {
      failure_ = std::current_exception();
    }
  }
}

}  // namespace stormmesh

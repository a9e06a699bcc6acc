#include "platform/support/worker_pool.h"

#include <sched.h>

#include <algorithm>
#include <fstream>
#include <utility>

#include "platform/support/spin_pause.h"

namespace stormmesh {
namespace {

// Waking a sleeping thread takes longer than a simulation step. An idle worker therefore spins for about
// 20 us, and for about 1 ms more offers its core to any thread that needs it.
constexpr int kWorkerSpinCount = 1000;
constexpr int kWorkerYieldCount = 3000;
// The caller waits about 10 us for the workers to start, and spins about 200 us for them to finish.
constexpr int kStartSpinCount = 500;
constexpr int kFinishSpinCount = 10'000;
// Beyond this, a city of 2,400 sites gains little, and a shared machine loses much.
constexpr size_t kMaxDefaultThreadCount = 8;

template <typename Condition>
bool spin_until(int spin_count, const Condition& is_met) {
  for (int spin = 0; spin < spin_count && !is_met(); ++spin) {
    pause_spin_loop();
  }
  return is_met();
}

uint32_t wait_for_change(const std::atomic<uint32_t>& value, uint32_t previous) {
  const auto has_changed = [&] { return value.load() != previous; };
  spin_until(kWorkerSpinCount, has_changed);
  for (int count = 0; count < kWorkerYieldCount && !has_changed(); ++count) {
    std::this_thread::yield();
  }
  value.wait(previous);
  return value.load();
}

// The file holds "max" where there is no quota.
size_t read_cpu_quota() {
  size_t quota_us = 0;
  size_t period_us = 0;
  std::ifstream("/sys/fs/cgroup/cpu.max") >> quota_us >> period_us;
  return period_us == 0 ? SIZE_MAX : (quota_us + period_us - 1) / period_us;
}

}  // namespace

size_t get_core_count() {
  cpu_set_t cores;
  CPU_ZERO(&cores);
  sched_getaffinity(0, sizeof cores, &cores);
  return std::max<size_t>(1, std::min<size_t>(CPU_COUNT(&cores), read_cpu_quota()));
}

size_t get_default_thread_count() { return std::min(get_core_count(), kMaxDefaultThreadCount); }

WorkerPool::WorkerPool(size_t thread_count) { set_thread_count(thread_count); }

WorkerPool::~WorkerPool() { stop_workers(); }

void WorkerPool::set_thread_count(size_t thread_count) {
  stop_workers();
  is_stopping_ = false;
  generation_ = 0;
  claims_ = std::vector<Claim>(std::min(thread_count, get_core_count()));
  for (size_t thread_index = 1; thread_index < claims_.size(); ++thread_index) {
    workers_.emplace_back(&WorkerPool::run_worker, this, thread_index);
  }
}

void WorkerPool::stop_workers() {
  is_stopping_ = true;
  ++generation_;
  generation_.notify_all();
  for (std::thread& worker : workers_) {
    worker.join();
  }
  workers_.clear();
}

void WorkerPool::run_on_each_thread(const std::function<void(size_t)>& task) {
  if (workers_.empty()) {
    task(0);
    return;
  }
  task_ = &task;
  pending_count_ = workers_.size();
  const uint32_t generation = ++generation_;
  generation_.notify_all();
  run_task(0);
  const auto is_done = [&] { return pending_count_ == 0; };
  if (!spin_until(kStartSpinCount, is_done)) {
    for (size_t thread_index = 1; thread_index < claims_.size(); ++thread_index) {
      if (claim_task(thread_index, generation)) {
        run_task(thread_index);
        --pending_count_;
      }
    }
    spin_until(kFinishSpinCount, is_done);
  }
  while (const uint32_t pending_count = pending_count_) {
    pending_count_.wait(pending_count);
  }
  if (failure_) {
    std::rethrow_exception(std::exchange(failure_, nullptr));
  }
}

void WorkerPool::run_worker(size_t thread_index) {
  for (uint32_t generation = 0;;) {
    generation = wait_for_change(generation_, generation);
    if (is_stopping_) {
      return;
    }
    if (claim_task(thread_index, generation)) {
      run_task(thread_index);
      if (--pending_count_ == 0) {
        pending_count_.notify_one();
      }
    }
  }
}

bool WorkerPool::claim_task(size_t thread_index, uint32_t generation) {
  uint32_t previous = generation - 1;
  std::atomic<uint32_t>& claim = claims_[thread_index].generation;
  return claim == previous && claim.compare_exchange_strong(previous, generation);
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

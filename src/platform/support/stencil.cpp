#include "platform/support/stencil.h"

#include <algorithm>
#include <atomic>
#include <thread>

#include "platform/support/spin_pause.h"

namespace stormmesh {
namespace {

// After about 20 us without work, a thread takes the rounds of others and offers its core.
constexpr int kSpinCount = 1000;

class Stencil {
 public:
  Stencil(std::span<const std::vector<uint32_t>> neighbours, uint32_t round_count,
          const std::function<void(size_t)>& run_round)
      : neighbours_(neighbours),
        round_count_(round_count),
        run_round_(run_round),
        progress_(neighbours.size()) {}

  // Any one thread can finish all rounds.
  void run_thread(size_t thread_index, size_t thread_count) {
    for (int idle_count = 0; pending_count_ > 0;) {
      if (run_ready_rounds(thread_index, thread_count)) {
        idle_count = 0;
      } else if (idle_count < kSpinCount) {
        ++idle_count;
        pause_spin_loop();
      } else if (!run_ready_rounds(0, 1)) {
        std::this_thread::yield();
      }
    }
  }

  void cancel() { pending_count_ = 0; }

 private:
  // Neighbours poll only the second line, and the first stays with the thread that claims the rounds.
  struct Progress {
    alignas(128) std::atomic<uint32_t> started_count{0};
    alignas(128) std::atomic<uint32_t> finished_count{0};
  };

  bool run_ready_rounds(size_t first_index, size_t stride) {
    bool has_run = false;
    for (size_t index = first_index; index < progress_.size(); index += stride) {
      has_run |= run_round_if_ready(index);
    }
    return has_run;
  }

  bool run_round_if_ready(size_t index) {
    Progress& progress = progress_[index];
    uint32_t round = progress.finished_count.load(std::memory_order_acquire);
    // Without an early exit, the cache misses overlap.
    uint32_t least_count = round;
    for (const uint32_t other : neighbours_[index]) {
      least_count = std::min(least_count, progress_[other].finished_count.load(std::memory_order_acquire));
    }
    if (round == round_count_ || least_count < round || progress.started_count != round ||
        !progress.started_count.compare_exchange_strong(round, round + 1)) {
      return false;
    }
    run_round_(index);
    progress.finished_count.store(round + 1, std::memory_order_release);
    if (round + 1 == round_count_) {
      --pending_count_;
    }
    return true;
  }

  std::span<const std::vector<uint32_t>> neighbours_;
  uint32_t round_count_;
  const std::function<void(size_t)>& run_round_;
  std::vector<Progress> progress_;
  std::atomic<ptrdiff_t> pending_count_{std::ssize(progress_)};  // Of indices with unfinished rounds.
};

}  // namespace

void run_stencil(WorkerPool& pool, std::span<const std::vector<uint32_t>> neighbours, uint32_t round_count,
                 const std::function<void(size_t)>& run_round) {
  if (round_count == 0) {
    return;
  }
  if (neighbours.size() == 1) {
    for (uint32_t round = 0; round < round_count; ++round) {
      run_round(0);
    }
    return;
  }
  Stencil stencil(neighbours, round_count, run_round);
  pool.run_on_each_thread([&](size_t thread_index) {
    try {
      stencil.run_thread(thread_index, pool.get_thread_count());
    } catch (...) {
      stencil.cancel();
      throw;
    }
  });
}

}  // namespace stormmesh

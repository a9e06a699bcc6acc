// Chooses which of the historians' stores a reader uses: one that it can open, whose historian commits, has
// caught up and hears the city.
#pragma once

#include <chrono>
#include <condition_variable>
#include <cstdint>
#include <mutex>
#include <optional>
#include <span>
#include <thread>
#include <vector>

#include "operations/deployment/deployment.h"

namespace stormmesh {

// What one reading of a store showed.
struct StoreHealth {
  int64_t heartbeat_ms = 0;
  bool is_advancing = true;  // Its heartbeat has changed lately, or has been read only once.
  bool is_catching_up = false;
  // By site. The times are on each site's own clock, so they are the same in all stores.
  std::vector<int64_t> status_times_ms;
  std::vector<bool> is_unreachable;
  size_t agreeing_clock_count = 0;  // Of the sites; see is_lead_explained.
};

enum class StoreUse : uint8_t {
  kHistory,    // A store that is cut off is better than one that is catching up.
  kLiveState,  // The opposite.
};

// The index of the best of `stores`, which are empty if unreadable. That is `current_index` unless another is
// better.
size_t select_best_store(std::span<const std::optional<StoreHealth>> stores, size_t current_index,
                         double clock_speed, StoreUse use = StoreUse::kHistory);

// With several historians it reads each store once a second, on a thread of its own, so that a silent server
// holds up no reader. Thread-safe.
class StoreSelector {
 public:
  // Waits for the first readings, and for later ones if the heartbeats differ. For kLiveState it waits only
  // briefly once any store is readable.
  explicit StoreSelector(const Deployment& deployment, StoreUse use = StoreUse::kHistory);

  size_t select_historian_index();
  StoreLocation select_location();

 private:
  bool has_lagging_store() const;
  size_t select_store_index();
  void monitor_store(const std::stop_token& stop, size_t index);

  std::vector<size_t> historian_indices_;  // By store, as is `locations_`.
  std::vector<StoreLocation> locations_;
  uint32_t deployment_id_;
  double clock_speed_;
  StoreUse use_;
  std::mutex mutex_;  // Guards the next five.
  std::vector<std::optional<StoreHealth>> stores_;
  std::vector<std::chrono::steady_clock::time_point> change_times_;  // Of each heartbeat.
  std::vector<bool> has_advanced_;                                   // Since its first reading.
  size_t reading_count_ = 0;                                         // Of stores that have had their first.
  size_t current_index_ = 0;
  std::condition_variable_any condition_;
  std::vector<std::jthread> threads_;  // Last, because they use the others.
};

}  // namespace stormmesh

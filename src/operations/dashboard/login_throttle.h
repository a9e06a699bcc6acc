// Limits the rate of wrong passwords. It delays a check and never disables an account, so guessing at a
// crew's password cannot keep that crew from a lockout.
#pragma once

#include <array>
#include <chrono>
#include <condition_variable>
#include <functional>
#include <list>
#include <map>
#include <mutex>
#include <optional>
#include <string>

namespace stormmesh {

struct ThrottleSettings {
  int burst_count = 5;                              // The failures that pass without a delay.
  std::chrono::milliseconds failure_period{5000};   // Between later ones.
  std::chrono::milliseconds queue_timeout{15'000};  // Below the page's timeout for a POST.
  size_t max_queue_size = 100;
};

struct ThrottleKey {
  std::string source;
  size_t queue_index = 0;

  auto operator<=>(const ThrottleKey&) const = default;
};

// The queue for a password of `name` from `address`. Names share 64 queues, so that inventing them gains
// nothing, and timing does not show which exist. An IPv6 address counts by its first 64 bits.
ThrottleKey make_throttle_key(const std::string& address, const std::string& name);

// Thread-safe.
class LoginThrottle {
 public:
  explicit LoginThrottle(ThrottleSettings settings = {}) : settings_(settings) {}

  // Calls `check_password` once the earlier calls with `key` have finished and its rate allows, and returns
  // the result. Returns nullopt if the queue is full or its timeout passes first.
  std::optional<bool> run_check(const ThrottleKey& key, const std::function<bool()>& check_password);

 private:
  using Clock = std::chrono::steady_clock;

  struct Queue {
    std::list<Clock::time_point> deadlines;  // Of the waiting calls. Only the first may run.
    Clock::time_point refill_time;           // When the whole burst is available again.
  };

  ThrottleSettings settings_;
  std::mutex mutex_;
  std::condition_variable queue_changed_;
  std::map<ThrottleKey, Queue> queues_;
  // By a hash of the source, which so has one check at a time however many queues it fills.
  std::array<std::mutex, 256> source_mutexes_;
};

}  // namespace stormmesh

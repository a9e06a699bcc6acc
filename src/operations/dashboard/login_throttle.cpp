#include "operations/dashboard/login_throttle.h"

#include <arpa/inet.h>
#include <fmt/format.h>

#include <span>
#include <thread>

#include "services/historian/orders/author_name.h"

namespace stormmesh {

ThrottleKey make_throttle_key(const std::string& address, const std::string& name) {
  constexpr size_t kQueueCount = 64;
  const size_t queue_index = std::hash<std::string>()(normalise_author(name)) % kQueueCount;
  if (in6_addr ipv6{}; inet_pton(AF_INET6, address.c_str(), &ipv6) == 1 && !IN6_IS_ADDR_V4MAPPED(&ipv6)) {
    return {fmt::format("{:02x}", fmt::join(std::span(ipv6.s6_addr).first(8), "")), queue_index};
  }
  return {address, queue_index};
}

std::optional<bool> LoginThrottle::run_check(const ThrottleKey& key,
                                             const std::function<bool()>& check_password) {
  std::unique_lock lock(mutex_);
  const Clock::time_point start_time = Clock::now();
  std::erase_if(queues_, [&](const auto& entry) {
    return entry.second.deadlines.empty() && entry.second.refill_time <= start_time;
  });
  Queue& queue = queues_[key];
  if (queue.deadlines.size() >= settings_.max_queue_size) {
    return std::nullopt;
  }
  const auto deadline = queue.deadlines.insert(queue.deadlines.end(), start_time + settings_.queue_timeout);
  const auto leave_queue = [&] {
    queue.deadlines.erase(deadline);
    queue_changed_.notify_all();
  };
  const bool is_first =
      queue_changed_.wait_until(lock, *deadline, [&] { return deadline == queue.deadlines.begin(); });
  const Clock::time_point due_time =
      queue.refill_time - (settings_.burst_count - 1) * settings_.failure_period;
  if (!is_first || due_time > *deadline) {
    leave_queue();
    return std::nullopt;
  }
  lock.unlock();
  bool is_valid = false;
  try {
    std::this_thread::sleep_until(due_time);
    const std::lock_guard source_lock(
        source_mutexes_[std::hash<std::string>()(key.source) % source_mutexes_.size()]);
    is_valid = check_password();
  } catch (...) {
    lock.lock();
    leave_queue();
    throw;
  }
  lock.lock();
  if (!is_valid) {
    queue.refill_time = std::max(queue.refill_time, Clock::now()) + settings_.failure_period;
  }
  leave_queue();
  return is_valid;
}

}  // namespace stormmesh

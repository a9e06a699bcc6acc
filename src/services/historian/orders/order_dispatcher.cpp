#include "services/historian/orders/order_dispatcher.h"

#include <algorithm>
#include <bit>
#include <tuple>
#include <utility>

namespace stormmesh {
namespace {

// DownlinkRelay's queue then holds each for 8 broadcasts.
constexpr int kRoutedAttemptsPerCycle = 3;
// A city-wide flood costs every site eight frames.
constexpr int kFloodsPerCycle = 1;
// An order and its acknowledgement take about 15 s for each hop there and back.
constexpr int64_t kFloodRetryPeriodMs = 90'000;
// It costs only its route a few frames, so it need not wait until an acknowledgement is overdue.
constexpr int64_t kRoutedRetryPeriodMs = 45'000;

}  // namespace

std::vector<OrderAttempt> OrderDispatcher::take_due_attempts(
    int64_t now_ms, std::span<const OutgoingOrder> orders,
    const std::function<Route(SiteIndex)>& trace_route) {
  std::map<ActuatorId, Delivery> previous = std::exchange(deliveries_, {});
  std::map<SiteIndex, std::vector<Candidate>> candidates;
  bool has_unsent_lockout = false;
  for (const OutgoingOrder& outgoing : orders) {
    const Order& order = outgoing.order;
    Delivery& delivery = deliveries_[get_actuator(order)] = previous[get_actuator(order)];
    if (delivery.order_id != order.id || delivery.base_version != order.base_version) {
      delivery = {order.id, order.base_version, false, now_ms, now_ms};
    }
    if (now_ms < std::min(delivery.routed_due_ms, delivery.flood_due_ms)) {
      continue;
    }
    has_unsent_lockout |= !delivery.is_sent && order.action == OrderAction::kLockout;
    const Route route = trace_route(order.site);
    if (route.gateway != kNoSite && now_ms >= delivery.routed_due_ms) {
      candidates[route.gateway].push_back({{outgoing, route}, &delivery, delivery.routed_due_ms});
    }
    // A flood finds any path that is left.
    if ((delivery.is_sent || route.gateway == kNoSite) && now_ms >= delivery.flood_due_ms) {
      candidates[kNoSite].push_back({{outgoing}, &delivery, delivery.flood_due_ms});
    }
  }
  // A flood would take the relays' queues from the lockouts that have yet to leave.
  if (has_unsent_lockout) {
    std::erase_if(candidates[kNoSite],
                  [](const Candidate& candidate) { return candidate.delivery->is_sent; });
  }
  std::vector<OrderAttempt> attempts;
  take_lane_attempts(now_ms, kNoSite, std::move(candidates[kNoSite]), attempts);
  candidates.erase(kNoSite);
  for (auto& [gateway, routed] : candidates) {
    std::erase_if(routed,
                  [&](const Candidate& candidate) { return now_ms < candidate.delivery->routed_due_ms; });
    take_lane_attempts(now_ms, gateway, std::move(routed), attempts);
  }
  return attempts;
}

// A lockout's first attempt goes first. Its retries, which may be for a dead site, alternate with the other
// orders, so that neither kind starves the other. Of those that became due in one cycle, the farthest is
// first.
void OrderDispatcher::take_lane_attempts(int64_t now_ms, SiteIndex gateway, std::vector<Candidate> candidates,
                                         std::vector<OrderAttempt>& attempts) {
  Lane& lane = lanes_[gateway];
  const int64_t cycle_index = now_ms / kSamplePeriod.count();
  if (std::exchange(lane.cycle_index, cycle_index) != cycle_index) {
    lane.attempt_count = 0;
  }
  const auto compute_rank = [&](const Candidate& candidate) {
    const bool is_lockout = candidate.attempt.outgoing.order.action == OrderAction::kLockout;
    const bool is_retry = candidate.delivery->is_sent;
    return std::tuple(!is_lockout || is_retry, is_lockout == lane.was_last_lockout, is_retry,
                      candidate.due_ms / kSamplePeriod.count(),
                      -std::popcount(candidate.attempt.route.relay_bits));
  };
  const int max_count = gateway == kNoSite ? kFloodsPerCycle : kRoutedAttemptsPerCycle;
  for (; lane.attempt_count < max_count && !candidates.empty(); ++lane.attempt_count) {
    const auto next = std::ranges::min_element(candidates, {}, compute_rank);
    Delivery& delivery = *next->delivery;
    delivery.routed_due_ms = now_ms + kRoutedRetryPeriodMs;
    if (!std::exchange(delivery.is_sent, true) || gateway == kNoSite) {
      delivery.flood_due_ms = now_ms + kFloodRetryPeriodMs;
    }
    lane.was_last_lockout = next->attempt.outgoing.order.action == OrderAction::kLockout;
    attempts.push_back(next->attempt);
    candidates.erase(next);
  }
}

}  // namespace stormmesh

// Shares the radio among the orders that are due. Each gateway's tree carries its own orders, along their
// routes, so orders to different sites travel in parallel. Only retries flood the whole city.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <span>
#include <vector>

#include "services/historian/orders/actuator_orders.h"
#include "services/historian/store/status_table.h"

namespace stormmesh {

// The next order of one actuator.
struct OutgoingOrder {
  Order order;
  int64_t age_ms = 0;  // Overrides only: how much of the duration has passed.
};

struct OrderAttempt {
  OutgoingOrder outgoing;
  Route route;
};

class OrderDispatcher {
 public:
  // The attempts to send now, which count as sent. `orders` has one for each actuator that awaits any.
  std::vector<OrderAttempt> take_due_attempts(int64_t now_ms, std::span<const OutgoingOrder> orders,
                                              const std::function<Route(SiteIndex)>& trace_route);

 private:
  // Of one order with one base version.
  struct Delivery {
    uint32_t order_id = 0;
    uint32_t base_version = 0;
    bool is_sent = false;
    int64_t routed_due_ms = 0;
    int64_t flood_due_ms = 0;
  };

  // The tree of one gateway, or the whole city.
  struct Lane {
    int64_t cycle_index = 0;
    int attempt_count = 0;  // In that cycle.
    bool was_last_lockout = false;
  };

  struct Candidate {
    OrderAttempt attempt;
    Delivery* delivery = nullptr;
    int64_t due_ms = 0;
  };

  void take_lane_attempts(int64_t now_ms, SiteIndex gateway, std::vector<Candidate> candidates,
                          std::vector<OrderAttempt>& attempts);

  std::map<ActuatorId, Delivery> deliveries_;
  std::map<SiteIndex, Lane> lanes_;  // By gateway; kNoSite is the whole city.
};

}  // namespace stormmesh

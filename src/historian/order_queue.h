// The operators' orders: stored when submitted, and sent until the site's log shows them.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "historian/historian.h"
#include "historian/record_store.h"

namespace stormmesh {

struct OrderAttempt {
  Order order;
  bool is_first = false;
};

class OrderQueue {
 public:
  explicit OrderQueue(Database& database);

  // Whether the actuator's last order, pending or not, is a lockout.
  bool is_locked_out(SiteIndex site, uint8_t actuator_index) const;
  // Runs its own transaction. `request` has been validated.
  uint32_t submit(int64_t now_ms, const OrderRequest& request);
  // The pending order that is next due to be sent, which counts as sent. Stores any expiries.
  std::optional<OrderAttempt> take_due_order(int64_t now_ms);
  // Stops sending an order as soon as its record arrives, ahead of the commit.
  void stop_sending(uint32_t id);

  // These two belong in the transaction that stores the site's records.
  void acknowledge(SiteIndex site, const Record& order_record, RecordStore& store);
  // Makes the site's standing orders pending again, since its disk may have lost them.
  void reissue_orders(int64_t now_ms, SiteIndex site);

 private:
  struct PendingOrder {
    Order order;
    int64_t due_ms = 0;
    uint32_t attempt_count = 0;
  };

  void load_pending_orders();
  template <typename Predicate>
  void end_pending_orders(OrderState state, const Predicate& predicate);

  Database& database_;
  std::vector<PendingOrder> pending_;  // In order of id.
};

// In order of id.
std::vector<StoredOrder> read_stored_orders(Database& database);

}  // namespace stormmesh

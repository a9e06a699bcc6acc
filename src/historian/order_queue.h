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
  // The id of the stored order with `request.request_id`.
  std::optional<uint32_t> find_order_id(const OrderRequest& request) const;
  bool has_orders_to_send() const { return !pending_.empty() || !uncopied_.empty(); }
  // Runs its own transaction. `request` has been validated.
  uint32_t submit(int64_t now_ms, const OrderRequest& request);
  // The pending order that is next due to be sent, which counts as sent. Stores any expiries.
  std::optional<OrderAttempt> take_due_order(int64_t now_ms);
  // The orders of which the gateways are due to be asked for a copy, which count as asked for.
  std::vector<Order> take_due_copies(int64_t now_ms);
  // For an order whose record has arrived, even if it waits for earlier records.
  void stop_sending(uint32_t id);

  // These three belong in the transaction that stores the site's records.
  void acknowledge(SiteIndex site, const Record& order_record, RecordStore& store);
  // For each kOrderCopy record. Restores the order as pending if it was lost with the historian's disk.
  void handle_copy_record(SiteIndex gateway, const Record& record, RecordStore& store);
  // Makes the site's active orders pending again, since its disk may have lost them.
  void reissue_orders(int64_t now_ms, SiteIndex site);

 private:
  struct PendingOrder {
    Order order;
    int64_t due_ms = 0;
    uint32_t attempt_count = 0;
  };

  void load_orders();
  void supersede_orders();
  void expire_orders(int64_t now_ms);

  Database& database_;
  std::vector<PendingOrder> pending_;   // In order of id.
  std::vector<PendingOrder> uncopied_;  // In any state; no gateway has logged them yet.
};

// In order of id.
std::vector<StoredOrder> read_stored_orders(Database& database);

}  // namespace stormmesh

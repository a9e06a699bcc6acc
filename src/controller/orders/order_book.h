// The operators' orders that stand at a site. They live in its log, so they survive restarts.
#pragma once

#include <cstdint>
#include <span>

#include "controller/event_log/event_log.h"
#include "protocol/downlink_frame.h"
#include "protocol/order.h"

namespace stormmesh {

class OrderBook {
 public:
  OrderBook(const SiteConfig& config, Arena& arena)
      : active_orders_(arena.create_array<ActiveOrder>(config.actuators.size())),
        accepted_(arena.create_array<Order>(config.actuators.size())),
        copies_(arena.create_array<Order>(config.is_gateway ? kMaxOrderCopyCount : 0)) {}

  // Reads the newest order for each actuator from a recovered log.
  void restore(const EventLog& log);

  // Holds an authentic order until the next log_orders. Ignores one that a newer order has replaced.
  void accept(const Order& order);
  // Holds an authentic order for any site until the next log_orders, which logs a copy for the historian.
  void accept_copy(const Order& order);
  // Logs the accepted orders with their authors, which makes them stand, and the accepted copies. Returns
  // whether it logged any.
  bool log_orders(const Sample& sample, EventLog& log);

  bool has_orders() const;
  const ActiveOrder& get_active_order(uint8_t actuator_index) const { return active_orders_[actuator_index]; }

 private:
  bool log_order(const Order& order, const Sample& sample, EventLog& log);
  bool log_copies(int64_t time_ms, EventLog& log);

  uint8_t copy_count_ = 0;
  // A bit for each actuator.
  uint8_t accepted_bits_ = 0;
  uint8_t logged_bits_ = 0;  // The active order was logged in this epoch.
  std::span<ActiveOrder> active_orders_;
  std::span<Order> accepted_;
  std::span<Order> copies_;
};

}  // namespace stormmesh

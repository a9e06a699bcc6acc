// All orders of one actuator, and which of them ends which. No operation's cost grows with those that have
// ended.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <set>
#include <utility>
#include <vector>

#include "services/historian/orders/stored_order.h"

namespace stormmesh {

using OrdersById = std::map<uint32_t, StoredOrder>;

// An order's successors are the orders that name it as their target, its `successor_id`, and their successors
// in turn.
class OrderIndex {
 public:
  // Call it after each insertion into `orders`, and each change of one.
  void index_order(const StoredOrder& order);
  void add_order(StoredOrder order) { index_order(orders[order.id] = std::move(order)); }

  // Null for an unknown order.
  const StoredOrder* find_order(uint32_t id) const;
  uint32_t get_last_sequence() const { return last_sequence_; }

  // By sequence.
  std::vector<const StoredOrder*> list_direct_successors(uint32_t id) const;
  bool has_successor(uint32_t id) const { return !list_direct_successors(id).empty(); }
  // The nearest successor of the order `id` for which `is_match` holds, or null.
  const StoredOrder* find_successor(uint32_t id,
                                    const std::function<bool(const StoredOrder&)>& is_match) const;
  bool is_released(uint32_t id) const;
  // Whether `order` is a lockout that is sent whenever its PLC lacks it.
  bool is_required_lockout(const StoredOrder& order) const;
  // By the same author and with the same action; `order` itself if there is none.
  const StoredOrder& find_last_replacement(const StoredOrder& order) const;

  OrdersById orders;

 protected:
  std::set<uint32_t> open_ids_;  // Of every order that has changed since it was last found to have ended.

 private:
  void plant_false_successors(const StoredOrder& order);

  std::map<uint32_t, uint32_t> indexed_target_ids_;     // By order id.
  std::set<std::pair<uint32_t, uint32_t>> successors_;  // A target's id, and that of an order that names it.
  std::map<uint32_t, uint32_t> links_;                  // StoredOrder::successor_id, by order id.
  uint32_t last_sequence_ = 0;  // Of the authentic orders, so that a stolen site cannot exhaust it.
};

}  // namespace stormmesh

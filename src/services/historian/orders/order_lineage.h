// Which of one actuator's orders ends which.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <span>
#include <vector>

#include "services/historian/orders/stored_order.h"

namespace stormmesh {

using OrdersById = std::map<uint32_t, StoredOrder>;

// An order's successors are the orders that name it as their target, and their successors in turn. An
// override also has the next override or lockout as its successor, unless that one expired before it
// arrived. A lockout has no other, so that it ends only by name.
class OrderLineage {
 public:
  // `orders` outlives this object, and gains or loses no entry meanwhile.
  explicit OrderLineage(const OrdersById& orders);

  // Without the refused ones.
  const std::vector<const StoredOrder*>& get_orders_by_sequence() const { return sorted_orders_; }
  std::span<const StoredOrder* const> get_site_latches() const { return site_latches_; }
  bool has_successor(uint32_t id) const { return successors_.contains(id); }
  // The nearest successor of the order `id` for which `is_match` holds, or null.
  const StoredOrder* find_successor(uint32_t id,
                                    const std::function<bool(const StoredOrder&)>& is_match) const;
  // Whether `order` was superseded while pending, and may be in transit or in the I/O module unreported.
  bool may_take_effect(const StoredOrder& order) const;
  bool is_released(uint32_t id) const;
  // By the same author and with the same action; `order` itself if there is none.
  const StoredOrder& find_last_replacement(const StoredOrder& order) const;

 private:
  std::vector<const StoredOrder*> sorted_orders_;
  std::vector<const StoredOrder*> site_latches_;
  std::multimap<uint32_t, const StoredOrder*> successors_;
};

}  // namespace stormmesh

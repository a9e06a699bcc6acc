// Finds the few orders of a long history that a reader of the present needs.
#pragma once

#include <map>
#include <string>

#include "services/historian/orders/stored_order.h"
#include "services/historian/store/database.h"

namespace stormmesh {

inline constexpr int kRecentOrderCount = 100;

struct OrderSelection {
  // For order_table.h. It selects the orders that are or may be in force or pending, the newest
  // kRecentOrderCount, and those that end or are ended by any of them.
  std::string condition;
  std::map<OrderState, int64_t> counts;  // Of all orders.
};

// In one pass over `orders`.
OrderSelection select_current_orders(Database& database);

}  // namespace stormmesh

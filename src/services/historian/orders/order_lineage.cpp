#include "services/historian/orders/order_lineage.h"

#include <algorithm>
#include <deque>
#include <set>
#include <tuple>
#include <utility>

#include "core/protocol/order_registers.h"
#include "core/protocol/planted_bug.h"
#include "services/historian/orders/author_name.h"

namespace stormmesh {
namespace {

// Whether `order` is an override that expired while pending, and so replaced nothing. One that was released
// in time can look the same after it has been restored.
bool has_no_effect(const OrdersById& orders, const StoredOrder& order) {
  return order.state == OrderState::kExpired && std::ranges::none_of(orders, [&](const auto& entry) {
           const StoredOrder& other = entry.second;
           return is_release(other.action) && other.target_id == order.id &&
                  other.submitted_ms < order.expires_at_ms;
         });
}

// Whether `order` is an override that is not known to have arrived, and that has been released, itself or
// through its author's later one.
bool is_override_withdrawn(const OrdersById& orders, const StoredOrder& order) {
  return order.action == OrderAction::kOverride && !order.acknowledged_ms &&
         std::ranges::any_of(orders, [&](const auto& entry) {
           const auto target =
               is_release(entry.second.action) ? orders.find(entry.second.target_id) : orders.end();
           return target != orders.end() && target->second.action == OrderAction::kOverride &&
                  target->second.sequence >= order.sequence &&
                  is_same_author(target->second.author, order.author);
         });
}

}  // namespace

OrderLineage::OrderLineage(const OrdersById& orders) {
  for (const auto& [id, order] : orders) {
    if (order.state != OrderState::kRefused) {
      sorted_orders_.push_back(&order);
    }
    if (is_site_latch(id)) {
      site_latches_.push_back(&order);
    }
  }
  std::ranges::sort(sorted_orders_, {}, [](const StoredOrder* order) {
    return std::tuple(order->sequence, order->submitted_ms, order->id);
  });
  std::vector<uint32_t> replaceable_ids;
  for (const StoredOrder* order : sorted_orders_) {
    if (order->target_id != 0) {
      successors_.emplace(order->target_id, order);
    }
    if (has_no_effect(orders, *order)) {
      replaceable_ids.push_back(order->id);
    } else if (!is_release(order->action)) {
      for (const uint32_t id : std::exchange(replaceable_ids, {})) {
        const StoredOrder& earlier = orders.at(id);
        if (earlier.state != OrderState::kSuperseded && is_override_withdrawn(orders, *order) &&
            !is_same_author(earlier.author, order->author)) {
          replaceable_ids.push_back(id);
        } else {
          successors_.emplace(id, order);
        }
      }
      if (order->action == OrderAction::kOverride || is_bug_planted("lockout_replaces_lockout")) {
        replaceable_ids.push_back(order->id);
      }
    } else if (is_bug_planted("release_ends_by_date")) {
      for (const StoredOrder* other : sorted_orders_) {
        if (other->action == OrderAction::kLockout && other->submitted_ms < order->submitted_ms &&
            other->sequence > order->sequence) {
          successors_.emplace(other->id, order);
        }
      }
    }
  }
}

// A site's log can name any target, so there may be cycles.
const StoredOrder* OrderLineage::find_successor(
    uint32_t id, const std::function<bool(const StoredOrder&)>& is_match) const {
  std::set<uint32_t> visited_ids{id};
  for (std::deque<uint32_t> queue{id}; !queue.empty(); queue.pop_front()) {
    for (auto [entry, end] = successors_.equal_range(queue.front()); entry != end; ++entry) {
      if (!visited_ids.insert(entry->second->id).second) {
        continue;
      }
      if (is_match(*entry->second)) {
        return entry->second;
      }
      queue.push_back(entry->second->id);
    }
  }
  return nullptr;
}

const StoredOrder& OrderLineage::find_last_replacement(const StoredOrder& order) const {
  const StoredOrder* last = &order;
  find_successor(order.id, [&](const StoredOrder& successor) {
    last = successor.action == order.action && is_same_author(successor.author, order.author) ? &successor
                                                                                              : last;
    return false;
  });
  return *last;
}

bool OrderLineage::is_released(uint32_t id) const {
  return find_successor(id, [](const StoredOrder& order) { return is_release(order.action); }) != nullptr;
}

}  // namespace stormmesh

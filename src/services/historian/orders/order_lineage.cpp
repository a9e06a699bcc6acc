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
  return order.has_timed_out() && std::ranges::none_of(orders, [&](const auto& entry) {
           const StoredOrder& other = entry.second;
           return is_release(other.action) && other.target_id == order.id &&
                  other.submitted_ms < order.expires_at_ms;
         });
}

// Whether `release` names `order`, or is a release by name of the same author's later override.
bool releases_override(const OrdersById& orders, const StoredOrder& release, const StoredOrder& order) {
  const auto target = is_release(release.action) ? orders.find(release.target_id) : orders.end();
  return target != orders.end() &&
         (target->first == order.id ||
          (!release.is_release_by_id() && target->second.action == OrderAction::kOverride &&
           target->second.sequence >= order.sequence && is_same_author(target->second.author, order.author)));
}

// Whether `order` is an override that was released before it was known to have arrived, and so does not
// replace `earlier`. A release by name ends its author's earlier ones through that replacement.
bool is_override_withdrawn(const OrdersById& orders, const StoredOrder& order, const StoredOrder& earlier) {
  if (order.action != OrderAction::kOverride || order.acknowledged_ms) {
    return false;
  }
  bool is_released = false;
  for (const auto& [id, release] : orders) {
    if (releases_override(orders, release, order)) {
      if (!release.is_release_by_id() && is_same_author(earlier.author, order.author)) {
        return false;
      }
      is_released = true;
    }
  }
  return is_released;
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
        if (earlier.state != OrderState::kSuperseded && is_override_withdrawn(orders, *order, earlier)) {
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

bool OrderLineage::may_take_effect(const StoredOrder& order) const {
  const auto has_successor_in_state = [&](OrderState state) {
    return find_successor(order.id, [&](const StoredOrder& other) { return other.state == state; }) !=
           nullptr;
  };
  return order.state == OrderState::kSuperseded && has_successor_in_state(OrderState::kPending) &&
         !has_successor_in_state(OrderState::kAcknowledged);
}

bool OrderLineage::is_released(uint32_t id) const {
  return find_successor(id, [](const StoredOrder& order) { return is_release(order.action); }) != nullptr;
}

}  // namespace stormmesh

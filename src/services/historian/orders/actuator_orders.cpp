#include "services/historian/orders/actuator_orders.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <utility>

#include "core/protocol/planted_bug.h"
#include "services/historian/orders/author_name.h"
#include "services/historian/orders/lockout_replacement.h"
#include "services/historian/orders/order_admission.h"

namespace stormmesh {
namespace {

// By the id of each successor of an order in `held`: the id of that order.
std::map<uint32_t, uint32_t> map_held_targets(const OrderLineage& lineage, const OrderSet& held) {
  std::map<uint32_t, uint32_t> target_ids;
  for (const uint32_t id : held.ids) {
    lineage.find_successor(id, [&](const StoredOrder& successor) {
      target_ids.emplace(successor.id, id);
      return false;
    });
  }
  return target_ids;
}

// Whether the I/O module holds an order that `release` ends, or that another part of the same request ends.
bool is_any_target_held(const OrdersById& orders, const std::map<uint32_t, uint32_t>& held_target_ids,
                        const StoredOrder& release) {
  return std::ranges::any_of(std::views::keys(held_target_ids), [&](uint32_t id) {
    return id == release.id || id == derive_release_part_id(release.id, orders.at(id).target_id);
  });
}

// Whether the order `target_id` can no longer arrive at the I/O module, because an order that ends it has
// changed the version. One that has arrived may be on its way a second time.
bool is_target_outdated(const OrderLineage& lineage, uint32_t target_id) {
  return lineage.find_successor(target_id, [](const StoredOrder& order) {
    return order.acknowledged_ms.has_value();
  }) != nullptr;
}

// A later override that is pending may yet expire, and then replaces nothing.
bool is_override_replaced(const OrderLineage& lineage, const StoredOrder& order) {
  // A release by name has no target if the historian lacked the override, or took it for expired.
  const auto is_later_blind_release = [&](const StoredOrder* other) {
    return is_release(other->action) && other->target_id == 0 && other->is_authentic &&
           other->sequence > order.sequence && is_same_author(other->author, order.author);
  };
  return order.is_cancelled() ||
         std::ranges::any_of(lineage.get_orders_by_sequence(), is_later_blind_release) ||
         lineage.find_successor(order.id, [](const StoredOrder& successor) {
           return successor.action != OrderAction::kOverride ||
                  (successor.state != OrderState::kPending && !successor.has_timed_out());
         }) != nullptr;
}

// The lockout in a full I/O module whose word `lockout` may take, or 0. That one does not end: it is pending
// until a word is free, and its author's other lockout holds the latch meanwhile.
uint32_t find_evictable_lockout(const ActuatorOrders& entry, const StoredOrder& lockout) {
  std::vector<const StoredOrder*> held = entry.list_lockouts();
  std::erase_if(held, [&](const StoredOrder* other) { return !entry.get_held_orders().contains(other->id); });
  const std::vector<const StoredOrder*> duplicates = list_duplicate_lockouts(held);
  const auto is_own = [&](const StoredOrder* other) { return is_same_author(other->author, lockout.author); };
  return duplicates.empty() || std::ranges::any_of(held, is_own) ? 0 : duplicates.front()->id;
}

// For an order that the I/O module does not hold and that is not to be sent.
OrderState get_ended_state(const StoredOrder& order) {
  return order.acknowledged_ms ? OrderState::kAcknowledged : OrderState::kSuperseded;
}

// A lockout that leaves the module without a successor, as when the module is replaced, is sent again.
OrderState derive_lockout_state(const StoredOrder& order, bool has_successor) {
  return has_successor || !order.is_authentic ? get_ended_state(order) : OrderState::kPending;
}

// An override that has been in force is never sent again, whatever ended it.
OrderState derive_override_state(const StoredOrder& order, bool is_outranked, int64_t now_ms) {
  if (order.acknowledged_ms) {
    return OrderState::kAcknowledged;
  }
  if (order.has_timed_out() && !order.is_cancelled()) {
    return order.state;
  }
  if (is_outranked || !order.is_authentic) {
    return get_ended_state(order);
  }
  return now_ms >= order.expires_at_ms ? OrderState::kUnknown : OrderState::kPending;
}

OrderState derive_release_state(const StoredOrder& order, bool has_held_target) {
  if (order.acknowledged_ms && !has_held_target) {
    return OrderState::kAcknowledged;
  }
  return order.is_authentic ? OrderState::kPending : OrderState::kSuperseded;
}

// Reports arrive in any order. The end is the earliest that lacks the latch, after the last that holds it.
void date_site_latch_end(const OrderReport& report, StoredOrder& latch) {
  if (report.held.contains(latch.id)) {
    if (report.key > latch.logged_key) {
      latch.logged_key = report.key;
      latch.expires_at_ms = 0;
    }
  } else if (latch.logged_key != RecordKey{} && report.key >= latch.logged_key &&
             (latch.expires_at_ms == 0 || report.time_ms < latch.expires_at_ms)) {
    latch.expires_at_ms = report.time_ms;
  }
}

}  // namespace

bool ActuatorOrders::is_live(const StoredOrder& order) const {
  return get_held_orders().contains(order.id) ||
         (order.state == OrderState::kPending && !is_release(order.action));
}

std::vector<const StoredOrder*> ActuatorOrders::list_lockouts() const {
  const OrderLineage lineage(orders);
  std::vector<const StoredOrder*> lockouts;
  for (const StoredOrder* order : lineage.get_orders_by_sequence()) {
    if (order->action == OrderAction::kLockout && is_live(*order) && !lineage.has_successor(order->id)) {
      lockouts.push_back(order);
    }
  }
  return lockouts;
}

uint32_t ActuatorOrders::get_last_sequence() const {
  uint32_t sequence = 0;
  for (const auto& [id, order] : orders) {
    sequence = std::max(sequence, order.sequence);
  }
  return sequence;
}

OrderState ActuatorOrders::get_answered_state(const StoredOrder& order) const {
  const OrderLineage lineage(orders);
  const auto is_pending = [](const StoredOrder& successor) {
    return successor.state == OrderState::kPending;
  };
  if (order.state == OrderState::kSuperseded && lineage.find_successor(order.id, is_pending) != nullptr) {
    return OrderState::kPending;  // It may be in transit, and the I/O module would still take it.
  }
  if (order.state == OrderState::kAcknowledged && order.action == OrderAction::kLockout &&
      (!get_held_orders().contains(order.id) || lineage.is_released(order.id))) {
    return OrderState::kSuperseded;  // It has been in force, but protects nobody any more.
  }
  return order.state;
}

std::vector<DueOrder> ActuatorOrders::list_due_orders() const {
  const OrderLineage lineage(orders);
  const OrderSet held = get_held_orders();
  std::map<uint32_t, uint32_t> held_target_ids = map_held_targets(lineage, held);
  // Under a site's latch it is sent for the site to refuse, which alone can tell whether the latch still
  // holds.
  const bool takes_override =
      !held.is_locked_out || (is_site_latch(held.ids[0]) && !lineage.is_released(held.ids[0]));
  std::multimap<int, DueOrder> by_rank;
  std::multimap<int, DueOrder> evictions;
  for (const StoredOrder* order : lineage.get_orders_by_sequence()) {
    const DueOrder due{order->id, held_target_ids[order->id]};
    if (held.contains(order->id) && due.held_target_id != 0 && order->is_authentic) {
      by_rank.emplace(4, due);  // A lockout that arrived before the historian knew what it replaces.
    }
    if (order->state != OrderState::kPending) {
      continue;
    }
    if (is_release(order->action)) {
      by_rank.emplace(due.held_target_id != 0 ? 1 : 3, due);
    } else if (order->action == OrderAction::kOverride && takes_override &&
               !lineage.has_successor(order->id)) {
      by_rank.emplace(2, DueOrder{order->id});
    } else if (order->action == OrderAction::kLockout &&
               (held.count_ids() < kMaxLockoutCount || due.held_target_id != 0)) {
      by_rank.emplace(0, held.is_locked_out ? due : DueOrder{order->id});
    } else if (order->action == OrderAction::kLockout) {
      if (const uint32_t evicted_id = find_evictable_lockout(*this, *order)) {
        evictions.emplace(0, DueOrder{order->id, evicted_id});
      }
    }
  }
  // An order of rank 1 or 4 frees a word without an eviction.
  if (!by_rank.contains(1) && !by_rank.contains(4)) {
    by_rank.merge(evictions);
  }
  const auto due_orders = std::views::values(by_rank);
  return {due_orders.begin(), due_orders.end()};
}

std::vector<uint32_t> ActuatorOrders::acknowledge_orders(const OrderReport& any_report) {
  const OrderSet& held = any_report.held;
  const std::map<uint32_t, uint32_t> held_target_ids = map_held_targets(OrderLineage(orders), held);
  if (!held.is_locked_out && held.ids[0] != 0 && !orders.contains(held.ids[0])) {
    int64_t& time_ms = unknown_override_times_ms.try_emplace(held.ids[0], any_report.time_ms).first->second;
    time_ms = std::min(time_ms, any_report.time_ms);
  }
  std::vector<uint32_t> ids;
  for (auto& [id, order] : orders) {
    const bool is_shown = is_release(order.action)
                              ? order.logged_key != RecordKey{} && order.logged_key < any_report.key &&
                                    held.version != 0 && order.logged_base_version != held.version &&
                                    !is_any_target_held(orders, held_target_ids, order)
                              : held.contains(id);
    int64_t shown_ms = is_shown ? any_report.time_ms : INT64_MAX;
    if (const auto earlier = unknown_override_times_ms.extract(id);
        earlier && order.action == OrderAction::kOverride) {
      shown_ms = std::min(shown_ms, earlier.mapped());
    }
    const auto previous = std::tuple(order.acknowledged_ms, order.logged_key, order.expires_at_ms);
    if (shown_ms != INT64_MAX) {
      order.record_acknowledgement(shown_ms);
    }
    if (is_site_latch(id)) {
      date_site_latch_end(any_report, order);
    }
    if (previous != std::tuple(order.acknowledged_ms, order.logged_key, order.expires_at_ms)) {
      ids.push_back(id);
    }
  }
  return ids;
}

std::vector<uint32_t> ActuatorOrders::update_states(int64_t now_ms) {
  const OrderLineage lineage(orders);
  const OrderSet held = get_held_orders();
  const std::map<uint32_t, uint32_t> held_target_ids = map_held_targets(lineage, held);
  const auto is_lockout = [](const StoredOrder& order) { return order.action == OrderAction::kLockout; };
  // A lockout that is restored late outranks every override up to its first release, whatever their
  // sequences.
  bool are_overrides_outranked =
      std::ranges::any_of(std::views::values(orders), [&](const StoredOrder& order) {
        return is_lockout(order) && order.state != OrderState::kRefused && !lineage.has_successor(order.id) &&
               (order.is_authentic || (held.contains(order.id) && !is_site_latch(order.id))) &&
               !is_bug_planted("override_supersedes_lockout");
      });
  std::vector<uint32_t> changed_ids;
  for (const StoredOrder* sorted_order : std::views::reverse(lineage.get_orders_by_sequence())) {
    StoredOrder& order = orders.at(sorted_order->id);
    const auto previous = std::pair(order.state, order.acknowledged_ms);
    if (held.contains(order.id)) {
      order.state = OrderState::kAcknowledged;
    } else if (is_lockout(order)) {
      order.state = derive_lockout_state(order, lineage.has_successor(order.id));
    } else if (order.action == OrderAction::kOverride) {
      order.state = derive_override_state(
          order, are_overrides_outranked || is_override_replaced(lineage, order), now_ms);
    } else {
      const auto target = orders.find(order.target_id);
      const bool has_held_target = is_any_target_held(orders, held_target_ids, order);
      if (has_held_target) {
        order.acknowledged_ms.reset();
      } else if (report && !order.acknowledged_ms && target != orders.end() &&
                 is_target_outdated(lineage, order.target_id)) {
        order.acknowledged_ms = report->time_ms;
      }
      order.state = derive_release_state(order, has_held_target);
      const auto is_earlier_release = [&](const StoredOrder& other) {
        return is_release(other.action) && other.sequence < order.sequence;
      };
      are_overrides_outranked |= target != orders.end() && is_lockout(target->second) &&
                                 lineage.find_successor(order.target_id, is_earlier_release) == nullptr;
    }
    if (previous != std::pair(order.state, order.acknowledged_ms)) {
      changed_ids.push_back(order.id);
    }
  }
  return changed_ids;
}

}  // namespace stormmesh

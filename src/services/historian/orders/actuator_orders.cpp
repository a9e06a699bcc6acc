#include "services/historian/orders/actuator_orders.h"

#include <algorithm>
#include <iterator>
#include <map>
#include <ranges>
#include <set>
#include <tuple>
#include <utility>

#include "services/historian/orders/author_name.h"
#include "services/historian/orders/lockout_replacement.h"
#include "services/historian/orders/order_admission.h"

namespace stormmesh {
namespace {

// The most urgent first. A pending release precedes an override, which would otherwise be sent with a
// version that the release is about to change.
enum class Urgency : uint8_t { kLockout, kHeldRelease, kOtherRelease, kOverride, kLateReplacement };

// By the id of each successor of an order in `held`: the id of that order.
std::map<uint32_t, uint32_t> map_held_targets(const OrderIndex& index, const OrderSet& held) {
  std::map<uint32_t, uint32_t> target_ids;
  for (const uint32_t id : held.ids) {
    index.find_successor(id, [&](const StoredOrder& successor) {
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
bool is_target_outdated(const OrderIndex& index, uint32_t target_id) {
  return index.find_successor(target_id, [](const StoredOrder& order) {
    return order.acknowledged_ms.has_value();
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

// A lockout that leaves the module without a successor, as when the module is replaced, is sent again.
OrderState derive_lockout_state(const StoredOrder& order, bool has_successor) {
  if (!has_successor && order.is_authentic) {
    return OrderState::kPending;
  }
  return order.acknowledged_ms ? OrderState::kAcknowledged : OrderState::kSuperseded;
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

bool ActuatorOrders::may_take_effect(const StoredOrder& order) const {
  if (order.action == OrderAction::kOverride) {
    return order.state == OrderState::kUnknown && order.base_version == get_held_orders().version;
  }
  const auto has_successor_in_state = [&](OrderState state) {
    return find_successor(order.id, [&](const StoredOrder& other) { return other.state == state; }) !=
           nullptr;
  };
  return order.state == OrderState::kSuperseded && has_successor_in_state(OrderState::kPending) &&
         !has_successor_in_state(OrderState::kAcknowledged);
}

std::vector<const StoredOrder*> ActuatorOrders::list_open_orders() const {
  std::set<uint32_t> ids = open_ids_;
  const OrderSet held = get_held_orders();
  ids.insert(held.ids.begin(), held.ids.end());
  for (const auto& [successor_id, held_id] : map_held_targets(*this, held)) {
    ids.insert(successor_id);
  }
  std::vector<const StoredOrder*> open_orders;
  for (const uint32_t id : ids) {
    if (const StoredOrder* order = find_order(id); order != nullptr && order->state != OrderState::kRefused) {
      open_orders.push_back(order);
    }
  }
  std::ranges::stable_sort(open_orders, {}, [](const StoredOrder* order) {
    return std::pair(order->sequence, order->submitted_ms);
  });
  return open_orders;
}

std::vector<const StoredOrder*> ActuatorOrders::list_lockouts() const {
  std::vector<const StoredOrder*> lockouts = list_open_orders();
  std::erase_if(lockouts, [&](const StoredOrder* order) {
    return order->action != OrderAction::kLockout || !is_live(*order) || has_successor(order->id);
  });
  return lockouts;
}

OrderState ActuatorOrders::get_answered_state(const StoredOrder& order) const {
  const auto is_later_and_pending = [&](const StoredOrder* other) {
    return other->state == OrderState::kPending && other->sequence > order.sequence;
  };
  const auto is_pending = [](const StoredOrder& successor) {
    return successor.state == OrderState::kPending;
  };
  if (order.action == OrderAction::kOverride
          ? may_take_effect(order) && std::ranges::any_of(list_open_orders(), is_later_and_pending)
          : order.state == OrderState::kSuperseded && find_successor(order.id, is_pending) != nullptr) {
    return OrderState::kPending;  // It may be in transit, and the I/O module would still take it.
  }
  if (order.state == OrderState::kAcknowledged && order.action == OrderAction::kLockout &&
      (!get_held_orders().contains(order.id) || is_released(order.id))) {
    return OrderState::kSuperseded;  // It has been in force, but protects nobody any more.
  }
  return order.state;
}

std::vector<DueOrder> ActuatorOrders::list_due_orders() const {
  const OrderSet held = get_held_orders();
  std::map<uint32_t, uint32_t> held_target_ids = map_held_targets(*this, held);
  const bool takes_override = !held.is_locked_out && list_lockouts().empty();
  std::multimap<Urgency, DueOrder> by_rank;
  std::multimap<Urgency, DueOrder> evictions;
  for (const StoredOrder* order : list_open_orders()) {
    const DueOrder due{order->id, held_target_ids[order->id]};
    if (held.contains(order->id) && due.held_target_id != 0 && order->is_authentic) {
      by_rank.emplace(Urgency::kLateReplacement,
                      due);  // A lockout that arrived before the historian knew what it replaces.
    }
    if (order->state != OrderState::kPending) {
      continue;
    }
    if (is_release(order->action)) {
      by_rank.emplace(due.held_target_id != 0 ? Urgency::kHeldRelease : Urgency::kOtherRelease, due);
    } else if (order->action == OrderAction::kOverride && takes_override) {
      by_rank.emplace(Urgency::kOverride, DueOrder{order->id});
    } else if (order->action == OrderAction::kLockout &&
               (held.count_ids() < kMaxLockoutCount || due.held_target_id != 0)) {
      by_rank.emplace(Urgency::kLockout, held.is_locked_out ? due : DueOrder{order->id});
    } else if (order->action == OrderAction::kLockout) {
      if (const uint32_t evicted_id = find_evictable_lockout(*this, *order)) {
        evictions.emplace(Urgency::kLockout, DueOrder{order->id, evicted_id});
      }
    }
  }
  // Either of these frees a word without an eviction.
  if (!by_rank.contains(Urgency::kHeldRelease) && !by_rank.contains(Urgency::kLateReplacement)) {
    by_rank.merge(evictions);
  }
  const auto due_orders = std::views::values(by_rank);
  return {due_orders.begin(), due_orders.end()};
}

// A pending override follows only the changes of the version that the orders before it have caused.
std::vector<uint32_t> ActuatorOrders::replace_report(const OrderReport& newer_report) {
  const std::vector open_orders = list_open_orders();
  const StoredOrder* held = find_order(newer_report.held.ids[0]);
  std::vector<uint32_t> ids;
  for (const StoredOrder* order : open_orders) {
    const auto is_cause = [&](const StoredOrder* other) {
      return other != nullptr && other->is_authentic && other->sequence < order->sequence &&
             (is_release(other->action) ? other->state == OrderState::kPending
                                        : other == held && other->action == OrderAction::kOverride);
    };
    if (order->action == OrderAction::kOverride && order->state == OrderState::kPending &&
        !newer_report.held.contains(order->id) && !is_site_latch(newer_report.held.ids[0]) &&
        (is_cause(held) || std::ranges::any_of(open_orders, is_cause))) {
      orders.at(order->id).base_version = newer_report.held.version;
      ids.push_back(order->id);
    }
  }
  report = newer_report;
  return ids;
}

std::vector<uint32_t> ActuatorOrders::acknowledge_orders(const OrderReport& any_report) {
  const OrderSet& held = any_report.held;
  const std::map<uint32_t, uint32_t> held_target_ids = map_held_targets(*this, held);
  if (!held.is_locked_out && held.ids[0] != 0 && !orders.contains(held.ids[0])) {
    int64_t& time_ms = unknown_override_times_ms.try_emplace(held.ids[0], any_report.time_ms).first->second;
    time_ms = std::min(time_ms, any_report.time_ms);
  }
  std::set<uint32_t> ids = open_ids_;
  std::ranges::copy_if(held.ids, std::inserter(ids, ids.end()),
                       [&](uint32_t id) { return orders.contains(id); });
  std::vector<uint32_t> changed_ids;
  for (const uint32_t id : ids) {
    StoredOrder& order = orders.at(id);
    // Up to 839d36b a site logged no outcome, so its next version after a release's receipt shows that.
    const bool is_shown = is_release(order.action)
                              ? !order.acknowledged_ms && order.logged_key != RecordKey{} &&
                                    order.logged_key < any_report.key && held.version != 0 &&
                                    order.base_version != held.version &&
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
      changed_ids.push_back(id);
    }
  }
  return changed_ids;
}

// An override is sent only while nothing has happened to its actuator since it was taken. After that, only
// its site can tell whether it arrived.
OrderState ActuatorOrders::derive_override_state(const StoredOrder& order, int64_t now_ms) const {
  if (order.acknowledged_ms) {
    return OrderState::kAcknowledged;
  }
  if (order.state != OrderState::kPending && order.state != OrderState::kUnknown) {
    return order.state;
  }
  if (order.is_cancelled()) {
    return OrderState::kSuperseded;
  }
  const bool is_sent = order.is_authentic && now_ms < order.expires_at_ms && !is_overtaken(order) &&
                       !has_successor(order.id) && order.base_version == get_held_orders().version;
  return is_sent ? order.state : OrderState::kUnknown;
}

// A release is sent again if a site with an old disk restores its target.
void ActuatorOrders::update_release(StoredOrder& release, bool has_held_target) const {
  const bool is_report_older = !report || report->key < release.logged_key;
  if (has_held_target && !is_report_older) {
    release.acknowledged_ms.reset();
  } else if (!has_held_target && report && !release.acknowledged_ms && orders.contains(release.target_id) &&
             is_target_outdated(*this, release.target_id)) {
    release.acknowledged_ms = report->time_ms;
  }
  if (release.acknowledged_ms && !has_held_target &&
      (!is_report_older || release.state == OrderState::kAcknowledged)) {
    release.state = OrderState::kAcknowledged;
  } else {
    release.state =
        release.is_authentic || release.acknowledged_ms ? OrderState::kPending : OrderState::kSuperseded;
  }
}

std::vector<uint32_t> ActuatorOrders::update_states(int64_t now_ms) {
  const OrderSet held = get_held_orders();
  const std::map<uint32_t, uint32_t> held_target_ids = map_held_targets(*this, held);
  const std::vector open_orders = list_open_orders();
  std::vector<uint32_t> changed_ids;
  for (const StoredOrder* open_order : std::views::reverse(open_orders)) {
    StoredOrder& order = orders.at(open_order->id);
    const auto previous = std::pair(order.state, order.acknowledged_ms);
    if (held.contains(order.id)) {
      order.state = OrderState::kAcknowledged;
    } else if (order.action == OrderAction::kLockout) {
      order.state = derive_lockout_state(order, has_successor(order.id));
    } else if (order.action == OrderAction::kOverride) {
      order.state = derive_override_state(order, now_ms);
    } else {
      update_release(order, is_any_target_held(orders, held_target_ids, order));
    }
    if (previous != std::pair(order.state, order.acknowledged_ms)) {
      changed_ids.push_back(order.id);
    }
  }
  open_ids_.clear();
  for (const StoredOrder* order : open_orders) {
    const bool is_undated_latch =
        is_site_latch(order->id) && order->logged_key != RecordKey{} && order->expires_at_ms == 0;
    if (order->state == OrderState::kPending || held.contains(order->id) || is_undated_latch) {
      open_ids_.insert(order->id);
    }
  }
  return changed_ids;
}

}  // namespace stormmesh

#include "services/historian/orders/actuator_orders.h"

#include <algorithm>
#include <iterator>
#include <map>
#include <ranges>
#include <set>
#include <utility>

#include "core/protocol/planted_bug.h"
#include "services/historian/orders/author_name.h"
#include "services/historian/orders/lockout_replacement.h"
#include "services/historian/orders/order_admission.h"

namespace stormmesh {
namespace {

// The most urgent first. A late replacement precedes a release, which ends only one order in the PLC.
enum class Urgency : uint8_t {
  kLockout,
  kLateReplacement,
  kHeldRelease,
  kOtherRelease,
  kOverride,
  kWithdrawal
};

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

bool is_applied(const StoredOrder& order) { return order.acknowledged_ms.has_value(); }

// The lockout in a full I/O module whose word `lockout` may take, or 0. That one does not end: it is pending
// until a word is free, and its author's other lockout holds the latch meanwhile.
uint32_t find_evictable_lockout(const ActuatorOrders& entry, const StoredOrder& lockout) {
  std::vector<const StoredOrder*> held = entry.list_lockouts();
  std::erase_if(held, [&](const StoredOrder* other) { return !entry.get_held_orders().contains(other->id); });
  const std::vector<const StoredOrder*> duplicates = list_duplicate_lockouts(held);
  const auto is_own = [&](const StoredOrder* other) { return is_same_author(other->author, lockout.author); };
  return duplicates.empty() || std::ranges::any_of(held, is_own) ? 0 : duplicates.front()->id;
}

}  // namespace

std::vector<uint32_t> ActuatorOrders::list_unended_latches() const {
  std::vector<uint32_t> ids;
  for (auto entry = orders.lower_bound(kSiteLatchFlag); entry != orders.end(); ++entry) {
    if (is_local_latch_id(entry->first) && !entry->second.end) {
      ids.push_back(entry->first);
    }
  }
  return ids;
}

std::vector<uint32_t> ActuatorOrders::list_held_ids() const {
  const OrderSet held = get_held_orders();
  std::vector<uint32_t> ids = is_every_slot_used(held) ? list_unended_latches() : std::vector<uint32_t>();
  ids.insert(ids.end(), held.ids.begin(), held.ids.begin() + static_cast<ptrdiff_t>(held.count_ids()));
  return ids;
}

bool ActuatorOrders::is_live(const StoredOrder& order) const {
  if (is_local_latch_id(order.id)) {
    return std::ranges::count(list_held_ids(), order.id) > 0;
  }
  if (get_held_orders().contains(order.id) || order.action != OrderAction::kOverride) {
    return get_held_orders().contains(order.id) || is_required_lockout(order);
  }
  // The report that shows it follows its outcome, and may arrive later.
  const LoggedOutcome* applied = outcomes.find_outcome(order.id, OrderOutcome::kApplied);
  return order.state == OrderState::kPending ||
         (applied != nullptr && applied->key > report.value_or(OrderReport{}).key &&
          outcomes.find_end(order.id) == nullptr);
}

bool ActuatorOrders::may_take_effect(const StoredOrder& order) const {
  const bool may_be_sent =
      order.action == OrderAction::kOverride
          ? order.state == OrderState::kUnknown && !order.end &&
                (order.base_version == get_held_orders().version || order.base_version == kUnboundVersion ||
                 order.base_version == kPeerVersion)
          : order.action == OrderAction::kLockout && order.is_authentic && has_successor(order.id);
  // A reader may have loaded a repeated release, and not the one that the PLC executed.
  const auto is_acknowledged = [](const StoredOrder& other) {
    return other.state == OrderState::kAcknowledged;
  };
  return may_be_sent && find_successor(order.id, is_acknowledged) == nullptr;
}

std::vector<const StoredOrder*> ActuatorOrders::list_open_orders() const {
  std::set<uint32_t> ids = open_ids_;
  const OrderSet held = get_held_orders();
  std::ranges::copy(list_held_ids(), std::inserter(ids, ids.end()));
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

OrderState ActuatorOrders::get_answered_state(int64_t now_ms, const StoredOrder& order) const {
  if (order.action == OrderAction::kOverride) {
    const bool awaits_site = sent_override_ids.contains(order.id) || find_closing_outcome(order) != nullptr;
    return awaits_site && now_ms < order.expires_at_ms + kMaxAcknowledgementDelayMs ? OrderState::kPending
                                                                                    : order.state;
  }
  if (order.state == OrderState::kUnknown) {
    return order.successor_id != 0 ? OrderState::kUnknown : OrderState::kSuperseded;
  }
  if (order.state != OrderState::kAcknowledged) {
    return order.state;
  }
  if (order.action == OrderAction::kLockout) {
    if (get_held_orders().contains(order.id)) {
      return is_released(order.id) ? OrderState::kSuperseded : order.state;
    }
    return is_live(order) ? OrderState::kPending : OrderState::kSuperseded;
  }
  // A release by name has one part for each target, and a site with an old disk may restore one.
  const auto is_part = [&](const auto& item) {
    return item.first == order.id ||
           item.first == derive_release_part_id(order.id, orders.at(item.first).target_id);
  };
  return std::ranges::any_of(map_held_targets(*this, get_held_orders()), is_part) ? OrderState::kPending
                                                                                  : order.state;
}

std::vector<DueOrder> ActuatorOrders::list_due_orders() const {
  const OrderSet held = get_held_orders();
  std::map<uint32_t, uint32_t> held_target_ids = map_held_targets(*this, held);
  std::multimap<Urgency, DueOrder> by_urgency;
  std::multimap<Urgency, DueOrder> evictions;
  for (const StoredOrder* order : list_open_orders()) {
    const DueOrder due{order->id, held_target_ids[order->id]};
    const bool is_pending = order->state == OrderState::kPending;
    if (!order->is_authentic) {
      continue;
    }
    if (is_release(order->action)) {
      if (due.held_target_id != 0 || is_pending) {
        by_urgency.emplace(due.held_target_id != 0 ? Urgency::kHeldRelease : Urgency::kOtherRelease, due);
      }
    } else if (sent_override_ids.contains(order->id)) {
      by_urgency.emplace(is_pending && !order->is_sent_by_peer() ? Urgency::kOverride : Urgency::kWithdrawal,
                         DueOrder{order->id});
    } else if (held.contains(order->id)) {
      if (due.held_target_id != 0) {  // It arrived before the historian knew what it replaces.
        by_urgency.emplace(Urgency::kLateReplacement, due);
      }
    } else if (is_required_lockout(*order)) {
      if (!is_every_slot_used(held) || due.held_target_id != 0) {
        by_urgency.emplace(Urgency::kLockout, held.is_locked_out ? due : DueOrder{order->id});
      } else if (const uint32_t evicted_id = find_evictable_lockout(*this, *order)) {
        evictions.emplace(Urgency::kLockout, DueOrder{order->id, evicted_id});
      }
    }
  }
  // Either of these frees a slot without an eviction.
  if (!by_urgency.contains(Urgency::kHeldRelease) && !by_urgency.contains(Urgency::kLateReplacement)) {
    by_urgency.merge(evictions);
  }
  const auto due_orders = std::views::values(by_urgency);
  return {due_orders.begin(), due_orders.end()};
}

// A lockout is not sent once it has a successor, and that one changes the version for which it was sent.
const LoggedOutcome* ActuatorOrders::find_closing_outcome(const StoredOrder& order) const {
  if (order.is_final() || outcomes.find_outcome(order.id, OrderOutcome::kEndedUnknown) != nullptr) {
    return nullptr;
  }
  const StoredOrder* successor =
      order.action == OrderAction::kLockout ? find_successor(order.id, is_applied) : nullptr;
  return successor != nullptr ? outcomes.find_outcome(successor->id, OrderOutcome::kApplied)
                              : outcomes.find_end(order.id);
}

// Returns the next state of a pending override that is no longer to act. Even if it has never been sent, its
// final state comes from its site's log, which outlasts a loss of the store.
OrderState ActuatorOrders::stop_override(StoredOrder& order) {
  if (order.base_version == kUnboundVersion && is_waiting_override_new) {
    order.base_version = kUnsentVersion;
  }
  sent_override_ids.insert(order.id);
  return OrderState::kUnknown;
}

void ActuatorOrders::withdraw_override(uint32_t id) {
  StoredOrder& order = orders.at(id);
  order.state = stop_override(order);
}

std::vector<const StoredOrder*> ActuatorOrders::list_pending_overrides() const {
  std::vector<const StoredOrder*> overrides = list_open_orders();
  std::erase_if(overrides, [](const StoredOrder* order) {
    return order->action != OrderAction::kOverride || order->state != OrderState::kPending;
  });
  return overrides;
}

// For an `order` without a final state.
OrderState ActuatorOrders::derive_state(StoredOrder& order, int64_t now_ms, bool has_held_target) {
  if (is_bug_planted("supersede_in_transit") && has_successor(order.id)) {
    return OrderState::kSuperseded;
  }
  if (order.action == OrderAction::kLockout) {
    return is_required_lockout(order) || (order.is_authentic && !order.end) ? OrderState::kPending
                                                                            : OrderState::kUnknown;
  }
  if (is_release(order.action)) {
    // Operators repeat a release that stays pending. The first to arrive does the work of all, but only for
    // its own target, and the row of a release by name also stands for its other parts.
    const auto is_pending_part = [&](const StoredOrder* other) {
      return other->state == OrderState::kPending &&
             other->id == derive_release_part_id(order.id, other->target_id);
    };
    if (report && !has_held_target &&
        find_successor(order.target_id != 0 ? order.target_id : order.id, is_applied) != nullptr &&
        std::ranges::none_of(list_open_orders(), is_pending_part)) {
      return OrderState::kAcknowledged;
    }
    return order.is_authentic && !order.end ? OrderState::kPending : OrderState::kUnknown;
  }
  if (order.state != OrderState::kPending || order.end) {
    return OrderState::kUnknown;
  }
  // Its dates are of another clock, and this historian's view may be older than that of its sender.
  if (order.is_sent_by_peer()) {
    const StoredOrder* held = find_order(get_held_orders().ids[0]);
    const bool is_replaced = held != nullptr && held->action == OrderAction::kOverride &&
                             held->is_authentic && order.is_authentic && held->sequence > order.sequence;
    return is_replaced || find_successor(order.id, is_applied) != nullptr ? stop_override(order)
                                                                          : OrderState::kPending;
  }
  if (has_successor(order.id) || !list_lockouts().empty() ||
      (order.base_version != kUnboundVersion && order.base_version != get_held_orders().version)) {
    return stop_override(order);
  }
  return now_ms < order.expires_at_ms ? OrderState::kPending : stop_override(order);
}

// Whether an order that has been sent may still change the version.
bool ActuatorOrders::has_unanswered_order() const {
  return get_held_orders().is_locked_out || report.value_or(OrderReport{}).key < last_applied_key ||
         std::ranges::any_of(list_due_orders(), [&](const DueOrder& due) {
           const StoredOrder& order = orders.at(due.id);
           return order.action != OrderAction::kOverride || may_take_effect(order);
         });
}

std::vector<uint32_t> ActuatorOrders::update_states(int64_t now_ms) {
  const OrderSet held = get_held_orders();
  const std::map<uint32_t, uint32_t> held_target_ids = map_held_targets(*this, held);
  const std::vector open_orders = list_open_orders();
  std::vector<uint32_t> changed_ids;
  for (const StoredOrder* open_order : open_orders) {
    StoredOrder& order = orders.at(open_order->id);
    outcomes.annotate_order(order);
    if (const LoggedOutcome* applied = outcomes.find_outcome(order.id, OrderOutcome::kApplied);
        applied != nullptr &&
        (order.acknowledged_ms != applied->time_ms || order.state != OrderState::kAcknowledged)) {
      order.acknowledged_ms = applied->time_ms;
      order.state = OrderState::kAcknowledged;
      changed_ids.push_back(order.id);
    }
  }
  for (const StoredOrder* open_order : open_orders) {
    StoredOrder& order = orders.at(open_order->id);
    const OrderState state =
        order.is_final() ? order.state : derive_state(order, now_ms, held_target_ids.contains(order.id));
    if (std::exchange(order.state, state) != state) {
      changed_ids.push_back(order.id);
    }
    if (order.is_final() || order.end || now_ms >= order.expires_at_ms + kMaxOutcomeDelayMs) {
      sent_override_ids.erase(order.id);
    }
  }
  if (const StoredOrder* waiting = find_order(waiting_override_id);
      waiting != nullptr && waiting->state == OrderState::kPending &&
      waiting->base_version == kUnboundVersion && !has_unanswered_order()) {
    orders.at(waiting->id).base_version = held.version;
    sent_override_ids.insert(waiting->id);
    changed_ids.push_back(waiting->id);
  }
  open_ids_.clear();
  for (const StoredOrder* order : open_orders) {
    if (order->state == OrderState::kPending || is_live(*order) || sent_override_ids.contains(order->id)) {
      open_ids_.insert(order->id);
    }
  }
  return changed_ids;
}

}  // namespace stormmesh

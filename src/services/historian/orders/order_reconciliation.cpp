// The methods of OrderQueue that settle what other historians and earlier boots have decided.
//
// Several historians may take one order, each with its own view. They converge because none changes a
// decision: each keeps every target that any has chosen, and only a site's record makes a state final.
#include <algorithm>

#include "services/historian/orders/author_name.h"
#include "services/historian/orders/lockout_replacement.h"
#include "services/historian/orders/order_queue.h"

namespace stormmesh {
namespace {

// A historian that still sends an override has flooded the city with it six times by then.
constexpr int64_t kOrphanTimeoutMs = 600'000;

bool is_orphan(int64_t now_ms, const StoredOrder& order) {
  return order.is_sent_by_peer() ||
         (order.action == OrderAction::kOverride && order.state == OrderState::kUnknown &&
          order.is_authentic && !order.end && now_ms < order.expires_at_ms + kMaxOutcomeDelayMs);
}

// Whether the author of `lockout` has had another lockout confirmed that had not been executed at its start.
bool is_repeated_elsewhere(const ActuatorOrders& entry, const StoredOrder& lockout) {
  return std::ranges::any_of(entry.orders, [&](const auto& item) {
    const StoredOrder& other = item.second;
    const LoggedOutcome* applied = entry.outcomes.find_outcome(other.id, OrderOutcome::kApplied);
    const auto is_applied_since = [&](const StoredOrder& successor) {
      const LoggedOutcome* outcome = entry.outcomes.find_outcome(successor.id, OrderOutcome::kApplied);
      return outcome != nullptr && outcome->key > lockout.start_key;
    };
    const bool is_concurrent =
        applied != nullptr ? applied->key > lockout.start_key
                           : other.state == OrderState::kPending || other.sequence >= lockout.sequence ||
                                 entry.find_successor(other.id, is_applied_since) != nullptr;
    return other.action == OrderAction::kLockout && other.is_replicated() && is_concurrent &&
           is_same_author(other.author, lockout.author);
  });
}

}  // namespace

bool OrderQueue::is_attended(const OrderView& view, const OrderReference& reference) const {
  const auto repeat = repeat_times_ms_.find(reference);
  return repeat != repeat_times_ms_.end() && repeat->second >= view.covered_since_ms;
}

bool OrderQueue::is_covered(const OrderView& view, const OrderReference& reference) const {
  return is_new(reference.first, reference.second) && is_attended(view, reference);
}

// Whether the PLC has executed an order that the store lacks, since the last repeat of a covered order. That
// may be a peer's release, whose copy waits behind a hole in a gateway's log.
bool OrderQueue::is_followed_by_unknown_order(const OrderReference& reference) const {
  const auto& [actuator, id] = reference;
  const auto unknown = unknown_executions_.find(actuator);
  if (unknown == unknown_executions_.end() || find_order(actuator, unknown->second.order_id) != nullptr) {
    return false;
  }
  const auto clock = site_clocks_.find(actuator.site);
  return clock == site_clocks_.end() ||
         std::pair(unknown->second.key.epoch, unknown->second.time_ms) >=
             std::pair(clock->second.epoch, repeat_times_ms_.at(reference) + clock->second.offset_ms);
}

// Whether the store would show it if the order had ended.
bool OrderQueue::is_end_known(const OrderView& view, const OrderReference& reference) const {
  return (is_covered(view, reference) && !is_followed_by_unknown_order(reference)) ||
         (view.is_current(reference.first.site) && !suspended_orders_.contains(reference));
}

// The site logs the held order as the target of a release, so only a copy tells a peer which lockout is
// released. The part that has the request's id waits with the others, since it stands for all of them.
bool OrderQueue::is_waiting_for_copy(ActuatorId actuator, const DueOrder& due) const {
  return has_peers() && std::ranges::any_of(due_orders_.at(actuator), [&](const DueOrder& other) {
           const StoredOrder& part = *find_order(actuator, other.id);
           return (part.id == due.id || part.id == derive_release_part_id(due.id, part.target_id)) &&
                  is_release(part.action) && !part.is_replicated() && other.held_target_id != 0 &&
                  other.held_target_id != part.target_id;
         });
}

// A peer or a new store would take the copy of the part with the request's id for the whole release.
const StoredOrder* OrderQueue::find_uncopied_part(const StoredOrder& release) const {
  const ActuatorId actuator = get_actuator(release);
  for (auto due = copy_due_ms_.lower_bound({actuator, 0});
       is_release(release.action) && due != copy_due_ms_.end() && due->first.first == actuator; ++due) {
    const StoredOrder* part = find_order(actuator, due->first.second);
    if (!part->has_copy && part->id == derive_release_part_id(release.id, part->target_id)) {
      return part;
    }
  }
  return nullptr;
}

// A report that lacks a lockout can overtake the outcome of a peer's release. A new PLC has had no release.
bool OrderQueue::may_have_unstored_end(const StoredOrder& order) const {
  const ActuatorOrders& entry = actuators_.at(get_actuator(order));
  const LoggedOutcome* end = entry.outcomes.find_outcome(order.id, OrderOutcome::kEndedUnknown);
  const auto stored_key = stored_keys_.find(order.site);
  return has_peers() && order.action == OrderAction::kLockout && end != nullptr &&
         entry.get_held_orders().version != 0 &&
         (stored_key == stored_keys_.end() || stored_key->second < end->key);
}

// `needs_copy` unless the logs show the link already.
void OrderQueue::link_successor(ActuatorId actuator, uint32_t target_id, uint32_t successor_id,
                                bool needs_copy) {
  ActuatorOrders& entry = actuators_[actuator];
  const auto is_target = [&](const StoredOrder& order) { return order.id == target_id; };
  // In a cycle, no lockout would be sent.
  if (target_id == 0 || target_id == successor_id ||
      entry.find_successor(successor_id, is_target) != nullptr ||
      entry.outcomes.find_outcome(target_id, kSuccessorLink) != nullptr) {
    return;
  }
  record_outcome(actuator, {{target_id, kSuccessorLink, successor_id}});
  if (const auto target = entry.orders.find(target_id); needs_copy && target != entry.orders.end() &&
                                                        target->second.is_authentic &&
                                                        target->second.action == OrderAction::kLockout) {
    target->second.has_copy = false;
    save_order(target->second);
    copy_due_ms_[{actuator, target_id}] = 0;
  }
}

void OrderQueue::link_replacements(ActuatorId actuator) {
  const ActuatorOrders& entry = actuators_.at(actuator);
  const auto is_given_after = [&](const StoredOrder& later, const StoredOrder& earlier) {
    const auto first_sent = first_sent_times_ms_.find({actuator, later.id});
    return first_sent != first_sent_times_ms_.end() && is_given_before(earlier, first_sent->second) &&
           !(is_new(actuator, earlier.id) && earlier.sequence > later.sequence) &&
           (later.is_replicated() || !has_peers());
  };
  while (const std::optional<Replacement> replacement = find_missing_replacement(entry, is_given_after)) {
    link_successor(actuator, replacement->target_id, replacement->id, true);
  }
}

// `other` is the same order, from a gateway's copy or from its site's log.
void OrderQueue::merge_order(int64_t now_ms, StoredOrder& known, const StoredOrder& other) {
  const ActuatorId actuator = get_actuator(known);
  const auto is_known = [&](const StoredOrder& order) { return order.id == known.id; };
  const bool is_predecessor = actuators_.at(actuator).find_successor(other.target_id, is_known) != nullptr;
  // A site logs the predecessor that its PLC held, in place of the target.
  const bool has_other_target =
      other.target_id != known.target_id &&
      (other.is_authentic || (known.action == OrderAction::kLockout && !is_predecessor));
  if (has_other_target) {
    link_successor(actuator, is_predecessor ? 0 : other.target_id, known.id, false);
    link_successor(actuator, known.target_id, known.id, true);
  }
  // The site has the override from a peer that took it later, when its operator had moved on.
  const int64_t delay_ms = other.expires_at_ms - known.expires_at_ms;
  const bool ends_later = has_peers() && !other.is_authentic && delay_ms > kSamplePeriod.count() &&
                          delay_ms <= kMaxAcknowledgementDelayMs;
  const bool gains_copy =
      other.has_copy && !known.has_copy &&
      (known.action != OrderAction::kLockout || known.successor_id == 0 || other.successor_id != 0);
  if (has_other_target || ends_later || gains_copy) {
    known.expires_at_ms += ends_later ? delay_ms : 0;
    known.has_copy |= gains_copy;
    // Later overrides count on from the copy.
    known.sequence = gains_copy && known.action == OrderAction::kOverride ? other.sequence : known.sequence;
    save_order(known);
    update_states(now_ms, actuator);
  }
}

// For a `release` that is known only from its site's log, which has the order that left the PLC in place of
// the lockouts that `request` names.
void OrderQueue::link_release_targets(int64_t now_ms, const OrderRequest& request,
                                      const StoredOrder& release) {
  const ActuatorId actuator = get_actuator(release);
  const std::string& owner = request.owner.empty() ? request.author : request.owner;
  for (const StoredOrder* lockout : actuators_.at(actuator).list_lockouts()) {
    const bool is_named = request.target_id != 0
                              ? request.target_id == lockout->id
                              : request.is_age_known && !request.is_dry_run &&
                                    is_given_before(*lockout, now_ms - std::clamp<int64_t>(request.age_ms, 0,
                                                                                           kMaxRecordTimeMs));
    if (is_named && lockout->is_authentic && is_same_author(lockout->author, owner)) {
      link_successor(actuator, lockout->id, release.id, true);
    }
  }
}

// For a pending override whose remaining time only a date could tell. This boot never sends it.
void OrderQueue::disown_override(StoredOrder& order) const {
  if (has_peers()) {
    order.base_version = kPeerVersion;
  } else {
    order.state = OrderState::kUnknown;
  }
}

// On this boot's clock, for an override whose dates may be of another.
int64_t OrderQueue::compute_max_expiry_ms(const StoredOrder& order) const {
  const auto found = found_times_ms_.find({get_actuator(order), order.id});
  return (found != found_times_ms_.end() ? found->second : options_.boot_ms) + order.expires_at_ms -
         order.submitted_ms;
}

OrderState OrderQueue::get_answered_state(int64_t now_ms, const StoredOrder& order) const {
  const ActuatorOrders& entry = actuators_.at(get_actuator(order));
  // A peer or an earlier boot may have sent it just before it was withdrawn.
  const bool may_start = order.action == OrderAction::kOverride && entry.may_take_effect(order) &&
                         now_ms < compute_max_expiry_ms(order) + kMaxAcknowledgementDelayMs;
  return may_start ? OrderState::kPending : entry.get_answered_state(now_ms, order);
}

void OrderQueue::track_orphan(int64_t now_ms, const StoredOrder& order) {
  if (is_orphan(now_ms, order)) {
    orphan_times_ms_.try_emplace({get_actuator(order), order.id}, now_ms);
  }
}

// Its operator was never told that it is stored, and has left. A repeat or a peer's copy revives a lockout.
void OrderQueue::withdraw_unconfirmed_order(const StoredOrder& order) {
  ActuatorOrders& entry = actuators_.at(get_actuator(order));
  if (order.action == OrderAction::kOverride) {
    withdraw_override(order);
    return;
  }
  StoredOrder& lockout = entry.orders.at(order.id);
  lockout.is_authentic = false;
  lockout.target_id = 0;
  save_order(lockout);
  copy_due_ms_.erase({get_actuator(order), order.id});
}

// Whether an order other than a withdrawal is due, for which a peer's override may be waiting.
bool OrderQueue::has_due_command(ActuatorId actuator) const {
  const auto due_orders = due_orders_.find(actuator);
  return due_orders != due_orders_.end() && std::ranges::any_of(due_orders->second, [&](const DueOrder& due) {
           const StoredOrder& order = *find_order(actuator, due.id);
           return order.action != OrderAction::kOverride ||
                  (order.state == OrderState::kPending && !order.is_sent_by_peer());
         });
}

void OrderQueue::withdraw_abandoned_orders(int64_t now_ms, const OrderView& view,
                                           const std::function<bool(SiteIndex)>& can_take_orders) {
  const auto find_abandoned_order = [&]() -> const StoredOrder* {
    for (const auto& [reference, due_ms] : copy_due_ms_) {
      const ActuatorOrders& entry = actuators_.at(reference.first);
      const StoredOrder& order = entry.orders.at(reference.second);
      const bool is_from_log = found_times_ms_.contains(reference) && !is_new(reference.first, order.id);
      if (has_peers() && order.state == OrderState::kPending && !order.is_replicated() &&
          copy_index_.count_copies(order) == 0 && !is_attended(view, reference) && !is_from_log &&
          view.is_current(order.site) &&
          (order.action == OrderAction::kOverride ||
           (entry.is_required_lockout(order) && is_repeated_elsewhere(entry, order)))) {
        return &order;
      }
    }
    return nullptr;
  };
  while (const StoredOrder* order = find_abandoned_order()) {
    Transaction transaction(database_);
    withdraw_unconfirmed_order(*order);
    update_states(now_ms, get_actuator(*order));
    transaction.commit();
  }
  for (auto orphan = orphan_times_ms_.begin(); orphan != orphan_times_ms_.end();) {
    const auto& [actuator, id] = orphan->first;
    ActuatorOrders& entry = actuators_.at(actuator);
    const StoredOrder& order = entry.orders.at(id);
    if ((entry.sent_override_ids.contains(id) && !order.is_sent_by_peer()) || !is_orphan(now_ms, order)) {
      orphan = orphan_times_ms_.erase(orphan);
      continue;
    }
    const bool is_waiting = can_take_orders(actuator.site) && !has_due_command(actuator);
    orphan->second = is_waiting ? orphan->second : now_ms;
    // An attempt in transit can start one that is no longer sent, until its site has refused it.
    const bool is_stopped = !order.is_sent_by_peer() || now_ms >= compute_max_expiry_ms(order);
    if (!view.is_current(actuator.site) || (!is_stopped && now_ms < orphan->second + kOrphanTimeoutMs)) {
      ++orphan;
    } else if (!is_stopped && order.is_authentic) {
      // The peer may still be sending it, so it stays pending until its site has refused it.
      entry.sent_override_ids.insert(id);
      schedule_delivery(actuator);
      ++orphan;
    } else {
      Transaction transaction(database_);
      withdraw_override(order);
      update_states(now_ms, actuator);
      transaction.commit();
      orphan = orphan_times_ms_.erase(orphan);
    }
  }
}

}  // namespace stormmesh

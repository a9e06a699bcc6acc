// The methods of OrderQueue that acknowledge and restore orders from the sites' records and statuses.
#include <algorithm>

#include "core/protocol/order_log.h"
#include "core/protocol/planted_bug.h"
#include "services/historian/orders/active_orders.h"
#include "services/historian/orders/author_name.h"
#include "services/historian/orders/lockout_replacement.h"
#include "services/historian/orders/order_queue.h"
#include "services/historian/orders/order_records.h"
#include "services/historian/orders/order_table.h"

namespace stormmesh {
namespace {

// How far a sequence from a site's log may lead the authentic ones, so that a stolen site cannot exhaust
// them.
constexpr int64_t kMaxSequenceLead = 65'536;
// Bounds a search of a site's stored records.
constexpr size_t kMaxRecordCount = 65'536;

// Up to 12c0ac0 a log had no sequence and no target: ids rose, and a lockout or a release ended the order
// that was in force.
void link_unsequenced_order(const OrdersById& orders, StoredOrder& order) {
  order.sequence = order.id;
  for (const auto& [id, earlier] : orders) {
    if (id < order.id && order.action != OrderAction::kOverride &&
        earlier.acknowledged_ms.value_or(INT64_MAX) <= order.submitted_ms) {
      order.target_id = is_release(earlier.action) ? 0 : id;
    }
  }
}

// Returns whether `order` may have changed. A final state stays.
bool record_outcome(const Record& record, OrderOutcome outcome, StoredOrder& order) {
  const auto end_order = [&](OrderState state, const char* refusal = "") {
    const bool is_open = !order.acknowledged_ms && !order.is_final() && order.action != OrderAction::kLockout;
    if (is_open) {
      order.state = state;
      order.refusal = refusal;
    }
    return is_open;
  };
  switch (outcome) {
    case OrderOutcome::kApplied:
      if (is_release(order.action) && !order.acknowledged_ms) {
        order.logged_key = std::max(order.logged_key, record.key);
      }
      return order.record_acknowledgement(record.time_ms);
    case OrderOutcome::kRefusedLocked:
    case OrderOutcome::kRefusedOutdated:
      return end_order(OrderState::kSuperseded);
    case OrderOutcome::kRefusedExpired:
      return end_order(OrderState::kExpired);
    case OrderOutcome::kRefusedUntested:
      return end_order(OrderState::kRefused,
                       "its site is in shadow mode, or its PLC has not passed --test-plc");
    case OrderOutcome::kRefusedLocalLatch:
      return end_order(OrderState::kRefused, "only a person at the site can clear its local latch");
    case OrderOutcome::kEndedUnknown:
      if (order.action != OrderAction::kOverride || order.acknowledged_ms) {
        return false;
      }
      // The receipt before this record names the override as its own target, as that of a refusal does.
      order.target_id = 0;
      order.state = OrderState::kUnknown;
      return true;
    default:
      if (is_site_latch(order.id) && outcome == OrderOutcome::kReleased) {
        order.expires_at_ms = record.time_ms;
        return true;
      }
      // An order that has ended was in force, whether or not a record of that is left.
      return !order.acknowledged_ms && order.action == OrderAction::kOverride &&
             order.record_acknowledgement(record.time_ms);
  }
}

bool precedes_hole_in_site_log(const StoredOrder& order, RecordStore& store) {
  const std::optional<RecordKey> hole_end = store.get_keys(order.site).find_last_hole_end();
  const std::optional<Record> next = hole_end ? store.find_record(order.site, *hole_end) : std::nullopt;
  return next && next->time_ms >= order.submitted_ms;
}

}  // namespace

void OrderQueue::handle_status(int64_t now_ms, SiteIndex site, int64_t time_ms, const Status& status,
                               RecordKey stored_key) {
  if (!status.progress || status.progress->historian_boot == 0) {
    return;
  }
  const uint32_t epoch = status.progress->last_key.epoch;
  site_clocks_[site] = {epoch, time_ms - now_ms};
  overrides_.record_progress(actuators_, site, std::min(now_ms, time_ms), status.progress->last_key);
  has_lost_commits_ |= status.progress->acknowledged_key > stored_key;
  if (!reads_order_registers(status.condition.mode, status.condition.alarm_bits)) {
    return;
  }
  for (auto entry = actuators_.lower_bound({site, 0}); entry != actuators_.end() && entry->first.site == site;
       ++entry) {
    std::optional<OrderReport>& report = entry->second.report;
    if (!report || report->held == OrderSet{}) {
      continue;
    }
    if (status.progress->order_digest == 0 &&
        std::pair(epoch, time_ms) > std::pair(report->key.epoch, report->time_ms)) {
      // Every I/O module of the site is empty, which a controller in its first epoch does not log.
      replace_report(entry->first, {report->key, time_ms, {}});
      update_states(now_ms, entry->first);
    }
  }
}

void OrderQueue::resolve_unknown_overrides(const std::function<RecordKey(SiteIndex)>& get_stored_key) {
  for (const auto& [reference, state] : overrides_.take_proven_states(actuators_, get_stored_key)) {
    Transaction transaction(database_);
    StoredOrder& order = actuators_.at(reference.first).orders.at(reference.second);
    order.state = state;
    write_order_row(database_, order);
    transaction.commit();
  }
}

void OrderQueue::replace_report(ActuatorId actuator, const OrderReport& report) {
  ActuatorOrders& entry = actuators_.at(actuator);
  for (const uint32_t id : entry.replace_report(report)) {
    save_order(entry.orders.at(id));
  }
  write_order_report(database_, actuator, report);
}

// Replicas that have evicted records can leave the store with an old order and without its release.
void OrderQueue::retire_outdated_copies(int64_t now_ms, RecordStore& store,
                                        const std::function<bool(SiteIndex)>& is_complete) {
  suspended_orders_.clear();
  for (auto& [actuator, entry] : actuators_) {
    for (const StoredOrder* open_order : entry.list_open_orders()) {
      StoredOrder& order = entry.orders.at(open_order->id);
      if (!order.is_authentic || !entry.is_live(order) || is_new(actuator, order.id) ||
          !copy_index_.are_copies_outdated(order, store)) {
        continue;
      }
      if (!is_complete(actuator.site)) {
        suspended_orders_.emplace(actuator, order.id);
      } else if (order.state == OrderState::kPending && entry.get_held_orders().version != 0 &&
                 precedes_hole_in_site_log(order, store)) {
        order.is_authentic = false;
        save_order(order);
        copy_due_ms_.erase({actuator, order.id});
        update_states(now_ms, actuator);
      }
    }
  }
}

// Every boot may be on an old disk, of which a missing gateway may be the only witness.
void OrderQueue::mark_unverified_lockouts(bool lacks_gateway) {
  for (auto& [actuator, entry] : actuators_) {
    for (const uint32_t id : entry.get_held_orders().ids) {
      const auto found = entry.orders.find(id);
      if (found == entry.orders.end() || found->second.action != OrderAction::kLockout) {
        continue;
      }
      StoredOrder& lockout = found->second;
      const bool may_lack_release = lacks_gateway && !is_new(actuator, id);
      if (std::exchange(lockout.may_lack_release, may_lack_release) != may_lack_release) {
        save_order(lockout);
      }
    }
  }
}

void OrderQueue::handle_held_orders(int64_t now_ms, SiteIndex site, int64_t time_ms,
                                    const HeldOrders& orders) {
  for (size_t id_index = 0; id_index < std::max<size_t>(1, orders.held.count_ids()); ++id_index) {
    Record record = make_order_state_record(time_ms, orders.actuator_index, orders.held, id_index);
    record.key = {orders.key.epoch, orders.key.sequence + static_cast<uint32_t>(id_index)};
    handle_received_record(now_ms, site, record);
  }
}

void OrderQueue::handle_received_record(int64_t now_ms, SiteIndex site, const Record& record) {
  unanswered_copy_counts_.clear();
  if (record.kind == RecordKind::kOrderState && has_actuator(site, record.asset)) {
    const ActuatorId actuator{site, static_cast<uint8_t>(record.asset)};
    // A restart may separate the records of one report, so each acknowledges its own lockout.
    if (const std::optional<OrderStatePart> part = parse_order_state_record(record);
        part && part->is_locked_out && part->id != 0) {
      if (find_order(actuator, part->id) == nullptr) {
        latch_found_times_ms_[{actuator, part->id}] = now_ms;
      }
      acknowledge_lockout(actuator, part->id, record.time_ms);
    }
    if (const std::optional<OrderReport> report = reports_.add_record(actuator, record)) {
      handle_report(now_ms, actuator, *report);
    }
  } else if (record.kind == RecordKind::kOrder && has_actuator(site, record.asset)) {
    mark_release_logged(now_ms, {site, static_cast<uint8_t>(record.asset)}, record);
  } else if (record.kind == RecordKind::kBoot && record.key.epoch > 1 && catalogue_[site].is_gateway) {
    next_renewal_ms_ = 0;  // Its disk may have lost the copies.
  }
}

void OrderQueue::handle_stored_record(int64_t now_ms, SiteIndex site, const Record& record,
                                      RecordStore& store) {
  if (record.kind == RecordKind::kOrderCopy) {
    if (std::optional<StoredOrder> copy = read_order_copy(site, record, store, options_.keys.copy_key);
        copy && has_actuator(copy->site, copy->actuator_index)) {
      if (copy->action == OrderAction::kOverride && find_order(get_actuator(*copy), copy->id) == nullptr) {
        recall_override_reports(copy->site);
      }
      const OrderReference reference{get_actuator(*copy), copy->id};
      copy_index_.add_copy(site, record.key, *copy);
      restore_order(now_ms, *copy);
      const StoredOrder& order = *find_order(reference.first, copy->id);
      if (order.target_id == copy->target_id && order.sequence == copy->sequence) {
        copy_due_ms_.erase(reference);
      }
    }
  } else if (record.kind == RecordKind::kOrder && has_actuator(site, record.asset)) {
    handle_logged_order(now_ms, site, record, store);
  } else if (record.kind == RecordKind::kOrderOutcome && has_actuator(site, record.asset)) {
    handle_outcome(now_ms, {site, static_cast<uint8_t>(record.asset)}, record);
  }
  // Again, for the orders that have been restored since its arrival.
  handle_received_record(now_ms, site, record);
}

// An earlier boot may have stored the reports of an override that only this one restores.
void OrderQueue::recall_override_reports(SiteIndex site) {
  if (!recalled_sites_.insert(site).second) {
    return;
  }
  constexpr uint32_t kKindBits = 1U << static_cast<int>(RecordKind::kOrderState);
  for (const RecordRow& row : database_.get_records().read_newest_rows(site, kMaxRecordCount, kKindBits)) {
    const Record& record = row.stored.record;
    if (const std::optional<OrderStatePart> part = parse_order_state_record(record);
        !row.is_damaged() && has_actuator(site, record.asset) && part && !part->is_locked_out &&
        part->id != 0) {
      actuators_[{site, static_cast<uint8_t>(record.asset)}].unknown_override_times_ms[part->id] =
          record.time_ms;
    }
  }
}

void OrderQueue::handle_logged_order(int64_t now_ms, SiteIndex site, const Record& record,
                                     RecordStore& store) {
  std::optional<StoredOrder> order = read_logged_order(site, record, store);
  if (!order) {
    return;
  }
  const ActuatorId actuator = get_actuator(*order);
  if (is_bug_planted("acknowledge_before_latch") && order->action == OrderAction::kLockout) {
    handle_report(now_ms, actuator, {record.key, record.time_ms, {0, {order->id}, true}});
  }
  // The site logs the lockout that this one evicted as its target too.
  if (const StoredOrder* target = find_order(actuator, order->target_id);
      order->action == OrderAction::kLockout && target != nullptr && !target->author.empty() &&
      !is_same_author(target->author, order->author)) {
    order->target_id = 0;
  }
  if (order->sequence == 0) {
    link_unsequenced_order(actuators_[actuator].orders, *order);
  }
  order->sequence = std::min<int64_t>(order->sequence,
                                      actuators_[actuator].get_last_authentic_sequence() + kMaxSequenceLead);
  restore_order(now_ms, std::move(*order));
}

void OrderQueue::restore_order(int64_t now_ms, StoredOrder order) {
  const ActuatorId actuator = get_actuator(order);
  ActuatorOrders& entry = actuators_[actuator];
  if (const auto found = entry.orders.find(order.id); found != entry.orders.end()) {
    StoredOrder& known = found->second;
    if (known.is_authentic || (!order.is_authentic && !known.author.empty())) {
      const bool gains_target =
          is_lost_target(entry, known, order.target_id) ||
          (order.is_cancelled() && known.action == OrderAction::kOverride && !known.is_cancelled());
      const uint32_t sequence = std::max(known.sequence, order.has_copy ? order.sequence : 0);
      if (gains_target || (order.has_copy && !known.has_copy) || sequence != known.sequence) {
        known.sequence = sequence;
        known.has_copy |= order.has_copy;
        known.target_id = gains_target ? order.target_id : known.target_id;
        save_order(known);
        update_states(now_ms, actuator);
      }
      return;
    }
    order.target_id = known.is_cancelled() ? order.id : order.target_id;
    order.acknowledged_ms = known.acknowledged_ms;
    order.state = known.is_final() ? known.state : order.state;
    order.refusal = known.refusal;
    order.logged_key = known.logged_key;
    order.base_version = is_release(order.action) ? known.base_version : order.base_version;
    order.may_lack_release = known.may_lack_release;
  }
  has_lost_commits_ |= order.is_authentic;
  // Only a date could tell the remaining time of a restored override, so it is never sent.
  if (order.action == OrderAction::kOverride && order.state == OrderState::kPending) {
    order.state = OrderState::kUnknown;
  }
  // This boot's orders are later than any that it restores.
  const auto first_new = first_sent_times_ms_.lower_bound({actuator, 0});
  const auto last_new = first_sent_times_ms_.upper_bound({actuator, UINT32_MAX});
  int64_t shift = 0;
  for (auto reference = first_new; reference != last_new; ++reference) {
    shift = std::max(shift, int64_t{order.sequence} + 1 - entry.orders.at(reference->first.second).sequence);
  }
  for (auto reference = first_new; reference != last_new && shift > 0; ++reference) {
    StoredOrder& later = entry.orders.at(reference->first.second);
    later.sequence += shift;
    save_order(later);
    copy_due_ms_[reference->first] = 0;
  }
  write_order(order);
  extend_releases(now_ms, order);
  update_states(now_ms, actuator);
}

// A release by name that this boot took while it lacked `restored` ends that order too.
void OrderQueue::extend_releases(int64_t now_ms, const StoredOrder& restored) {
  const ActuatorId actuator = get_actuator(restored);
  const ActuatorOrders& entry = actuators_.at(actuator);
  if (is_release(restored.action) ||
      (restored.action == OrderAction::kOverride && now_ms >= restored.expires_at_ms)) {
    return;
  }
  for (const auto& [release, owner] : release_owners_) {
    if (release.first == actuator && is_same_author(owner, restored.author) &&
        !entry.is_released(restored.id)) {
      StoredOrder part = make_release_part(entry.orders.at(release.second), restored);
      part.sequence = entry.orders.at(release.second).sequence;
      add_new_order(std::move(part), first_sent_times_ms_.at(release));
    }
  }
}

// Its state follows with the next complete report, so that a part of one does not have it sent again.
void OrderQueue::acknowledge_lockout(ActuatorId actuator, uint32_t id, int64_t time_ms) {
  const auto insertion =
      actuators_[actuator].orders.try_emplace(id, StoredOrder{.id = id,
                                                              .site = actuator.site,
                                                              .actuator_index = actuator.index,
                                                              .action = OrderAction::kLockout,
                                                              .submitted_ms = time_ms,
                                                              .state = OrderState::kAcknowledged,
                                                              .is_authentic = false});
  if (StoredOrder& order = insertion.first->second; order.record_acknowledgement(time_ms)) {
    save_order(order);
  }
}

// A refusal counts only here, in the order of the log, since an earlier attempt may have been applied.
void OrderQueue::handle_outcome(int64_t now_ms, ActuatorId actuator, const Record& record) {
  const std::optional<OrderEvent> event = parse_order_outcome_record(record);
  if (!event) {
    return;
  }
  ActuatorOrders& entry = actuators_[actuator];
  if (event->outcome == OrderOutcome::kApplied && is_site_latch(event->order_id) &&
      !entry.orders.contains(event->order_id)) {
    latch_found_times_ms_[{actuator, event->order_id}] = now_ms;
    acknowledge_lockout(actuator, event->order_id, record.time_ms);
  }
  const auto found = entry.orders.find(event->order_id);
  if (found == entry.orders.end()) {
    return;
  }
  // The site knows only of the last override that its PLC has held.
  if (event->outcome == OrderOutcome::kRefusedOutdated && overrides_.may_have_acted(found->second)) {
    return;
  }
  if (record_outcome(record, event->outcome, found->second)) {
    save_order(found->second);
    // A lockout's state follows with the report, which would otherwise lack it and have it sent again.
    if (found->second.action != OrderAction::kLockout) {
      update_states(now_ms, actuator);
    }
  }
}

void OrderQueue::mark_release_logged(int64_t now_ms, ActuatorId actuator, const Record& record) {
  OrdersById& orders = actuators_[actuator].orders;
  const auto found = orders.find(get_low_half(record.amount));
  if (found == orders.end() || !is_release(found->second.action)) {
    return;
  }
  if (StoredOrder& release = found->second;
      release.logged_key == RecordKey{} || record.key < release.logged_key) {
    release.logged_key = record.key;
    release.base_version = get_high_half(record.amount);
    save_order(release);
    update_states(now_ms, actuator);
  }
}

void OrderQueue::handle_report(int64_t now_ms, ActuatorId actuator, const OrderReport& report) {
  ActuatorOrders& entry = actuators_[actuator];
  if (!entry.report || report.key > entry.report->key) {
    replace_report(actuator, report);
  }
  for (const uint32_t id : entry.acknowledge_orders(report)) {
    save_order(entry.orders.at(id));
  }
  update_states(now_ms, actuator);
  overrides_.record_progress(actuators_, actuator.site, std::min(now_ms, report.time_ms), report.key);
}

}  // namespace stormmesh

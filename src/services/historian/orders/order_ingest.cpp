// The methods of OrderQueue that acknowledge and restore orders from the sites' records and statuses.
#include <algorithm>

#include "core/protocol/order_log.h"
#include "core/protocol/planted_bug.h"
#include "services/historian/orders/active_orders.h"
#include "services/historian/orders/author_name.h"
#include "services/historian/orders/order_queue.h"
#include "services/historian/orders/order_records.h"
#include "services/historian/orders/order_table.h"
#include "services/historian/orders/undelivered_orders.h"

namespace stormmesh {
namespace {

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

// For an `order` that never acted.
void set_final_state(StoredOrder& order) {
  const OrderOutcome outcome = order.end.value_or(OrderEnd{}).outcome;
  if (outcome == OrderOutcome::kRefusedUntested) {
    order.refusal = "its site is in shadow mode, or its PLC has not passed --test-plc";
  } else if (outcome == OrderOutcome::kRefusedLocalLatch) {
    order.refusal = "only a person at the site can clear its local latch";
  }
  const OrderState state =
      outcome == OrderOutcome::kRefusedExpired ? OrderState::kExpired : OrderState::kSuperseded;
  order.state = order.refusal.empty() ? state : OrderState::kRefused;
}

bool precedes_hole_in_site_log(const StoredOrder& order, RecordStore& store) {
  const std::optional<RecordKey> hole_end = store.get_keys(order.site).find_last_hole_end();
  const std::optional<Record> next = hole_end ? store.find_record(order.site, *hole_end) : std::nullopt;
  return next && next->time_ms >= order.submitted_ms;
}

}  // namespace

void OrderQueue::handle_status(int64_t now_ms, SiteIndex site, int64_t time_ms, int64_t clock_lead_ms,
                               const Status& status, RecordKey stored_key) {
  if (!status.progress || status.progress->historian_boot == 0) {
    return;
  }
  const uint32_t epoch = status.progress->last_key.epoch;
  site_clocks_[site] = {epoch, time_ms - now_ms, clock_lead_ms};
  stored_keys_[site] = std::max(stored_keys_[site], stored_key);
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
    } else if (report->held.is_locked_out) {
      update_states(now_ms, entry->first);  // The site's clock may show which of two lockouts is the later.
    } else {
      adopt_override_end(entry->first);
    }
  }
}

void OrderQueue::close_undelivered_orders(int64_t now_ms,
                                          const std::function<RecordKey(SiteIndex)>& get_stored_key,
                                          const OrderView& view) {
  std::map<SiteIndex, std::vector<UndeliveredOrder>> site_orders;
  std::erase_if(closing_keys_, [&](const auto& item) {
    const auto& [actuator, id] = item.first;
    const StoredOrder* order = find_order(actuator, id);
    // A peer sends a lockout until a gateway's log shows what ends it.
    const auto awaits_copy = [](const StoredOrder& other) { return other.is_authentic && !other.has_copy; };
    const bool is_ready = item.second <= get_stored_key(actuator.site) &&
                          (is_covered(view, item.first) || view.is_current(actuator.site)) &&
                          !(has_peers() && order->action == OrderAction::kLockout &&
                            actuators_.at(actuator).find_successor(id, awaits_copy) != nullptr);
    if (is_ready && !order->is_final()) {
      site_orders[actuator.site].push_back({order, item.second});
    }
    return is_ready;
  });
  for (const auto& [site, orders] : site_orders) {
    const std::set<uint32_t> doubtful_ids = find_doubtful_orders(database_, site, orders);
    Transaction transaction(database_);
    std::set<ActuatorId> actuators;
    for (const UndeliveredOrder& undelivered : orders) {
      const ActuatorId actuator = *actuators.insert(get_actuator(*undelivered.order)).first;
      StoredOrder& order = actuators_.at(actuator).orders.at(undelivered.order->id);
      // A peer may learn of a link, or of a target that only the site has logged, after it has sent the
      // lockout.
      const auto is_linked = [](const StoredOrder& other) {
        return other.successor_id != 0 || !other.is_authentic;
      };
      if (doubtful_ids.contains(order.id) ||
          (has_peers() && order.action == OrderAction::kLockout &&
           (is_linked(order) || actuators_.at(actuator).find_successor(order.id, is_linked) != nullptr))) {
        record_outcome(actuator, {{order.id, OrderOutcome::kEndedUnknown}, undelivered.end_key, now_ms});
      } else {
        set_final_state(order);
        save_order(order);
      }
    }
    for (const ActuatorId actuator : actuators) {
      update_states(now_ms, actuator);
    }
    transaction.commit();
  }
}

// An order that has left the PLC gets a more exact end only if its site logs one.
void OrderQueue::replace_report(ActuatorId actuator, const OrderReport& report) {
  ActuatorOrders& entry = actuators_.at(actuator);
  std::vector<uint32_t> ids = entry.list_held_ids();
  // Outcomes can overtake the report that precedes them.
  std::ranges::copy_if(entry.list_unended_latches(), std::back_inserter(ids), [&](uint32_t id) {
    const LoggedOutcome* applied = entry.outcomes.find_outcome(id, OrderOutcome::kApplied);
    return applied != nullptr && applied->key < report.key;
  });
  for (const uint32_t id : ids) {
    if (!report.held.contains(id) && entry.outcomes.find_end(id) == nullptr &&
        !(is_local_latch_id(id) && is_every_slot_used(report.held))) {
      record_outcome(actuator, {{id, OrderOutcome::kEndedUnknown}, report.key, report.time_ms});
    }
  }
  entry.report = report;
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
      } else if (!entry.get_held_orders().contains(order.id) && entry.get_held_orders().version != 0 &&
                 precedes_hole_in_site_log(order, store)) {
        order.is_authentic = false;
        order.state = order.is_final() ? order.state : OrderState::kUnknown;
        save_order(order);
        copy_due_ms_.erase({actuator, order.id});
        update_states(now_ms, actuator);
      }
    }
  }
}

// Every boot may be on an old disk, of which a missing gateway may be the only witness.
void OrderQueue::mark_unverified_orders(bool lacks_gateway) {
  lacks_gateway_ = lacks_gateway;
  has_held_orders_ = false;
  if (!lacks_gateway) {
    name_release_ids_.clear();
  }
  for (auto& [actuator, entry] : actuators_) {
    for (const uint32_t id : entry.get_held_orders().ids) {
      const auto found = entry.orders.find(id);
      if (found == entry.orders.end()) {
        continue;
      }
      StoredOrder& order = found->second;
      has_held_orders_ = true;
      const bool may_lack_release =
          is_cut_off_ || (order.action == OrderAction::kLockout && lacks_gateway && !is_new(actuator, id));
      if (std::exchange(order.may_lack_release, may_lack_release) != may_lack_release) {
        save_order(order);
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

void OrderQueue::handle_received_record(int64_t now_ms, SiteIndex site, const Record& logged_record) {
  unanswered_copy_counts_.clear();
  const ActuatorId actuator{site, static_cast<uint8_t>(logged_record.asset)};
  Record record = logged_record;
  if (const auto entry = actuators_.find(actuator);
      entry != actuators_.end() &&
      (record.kind == RecordKind::kOrderState || record.kind == RecordKind::kOrderOutcome)) {
    record.amount = pack_halves(get_high_half(record.amount), entry->second.outcomes.identify_local_latch(
                                                                  get_low_half(record.amount), record.key,
                                                                  record.kind == RecordKind::kOrderState));
  }
  if (record.kind == RecordKind::kOrderState && has_actuator(site, record.asset)) {
    if (record.value > 0) {
      actuators_[actuator].override_report = record;
    }
    // A restart may separate the records of one report, so each acknowledges its own order.
    if (const std::optional<OrderStatePart> part = parse_order_state_record(record); part && part->id != 0) {
      if (part->is_locked_out) {
        add_unknown_lockout(now_ms, actuator, part->id, record.time_ms);
      }
      record_outcome(actuator, {{part->id, OrderOutcome::kApplied}, record.key, record.time_ms});
    }
    if (const std::optional<OrderReport> report = reports_.add_record(actuator, record)) {
      handle_report(now_ms, actuator, *report);
    }
  } else if (record.kind == RecordKind::kOrderOutcome && has_actuator(site, record.asset)) {
    if (const std::optional<OrderEvent> event = parse_order_outcome_record(record)) {
      handle_outcome(now_ms, actuator, {*event, record.key, record.time_ms});
    }
  } else if (record.kind == RecordKind::kBoot && record.key.epoch > 1 && catalogue_[site].is_gateway) {
    next_renewal_ms_ = 0;  // Its disk may have lost the copies.
  }
}

void OrderQueue::handle_stored_record(int64_t now_ms, SiteIndex site, const Record& record,
                                      RecordStore& store) {
  stored_keys_[site] = std::max(stored_keys_[site], record.key);
  if (record.kind == RecordKind::kOrderCopy) {
    handle_copy(now_ms, site, record, std::bind_front(&RecordStore::find_record, &store, site));
  } else if (record.kind == RecordKind::kOrder && has_actuator(site, record.asset)) {
    handle_logged_order(now_ms, site, record, store);
  } else if (has_actuator(site, record.asset)) {
    acknowledge_old_release({site, static_cast<uint8_t>(record.asset)}, record);
  }
  // It may not have been received by this boot, and its parts may have arrived out of order.
  handle_received_record(now_ms, site, record);
}

// Up to 839d36b a site logged no outcomes. A new version without one, after a release's receipt, stands for
// it.
void OrderQueue::acknowledge_old_release(ActuatorId actuator, const Record& record) {
  const auto found = release_receipts_.find(actuator);
  if (found == release_receipts_.end()) {
    return;
  }
  const ReleaseReceipt receipt = found->second;
  const std::optional<OrderStatePart> part = parse_order_state_record(record);
  // A new PLC whose local latch is set has another version too, and only a site that logs outcomes has that
  // id.
  if (record.kind == RecordKind::kOrderOutcome || !part || is_local_latch_id(part->id) ||
      (part->version == 0 && receipt.base_version != 0) ||
      (part->id != 0 && part->id == receipt.target_id && part->version != receipt.base_version)) {
    release_receipts_.erase(found);
  } else if (record.key > receipt.key && part->version != receipt.base_version &&
             part->index + 1 == part->count) {
    record_outcome(actuator, {{receipt.id, OrderOutcome::kApplied}, record.key, record.time_ms});
    release_receipts_.erase(found);
  }
}

void OrderQueue::handle_copy(int64_t now_ms, SiteIndex gateway, const Record& record,
                             const RecordFinder& find_record) {
  std::optional<StoredOrder> copy = read_order_copy(record, find_record, options_.keys.copy_key);
  if (!copy || !has_actuator(copy->site, copy->actuator_index)) {
    return;
  }
  const ActuatorId actuator = get_actuator(*copy);
  copy_index_.add_copy(gateway, record.key, *copy);
  if (const StoredOrder* known = find_order(actuator, copy->id);
      known != nullptr && known->state == OrderState::kPending && known->action == OrderAction::kLockout) {
    copy->has_copy = copy_index_.count_copies(*copy) >= count_required_copies(catalogue_);
  }
  if (copy->successor_id != 0) {
    link_successor(actuator, copy->id, copy->successor_id, false);
  }
  restore_order(now_ms, *copy);
  if (find_order(actuator, copy->id)->has_copy) {
    copy_due_ms_.erase({actuator, copy->id});
  }
}

void OrderQueue::handle_logged_order(int64_t now_ms, SiteIndex site, const Record& record,
                                     RecordStore& store) {
  std::optional<StoredOrder> order = read_logged_order(site, record, store);
  if (!order) {
    return;
  }
  const ActuatorId actuator = get_actuator(*order);
  if (is_release(order->action)
          ? is_bug_planted("date_release_by_receipt")
          : order->action == OrderAction::kLockout && is_bug_planted("acknowledge_before_latch")) {
    record_outcome(actuator, {{order->id, OrderOutcome::kApplied}, record.key, record.time_ms - 1});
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
  if (is_release(order->action)) {
    release_receipts_[actuator] = {record.key, order->id, order->target_id, get_high_half(record.amount)};
  }
  restore_order(now_ms, std::move(*order));
}

void OrderQueue::restore_order(int64_t now_ms, StoredOrder order) {
  const ActuatorId actuator = get_actuator(order);
  ActuatorOrders& entry = actuators_[actuator];
  if (const auto found = entry.orders.find(order.id); found != entry.orders.end()) {
    StoredOrder& known = found->second;
    if (known.is_authentic || (!order.is_authentic && !known.author.empty())) {
      merge_order(now_ms, known, order);
      return;
    }
    if (order.action == OrderAction::kLockout && known.target_id != order.target_id) {
      link_successor(actuator, known.target_id, order.id, false);
    }
    order.acknowledged_ms = known.acknowledged_ms;
    order.state = known.state;
    order.refusal = known.refusal;
    order.may_lack_release = known.may_lack_release;
  }
  has_lost_commits_ |= order.is_authentic;
  if (order.action == OrderAction::kOverride && order.state == OrderState::kPending) {
    disown_override(order);
  }
  // The historian that took it has withdrawn the earlier ones. The id decides between two that were taken at
  // once. Without peers, this boot's own is the latest.
  for (const StoredOrder* other : entry.list_pending_overrides()) {
    if (order.is_authentic && order.action == OrderAction::kOverride && other->base_version != kPeerVersion &&
        std::pair(other->sequence, other->id) < std::pair(order.sequence, order.id) &&
        (has_peers() || !is_new(actuator, other->id))) {
      withdraw_override(*other);
    }
  }
  // A gateway that was dead may return a lockout after its release. Without peers it was given before this
  // boot. The date proves nothing, and only spares one of a historian that is being added.
  const auto release = name_release_ids_.find({actuator, normalise_author(order.author)});
  const bool is_released = !has_peers() && release != name_release_ids_.end() && order.is_authentic &&
                           order.action == OrderAction::kLockout && !entry.orders.contains(order.id) &&
                           order.submitted_ms < options_.boot_ms;
  const uint32_t id = order.id;
  write_order(now_ms, std::move(order));
  if (is_released && !entry.has_successor(id)) {
    link_successor(actuator, id, release->second, true);
  }
  update_states(now_ms, actuator);
}

void OrderQueue::add_unknown_lockout(int64_t now_ms, ActuatorId actuator, uint32_t id, int64_t time_ms) {
  if (find_order(actuator, id) == nullptr) {
    write_order(now_ms, {.id = id,
                         .site = actuator.site,
                         .actuator_index = actuator.index,
                         .action = OrderAction::kLockout,
                         .submitted_ms = time_ms,
                         .state = OrderState::kAcknowledged,
                         .acknowledged_ms = time_ms,
                         .is_authentic = false});
  }
}

void OrderQueue::record_outcome(ActuatorId actuator, const LoggedOutcome& logged) {
  ActuatorOrders& entry = actuators_[actuator];
  if (entry.outcomes.add_outcome(logged)) {
    write_order_outcome(database_, actuator, logged);
    if (const auto found = entry.orders.find(logged.order_id); found != entry.orders.end()) {
      entry.outcomes.annotate_order(found->second);
      entry.index_order(found->second);
    }
  }
}

void OrderQueue::handle_outcome(int64_t now_ms, ActuatorId actuator, const LoggedOutcome& logged) {
  ActuatorOrders& entry = actuators_[actuator];
  if (is_site_latch(logged.order_id)) {
    add_unknown_lockout(now_ms, actuator, logged.order_id, logged.time_ms);
  }
  if (logged.outcome == OrderOutcome::kApplied) {
    entry.last_applied_key = std::max(entry.last_applied_key, logged.key);
    // An override that has waited follows this historian's earlier orders, but not a local latch or another's
    // order.
    const StoredOrder* order = entry.find_order(logged.order_id);
    if (order == nullptr && has_peers() && logged.key > unknown_executions_[actuator].key) {
      unknown_executions_[actuator] = logged;
    }
    const bool is_expected = order != nullptr && order->is_authentic &&
                             (order->action != OrderAction::kOverride || order->is_final() ||
                              (order->state == OrderState::kPending && !order->is_sent_by_peer()) ||
                              entry.sent_override_ids.contains(order->id));
    const StoredOrder* waiting = entry.find_order(entry.waiting_override_id);
    const LoggedOutcome* known = entry.outcomes.find_outcome(logged.order_id, OrderOutcome::kApplied);
    const bool is_repeat = known != nullptr && known->key < logged.key;
    if (!is_expected && !is_repeat && waiting != nullptr && waiting->state == OrderState::kPending &&
        logged.key > waiting->start_key &&
        (waiting->base_version == kUnboundVersion || !entry.is_waiting_override_new)) {
      withdraw_override(*waiting);
    }
  }
  record_outcome(actuator, logged);
  if (is_known_end(logged.outcome)) {  // The record of its start may be lost.
    record_outcome(actuator, {{logged.order_id, OrderOutcome::kApplied}, logged.key, logged.time_ms});
  }
  update_states(now_ms, actuator);
}

void OrderQueue::handle_report(int64_t now_ms, ActuatorId actuator, const OrderReport& report) {
  const ActuatorOrders& entry = actuators_[actuator];
  // A report can overtake the release of an earlier local latch with its id, and then gets another when it is
  // stored.
  if (!entry.report || report.key > entry.report->key ||
      (report.key == entry.report->key && is_local_latch_id(entry.report->held.ids[0]) &&
       is_local_latch_id(report.held.ids[0]) && report.held != entry.report->held)) {
    replace_report(actuator, report);
  }
  update_states(now_ms, actuator);
}

}  // namespace stormmesh

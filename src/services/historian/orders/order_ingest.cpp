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
  record_expiry_keys(std::min(now_ms, time_ms), site, status.progress->last_key);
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
      replace_report(entry->first, {report->key, time_ms, {}}, false);
      update_states(now_ms, entry->first);
    }
  }
}

// `time_ms` is the earlier of a message's date, which may be ahead, and its arrival, which may be late.
void OrderQueue::record_expiry_keys(int64_t time_ms, SiteIndex site, RecordKey last_key) {
  for (auto entry = actuators_.lower_bound({site, 0}); entry != actuators_.end() && entry->first.site == site;
       ++entry) {
    for (const auto& [id, order] : entry->second.orders) {
      if (order.action == OrderAction::kOverride && !order.acknowledged_ms &&
          time_ms >= order.expires_at_ms) {
        expiry_keys_.try_emplace({entry->first, id}, last_key);
      }
    }
  }
}

void OrderQueue::resolve_unknown_overrides(const std::function<RecordKey(SiteIndex)>& get_stored_key) {
  for (auto& [reference, key] : expiry_keys_) {
    StoredOrder& order = actuators_.at(reference.first).orders.at(reference.second);
    if (!key || order.state != OrderState::kUnknown || *key > get_stored_key(order.site)) {
      continue;
    }
    key.reset();
    if (!may_have_acted(order)) {
      Transaction transaction(database_);
      order.state = OrderState::kExpired;
      write_order_row(database_, order);
      transaction.commit();
    }
  }
}

// A site makes an order's receipt durable before it commands the setting.
bool OrderQueue::may_have_acted(const StoredOrder& order) const {
  const auto start = submission_keys_.find({get_actuator(order), order.id});
  const RecordKey start_key = start != submission_keys_.end() ? start->second : RecordKey{};
  const auto is_receipt_or_loss = [&](const RecordRow& row) {
    const Record& record = row.stored.record;
    if (record.kind == RecordKind::kOrder && !row.is_damaged()) {
      return get_low_half(record.amount) == order.id;
    }
    const bool is_intact_boot = record.kind == RecordKind::kBoot && record.detail == 0;
    return !is_intact_boot && record.key > start_key;
  };
  constexpr uint32_t kKindBits = 1U << static_cast<int>(RecordKind::kOrder) |
                                 1U << static_cast<int>(RecordKind::kBoot) |
                                 1U << static_cast<int>(RecordKind::kGap);
  return std::ranges::any_of(database_.get_records().read_newest_rows(order.site, kMaxRecordCount, kKindBits),
                             is_receipt_or_loss);
}

void OrderQueue::cancel_pending_overrides(ActuatorId actuator) {
  for (auto& [id, order] : actuators_.at(actuator).orders) {
    if (order.action == OrderAction::kOverride && order.state == OrderState::kPending) {
      order.target_id = id;
      write_order_row(database_, order);
      copy_due_ms_[{actuator, id}] = 0;
    }
  }
}

// A site refuses the overrides that precede the end of its latch. One that returns with an empty module may
// have lost that time with its disk.
void OrderQueue::replace_report(ActuatorId actuator, const OrderReport& report, bool is_same_boot) {
  ActuatorOrders& entry = actuators_.at(actuator);
  const uint32_t held_id = entry.get_held_orders().ids[0];
  if (!is_same_boot && report.held == OrderSet{} && is_site_latch(held_id) &&
      !OrderLineage(entry.orders).is_released(held_id)) {
    cancel_pending_overrides(actuator);
  }
  entry.report = report;
  write_order_report(database_, actuator, report);
}

// Replicas that have evicted records can leave the store with an old order and without its release.
void OrderQueue::retire_outdated_copies(int64_t now_ms, RecordStore& store,
                                        const std::function<bool(SiteIndex)>& is_complete) {
  suspended_orders_.clear();
  for (auto& [actuator, entry] : actuators_) {
    for (auto& [id, order] : entry.orders) {
      if (!order.is_authentic || !entry.is_live(order) || is_new(actuator, id) ||
          !copy_index_.are_copies_outdated(order, store)) {
        continue;
      }
      if (!is_complete(actuator.site)) {
        suspended_orders_.emplace(actuator, id);
      } else if (order.state == OrderState::kPending && entry.get_held_orders().version != 0 &&
                 precedes_hole_in_site_log(order, store)) {
        order.is_authentic = false;
        write_order_row(database_, order);
        copy_due_ms_.erase({actuator, id});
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
        write_order_row(database_, lockout);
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
  int64_t last_sequence = 0;
  for (const auto& [id, other] : actuators_[actuator].orders) {
    last_sequence = std::max<int64_t>(last_sequence, other.is_authentic ? other.sequence : 0);
  }
  order->sequence = std::min<int64_t>(order->sequence, last_sequence + kMaxSequenceLead);
  restore_order(now_ms, std::move(*order));
}

void OrderQueue::restore_order(int64_t now_ms, StoredOrder order) {
  const ActuatorId actuator = get_actuator(order);
  ActuatorOrders& entry = actuators_[actuator];
  if (const auto found = entry.orders.find(order.id); found != entry.orders.end()) {
    StoredOrder& known = found->second;
    if (known.is_authentic || (!order.is_authentic && !known.author.empty())) {
      const bool gains_target =
          is_lost_target(entry.orders, known, order.target_id) ||
          (order.is_cancelled() && known.action == OrderAction::kOverride && !known.is_cancelled());
      const uint32_t sequence = std::max(known.sequence, order.has_copy ? order.sequence : 0);
      if (gains_target || (order.has_copy && !known.has_copy) || sequence != known.sequence) {
        known.sequence = sequence;
        known.has_copy |= order.has_copy;
        known.target_id = gains_target ? order.target_id : known.target_id;
        write_order_row(database_, known);
        if (gains_target && known.is_cancelled() && known.is_authentic && !order.has_copy) {
          copy_due_ms_[{actuator, known.id}] = 0;
        }
        update_states(now_ms, actuator);
      }
      return;
    }
    order.target_id = known.is_cancelled() ? order.id : order.target_id;
    order.acknowledged_ms = known.acknowledged_ms;
    order.logged_key = known.logged_key;
    order.logged_base_version = known.logged_base_version;
    order.may_lack_release = known.may_lack_release;
  }
  has_lost_commits_ |= order.is_authentic;
  // Only a date could tell the remaining time of a restored override, so it is never sent.
  if (order.action == OrderAction::kOverride && order.is_authentic) {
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
    write_order_row(database_, later);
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
        !OrderLineage(entry.orders).is_released(restored.id)) {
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
    write_order_row(database_, order);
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
    release.logged_base_version = get_high_half(record.amount);
    write_order_row(database_, release);
    update_states(now_ms, actuator);
  }
}

void OrderQueue::handle_report(int64_t now_ms, ActuatorId actuator, const OrderReport& report) {
  ActuatorOrders& entry = actuators_[actuator];
  record_expiry_keys(std::min(now_ms, report.time_ms), actuator.site, report.key);
  if (!entry.report || report.key > entry.report->key) {
    replace_report(actuator, report, entry.report && entry.report->key.epoch == report.key.epoch);
  }
  for (const uint32_t id : entry.acknowledge_orders(report)) {
    write_order_row(database_, entry.orders.at(id));
  }
  update_states(now_ms, actuator);
}

}  // namespace stormmesh

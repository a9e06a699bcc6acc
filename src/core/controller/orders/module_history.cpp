#include "core/controller/orders/module_history.h"

#include <algorithm>
#include <cstdlib>

#include "core/protocol/order_log.h"

namespace stormmesh {

void ModuleHistory::store_orders(const OrderSet& held) {
  may_be_released_ = may_be_released_ && held.version == previous_.version;
  may_have_missed_latch_ &= held.ids[0] == 0;
  previous_ = held;
  if (held.is_locked_out && held.ids[0] != 0 && held.ids[0] == unflagged_site_latch_id_) {
    previous_.ids[0] |= kSiteLatchFlag;
  }
}

void ModuleHistory::recall_missing_records() {
  may_be_released_ |= !is_loss_logged_;
  may_have_missed_latch_ = true;
}

void ModuleHistory::recall_unreadable_records() {
  recall_missing_records();
  const auto is_operator_lockout = [](uint32_t id) { return id != 0 && !is_site_latch(id); };
  if (!previous_.is_locked_out || std::ranges::none_of(previous_.ids, is_operator_lockout)) {
    previous_ = {};
  }
}

void ModuleHistory::recall_record(const Record& record, uint32_t counter_offset_ms) {
  has_boot_stored_words_ = record.kind == RecordKind::kOrder || record.kind == RecordKind::kLatch ||
                           (has_boot_stored_words_ && record.kind != RecordKind::kBoot);
  if (record.kind == RecordKind::kBoot && record.detail != 0) {
    recall_missing_records();
  } else if (record.kind == RecordKind::kOrderState) {
    recall_report(record, counter_offset_ms);
  } else if (record.kind == RecordKind::kCommand && previous_.is_locked_out && may_be_released_ &&
             may_have_missed_latch_) {
    // No setting is commanded under a latch or before its repair, so the missing records held its end.
    previous_ = {};
  } else if (record.kind == RecordKind::kOrder && is_release(OrderAction{record.detail})) {
    record_release(get_high_half(record.amount));
    // Up to 12c0ac0, a release had no base version and left the latched layout.
    if (get_high_half(record.amount) == 0) {
      previous_ = {};
    }
  }
}

void ModuleHistory::recall_report(const Record& record, uint32_t counter_offset_ms) {
  const std::optional<OrderStatePart> part = parse_order_state_record(record);
  // Up to 12c0ac0, a report did not tell an operator's latch from a site's.
  if (!part || record.detail < kUnlockedDetail) {
    previous_ = {};
    return;
  }
  // An open latch is reported before its repair.
  is_loss_logged_ = part->version == 0 && previous_.is_locked_out;
  if (is_loss_logged_) {
    return;
  }
  if (part->is_locked_out && part->id == part->version % kMaxOrderId + 1) {
    unflagged_site_latch_id_ = part->id;
  }
  // An unlatched version is the counter at its command, which the first report follows within a few samples.
  if (part->version != previous_.version) {
    const uint32_t delay_ms = static_cast<uint32_t>(record.time_ms) + counter_offset_ms - part->version;
    has_counter_offset_changed_ =
        has_boot_stored_words_ &&
        std::abs(int64_t{static_cast<int32_t>(delay_ms)}) > 2 * kActionPeriod.count();
  }
  OrderSet held = part->index > 0 && part->version == previous_.version
                      ? previous_
                      : OrderSet{.version = part->version, .is_locked_out = part->is_locked_out};
  held.ids[std::min<size_t>(held.count_ids(), part->index)] = part->id;
  store_orders(held);
  record_report(held);
  is_site_latch_last_logged_ =
      held.ids[0] == 0 ? is_site_latch_last_logged_ : is_site_latch(previous_.ids[0]);
}

void ModuleHistory::recall_site_latch_end(const Sample& sample, uint8_t actuator_index) {
  const ActuatorReading& reading = sample.actuators[actuator_index];
  const bool has_lost_end = is_site_latch_last_logged_ && reading.orders == OrderRegisters{};
  site_latch_end_ms_ = has_lost_end ? sample.time_ms : read_site_latch_end_ms(sample, reading);
  may_have_missed_latch_ &= reading.orders == OrderRegisters{} && reading.last_key != RecordKey{};
}

std::optional<ReceivedOrder> ModuleHistory::observe_sample(const Sample& sample, uint8_t actuator_index,
                                                           bool has_counter_restarted) {
  OrderSet held = read_order_set(sample.actuators[actuator_index]);
  has_counter_restarted_ =
      has_counter_restarted || (has_counter_restarted_ && held.version == previous_.version);
  const std::optional<ReceivedOrder> repair =
      find_repair(sample, actuator_index, previous_, may_be_released_, has_counter_restarted_);
  if (repair && repair->ends_site_latch()) {
    site_latch_end_ms_ = sample.time_ms;
    has_unreported_latch_ = !is_latch_logged_ && previous_.version != 0;
  } else if (repair && repair->order.action == OrderAction::kLockout) {
    if (!held.is_locked_out) {
      return repair;
    }
    const OrderRegisters lockouts = repair->get_repaired_lockouts();
    std::copy(lockouts.words.begin() + 1, lockouts.words.end(), held.ids.begin() + 1);
  }
  store_orders(held);
  return repair;
}

}  // namespace stormmesh

#include "core/controller/orders/order_reporter.h"

#include <algorithm>

#include "core/protocol/order_log.h"
#include "core/protocol/planted_bug.h"

namespace stormmesh {
namespace {

// The ring holds a week, so it always has the state of a lockout of any age for a historian's refill.
constexpr int64_t kReportPeriodMs = 86'400'000;
// Bounds the records that replays of old orders can cause.
constexpr int64_t kMinReportIntervalMs = 60'000;
// Of one change: a start and an end for each slot, the override, the last order and the local latch.
constexpr size_t kMaxOutcomeCount = 2 * (kMaxLockoutCount + 3);

bool is_operator_lockout(const OrderSet& held, uint32_t id) {
  return held.is_locked_out && id != 0 && !is_site_latch(id);
}

std::optional<OrderOutcome> find_override_end(const OrderRegisters& registers) {
  switch (registers.override_state) {
    case OverrideState::kExpired:
      return OrderOutcome::kExpired;
    case OverrideState::kEndedByLocalLatch:
      return OrderOutcome::kEndedByLocalLatch;
    case OverrideState::kEndedByRestart:
      return OrderOutcome::kEndedByPlcRestart;
    default:
      return std::nullopt;
  }
}

}  // namespace

void OrderReporter::replay_report(const Record& record) {
  const std::optional<OrderStatePart> part = parse_order_state_record(record);
  // Up to 12c0ac0, a report did not tell an operator's latch from a site's.
  if (!part || record.detail < kUnlockedDetail) {
    logged_ = {};
    return;
  }
  if (part->version == 0 &&
      std::ranges::any_of(logged_.ids, [&](uint32_t id) { return is_operator_lockout(logged_, id); })) {
    // Otherwise the boot that reported an empty PLC could not read the report before.
    lost_bits_ = may_lack_records_ ? lost_bits_ : UINT8_MAX;
    return;
  }
  if (part->index == 0 || part->version != logged_.version) {
    logged_ = {.version = part->version, .is_locked_out = part->is_locked_out};
  }
  logged_.ids[std::min<size_t>(logged_.count_ids(), part->index)] = part->id;
  lost_bits_ = 0;
  may_lack_records_ = false;
}

void OrderReporter::replay_record(const Record& record) {
  if (record.kind == RecordKind::kOrderState) {
    replay_report(record);
    has_unseen_override_ = false;
  } else if (record.kind == RecordKind::kLatch && CommandKind{record.detail} == CommandKind::kOverride) {
    record_unseen_override();
  } else if (record.kind == RecordKind::kOrderOutcome &&
             OrderOutcome{record.detail} == OrderOutcome::kApplied) {
    // After a later order, the version outdates the overrides that precede the latch.
    const uint32_t id = get_low_half(record.amount);
    local_latch_count_ = is_local_latch_id(id) ? static_cast<uint16_t>(id) : 0;
  } else if (record.kind == RecordKind::kCommand && may_lack_records_ && lost_bits_ == 0 &&
             logged_.is_locked_out) {
    // No setting is commanded under a lockout or before its restoration, so the missing records held its end.
    logged_ = {};
  }
}

void OrderReporter::recall_lockouts(std::span<const uint32_t> ids, const OrderRegisters& registers) {
  const auto is_missing = [&](uint32_t id) {
    return id != 0 && !is_site_latch(id) && !logged_.contains(id) && !registers.holds_lockout(id);
  };
  if (std::ranges::none_of(ids, is_missing)) {
    return;
  }
  // The stored report is the newer one, so the log's other ids have ended.
  OrderSet recalled{.version = logged_.version, .is_locked_out = true};
  std::ranges::copy_if(ids, recalled.ids.begin(), [&](uint32_t id) {
    return is_missing(id) || logged_.contains(id) || registers.holds_lockout(id);
  });
  logged_ = recalled;
  lost_bits_ = 0;
}

uint32_t OrderReporter::find_lost_lockout(const OrderRegisters& registers) {
  // The missing records may hold releases, but not those of a PLC that has executed no order, or whose last
  // order put one of these lockouts into a free slot, as a restoration does.
  const bool is_last_order_logged =
      logged_.contains(registers.last_order_id) && registers.ended_order_id == 0;
  if (may_lack_records_ && lost_bits_ == 0 && registers.last_order_id != 0 && !is_last_order_logged) {
    return 0;
  }
  uint32_t lost_id = 0;
  for (size_t index = 0; const uint32_t id : logged_.ids) {
    if (is_operator_lockout(logged_, id) && !registers.holds_lockout(id) && id != registers.ended_order_id) {
      lost_bits_ |= 1U << index;
      lost_id = lost_id != 0 ? lost_id : id;
    }
    ++index;
  }
  return std::ranges::count(registers.lockout_ids, 0U) > 0 && !is_bug_planted("forget_lost_lockout") ? lost_id
                                                                                                     : 0;
}

void OrderReporter::request_report() {
  is_report_requested_ = true;
  report_due_ms_ = std::min(report_due_ms_, reported_ms_ + kMinReportIntervalMs);
}

bool OrderReporter::log_changes(const Sample& sample, uint8_t actuator_index, bool is_restoring,
                                EventLog& log) {
  const ActuatorReading& reading = sample.actuators[actuator_index];
  if (!reading.has_control_block) {
    is_report_requested_ = false;
    return false;
  }
  const OrderSet held = is_restoring ? OrderSet{} : read_order_set(reading);
  const bool has_changed = is_restoring ? !is_loss_reported_ : held != logged_ || is_loss_reported_;
  if ((!has_changed && sample.time_ms < report_due_ms_) ||
      log.get_free_count() <= kMaxOutcomeCount + kMaxLockoutCount) {
    return false;
  }
  report_sequence_ = 0;
  if (has_changed && !is_restoring) {
    log_outcomes(sample, actuator_index, log);
  }
  RecordKey first_key;
  for (size_t id_index = 0; id_index < std::max<size_t>(1, held.count_ids()); ++id_index) {
    Record record = make_order_state_record(sample.time_ms, actuator_index, held, id_index);
    if (!held.is_locked_out && held.ids[0] != 0) {
      record.value = static_cast<float>(reading.orders.override_end_ms - sample.time_ms) / 1000;
    }
    const std::optional<RecordKey> key = log.append(record);
    if (!key) {
      return false;
    }
    first_key = id_index == 0 ? *key : first_key;
  }
  is_loss_reported_ = is_restoring;
  is_report_requested_ = false;
  reported_ms_ = sample.time_ms;
  report_due_ms_ = held == OrderSet{} ? INT64_MAX : sample.time_ms + kReportPeriodMs;
  if (!is_restoring) {
    logged_ = held;
    report_sequence_ = first_key.sequence;
    last_order_id_ = reading.orders.last_order_id;
    local_latch_count_ = reading.orders.local_latch_count;
    lost_bits_ = 0;
    may_lack_records_ = false;
  }
  return true;
}

// Each order's start precedes its end. A boot that finds a change may repeat outcomes.
void OrderReporter::log_outcomes(const Sample& sample, uint8_t actuator_index, EventLog& log) const {
  const OrderRegisters& registers = sample.actuators[actuator_index].orders;
  const auto append_event = [&](uint32_t id, OrderOutcome outcome, uint32_t cause_id = 0) {
    if (id != 0) {
      log.append(make_order_outcome_record(sample.time_ms, actuator_index, {id, outcome, cause_id}));
    }
  };
  const bool has_new_order = registers.last_order_id != last_order_id_;
  const uint32_t running_id = registers.get_running_override_id();
  const std::optional<OrderOutcome> override_end = find_override_end(registers);
  const bool has_new_latch =
      registers.local_latch_count != local_latch_count_ && registers.local_latch_count != 0;
  const uint32_t latch_id = get_local_latch_id(registers);

  if (has_new_order && !logged_.contains(registers.last_order_id)) {
    append_event(registers.last_order_id, OrderOutcome::kApplied);
  }
  for (const uint32_t id : registers.lockout_ids) {
    append_event(id != registers.last_order_id && !logged_.contains(id) ? id : 0, OrderOutcome::kApplied);
  }
  append_event(running_id != registers.last_order_id && !logged_.contains(running_id) ? running_id : 0,
               OrderOutcome::kApplied);
  append_event(has_new_latch && !logged_.contains(latch_id) ? latch_id : 0, OrderOutcome::kApplied);

  if (has_new_order || logged_.contains(registers.ended_order_id)) {
    const bool is_replaced =
        registers.holds_lockout(registers.last_order_id) || registers.last_order_id == registers.override_id;
    append_event(registers.ended_order_id, is_replaced ? OrderOutcome::kReplaced : OrderOutcome::kReleased,
                 registers.last_order_id);
  }
  if (override_end && (logged_.contains(registers.override_id) ||
                       (has_new_order && registers.last_order_id == registers.override_id))) {
    append_event(registers.override_id, *override_end);
  }
  // A report of four lockouts has no space for the local latch.
  const bool may_omit_latch = logged_.count_ids() == kMaxLockoutCount && registers.local_latch_count != 0;
  if ((has_new_latch || may_omit_latch) && !registers.is_latched_locally && !logged_.contains(latch_id)) {
    append_event(latch_id, OrderOutcome::kReleased);
  }
  for (size_t index = 0; const uint32_t id : logged_.ids) {
    const bool was_lost = (lost_bits_ >> index++ & 1U) != 0;
    if (registers.holds_lockout(id)) {
      append_event(was_lost ? id : 0, OrderOutcome::kRestored);
    } else if (is_site_latch(id)) {
      append_event(registers.is_latched_locally && id == latch_id ? 0 : id, OrderOutcome::kReleased);
    } else if (id != running_id && id != registers.ended_order_id &&
               !(override_end && id == registers.override_id)) {
      append_event(id, OrderOutcome::kEndedUnknown);
    }
  }
}

std::optional<StatusEntry> OrderReporter::find_report_entry(SiteIndex site, uint8_t actuator_index,
                                                            uint32_t epoch) const {
  if (logged_ == OrderSet{} || report_sequence_ == 0) {
    return std::nullopt;
  }
  return StatusEntry{site, reported_ms_, HeldOrders{actuator_index, {epoch, report_sequence_}, logged_}};
}

}  // namespace stormmesh

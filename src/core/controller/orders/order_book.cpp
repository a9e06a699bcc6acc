#include "core/controller/orders/order_book.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstdlib>
#include <utility>

#include "core/controller/disk_reads.h"
#include "core/protocol/order_log.h"
#include "core/protocol/planted_bug.h"

namespace stormmesh {
namespace {

// The ring holds a week, so it always has the state of a lockout of any age for a historian's refill.
constexpr int64_t kReportPeriodMs = 86'400'000;
// Bounds the records that replays of old orders can cause.
constexpr int64_t kMinReportIntervalMs = 60'000;
constexpr int64_t kRepairTimeoutMs = 60'000;

using AuthorWords = std::array<int64_t, kMaxAuthorSize / sizeof(int64_t)>;

bool append_order(const ReceivedOrder& received, int64_t time_ms, EventLog& log) {
  const Order& order = received.order;
  const auto words = std::bit_cast<AuthorWords>(order.author);
  const auto append_word = [&](uint8_t detail, int64_t word) {
    return log.append({{}, time_ms, RecordKind::kAuthor, detail, order.actuator_index, 0, word}).has_value();
  };
  // The order's own record goes last, so that a torn write never leaves an order without its author.
  if (!log.is_healthy() || log.get_free_count() <= words.size() + 1 ||
      !append_word(kOrderLinksDetail, pack_halves(order.sequence, order.target_id))) {
    return false;
  }
  for (size_t index = 0; index < words.size() && words[index] != 0; ++index) {
    if (!append_word(index, words[index])) {
      return false;
    }
  }
  return log.append(make_order_record(time_ms, received)).has_value();
}

// Whether `order` may take the turn of `repair`. A release would carry over an override that needs one.
bool outranks_repair(const Order& order, const ReceivedOrder& repair) {
  return repair.order.action == OrderAction::kOverride && !repair.ends_site_latch() &&
         !is_release(order.action);
}

bool has_override_acted(const Sample& sample, const ReceivedOrder& received) {
  const Order& order = received.order;
  const ActuatorReading& reading = sample.actuators[order.actuator_index];
  return reading.is_driven && reading.target == order.setting &&
         reading.last_change_ms >= received.expires_at_ms - order.duration_ms;
}

}  // namespace

OrderBook::OrderBook(const SiteConfig& config, Arena& arena, uint32_t epoch)
    : epoch_(epoch),
      is_shadow_(config.mode == SiteMode::kShadow),
      actuators_(arena.create_array<Actuator>(config.actuators.size())),
      copies_(arena.create_array<SignedOrder>(config.is_gateway ? kMaxOrderCopyCount : 0)) {
  // The last boot may have changed the registers without logging it, or its records may be lost.
  for (Actuator& actuator : actuators_) {
    actuator.report_due_ms = epoch > 1 ? 0 : INT64_MAX;
  }
}

bool OrderBook::recall_reports(const EventLog& log, const Sample& sample) {
  // A shadow site does not read its PLC's control block, and must not take that for a lost latch.
  if (epoch_ == 1 || is_shadow_ || actuators_.empty()) {
    return true;
  }
  for (Actuator& actuator : actuators_) {
    actuator.history = {};
  }
  LogCursor cursor = log.find_replay_cursor();
  bool is_complete = true;
  do {
    while (const std::optional<Record> record = log.read_required_record(cursor)) {
      for (size_t index = 0; index < actuators_.size(); ++index) {
        if (record->asset == index || record->kind == RecordKind::kBoot) {
          actuators_[index].history.recall_record(*record, sample.counter_offset_ms);
        }
      }
    }
    if (log.has_read_failed(cursor)) {
      is_complete = false;
      for (Actuator& actuator : actuators_) {
        actuator.history.recall_unreadable_records();
      }
    }
  } while (log.skip_unreadable_slots(cursor));
  if (log.has_lost_records()) {
    for (Actuator& actuator : actuators_) {
      actuator.history.assume_lost_records();
    }
  }
  return is_complete || ++failed_scan_count_ == kMaxRingScanCount;
}

// Stores each override again with its remaining time if the I/O module's counter has restarted or stood, and
// returns whether it has.
bool OrderBook::follow_counter(const Sample& sample) {
  Sample uninterrupted = sample;
  uninterrupted.counter_offset_ms = counter_offset_ms_.value_or(sample.counter_offset_ms);
  counter_offset_ms_ = sample.counter_offset_ms;
  const int64_t jump_ms = static_cast<int32_t>(sample.counter_offset_ms - uninterrupted.counter_offset_ms);
  if (std::abs(jump_ms) < kActionPeriod.count()) {
    return false;
  }
  // The controller's own clock has stood, as in a suspended machine.
  if (jump_ms > 0 && has_counter_advanced(sample, uninterrupted.counter_offset_ms)) {
    for (Actuator& actuator : actuators_) {
      if (!actuator.received.is_completed()) {
        actuator.received.expires_at_ms -= jump_ms;
      }
    }
    return false;
  }
  for (size_t index = 0; index < sample.actuators.size(); ++index) {
    const OrderSet held = read_order_set(sample.actuators[index]);
    const std::optional<StoredOverride> stored = read_override(uninterrupted, sample.actuators[index].orders);
    if (Actuator& actuator = actuators_[index];
        stored && !held.is_locked_out &&
        (!actuator.is_waiting(held.version) || is_release(actuator.received.order.action))) {
      actuator.received = {{.id = held.ids[0],
                            .actuator_index = static_cast<uint8_t>(index),
                            .action = OrderAction::kOverride,
                            .setting = stored->setting,
                            .base_version = held.version},
                           sample.time_ms + stored->remaining_ms};
      actuator.stage = Stage::kRepair;
    }
  }
  return true;
}

bool OrderBook::check_registers(const Sample& sample) {
  const bool is_first_sample = !counter_offset_ms_;
  const bool has_counter_restarted = follow_counter(sample);
  bool has_changed = has_counter_restarted;
  for (size_t index = 0; index < sample.actuators.size(); ++index) {
    Actuator& actuator = actuators_[index];
    const ActuatorReading& reading = sample.actuators[index];
    const bool has_restarted_unseen =
        is_first_sample && actuator.history.may_counter_have_jumped(read_order_set(reading).version) &&
        may_have_restarted_under_override(sample, reading);
    if (is_first_sample) {
      actuator.history.recall_site_latch_end(sample, index);
    }
    actuator.handle_expiry(sample);
    has_changed |= schedule_repair(actuator, index, sample, has_counter_restarted || has_restarted_unseen) ||
                   actuator.read_reported_orders(reading) != actuator.reported;
  }
  return has_changed;
}

// An expired override must not keep the turn of a repair, without which outdated words would count.
void OrderBook::Actuator::handle_expiry(const Sample& sample) {
  if (stage < Stage::kAccepted || received.order.action != OrderAction::kOverride ||
      received.is_completed() || sample.time_ms < received.expires_at_ms) {
    return;
  }
  if (stage == Stage::kRepair || (stage == Stage::kLogged && has_override_acted(sample, received))) {
    received.mark_completed();
  } else {
    stage = Stage::kNone;
    request_report();
  }
}

bool OrderBook::has_work() const {
  return std::ranges::any_of(actuators_, [](const Actuator& actuator) {
    return actuator.stage != Stage::kNone || actuator.is_report_requested;
  });
}

const ReceivedOrder* OrderBook::find_due_order(uint8_t actuator_index) const {
  const Actuator& actuator = actuators_[actuator_index];
  return actuator.stage >= Stage::kLogged ? &actuator.received : nullptr;
}

void OrderBook::Actuator::request_report() {
  is_report_requested = true;
  report_due_ms = std::min(report_due_ms, reported_ms + kMinReportIntervalMs);
}

// The words of a module that has served elsewhere would pass for a release, in this log and at the historian.
OrderSet OrderBook::Actuator::read_reported_orders(const ActuatorReading& reading) const {
  const bool has_lost_latch =
      !reading.is_locked_out && stage == Stage::kRepair && received.order.action == OrderAction::kLockout;
  return has_lost_latch ? OrderSet{} : read_order_set(reading);
}

std::optional<StatusEntry> OrderBook::find_report_entry(SiteIndex site, uint8_t actuator_index) const {
  const Actuator& actuator = actuators_[actuator_index];
  if (actuator.reported == OrderSet{} || actuator.reported_sequence == 0) {
    return std::nullopt;
  }
  return StatusEntry{site, actuator.reported_ms,
                     HeldOrders{actuator_index, {epoch_, actuator.reported_sequence}, actuator.reported}};
}

void OrderBook::accept(const Order& order, int64_t start_ms) {
  Actuator& actuator = actuators_[order.actuator_index];
  const bool is_resent = order.action == OrderAction::kOverride && order.target_id == kResentOverrideTarget;
  const bool is_superseded =
      order.action == OrderAction::kOverride &&
      (order.id == refused_id_ || actuator.history.was_latched_at_site_since(start_ms) ||
       (is_resent && actuator.history.may_have_missed_latch()));
  if (order.base_version != actuator.reported.version) {
    actuator.request_report();
    return;
  }
  const bool has_turn =
      actuator.stage == Stage::kNone ||
      (actuator.stage == Stage::kRepair ? !is_superseded && outranks_repair(order, actuator.received)
                                        : order.sequence > actuator.received.order.sequence);
  if (has_turn) {
    start_ms = is_bug_planted("override_ends_by_date") ? order.submitted_s * 1000LL : start_ms;
    actuator.received = {order, start_ms + order.duration_ms};
    actuator.received.order.target_id = is_resent ? 0 : order.target_id;
    actuator.stage = is_superseded ? Stage::kRefused : Stage::kAccepted;
  }
}

void OrderBook::accept_copy(const SignedOrder& order) {
  if (copy_count_ < copies_.size()) {
    copies_[copy_count_++] = order;
  }
}

bool OrderBook::log_orders(const Sample& sample, EventLog& log) {
  if (is_bug_planted("obey_stored_orders")) {
    plant_stored_overrides(sample, log);
  }
  bool has_logged = log_copies(sample.time_ms, log);
  for (size_t index = 0; index < sample.actuators.size(); ++index) {
    Actuator& actuator = actuators_[index];
    // A shadow site does not read its PLC's control block, so empty registers say nothing of the latch.
    if (is_shadow_ && read_order_set(sample.actuators[index]) == OrderSet{}) {
      actuator.reported = {};
      actuator.history = {};
      has_logged |= advance_order(actuator, sample, log);
      actuator.is_report_requested = false;
      continue;
    }
    has_logged |= advance_order(actuator, sample, log);
    has_logged |= is_reportable(actuator, sample.actuators[index], sample.time_ms) &&
                  report_state(actuator, index, sample, log);
  }
  // If this commit fails, so does that of any command that follows an order, until both succeed.
  return has_logged && log.commit();
}

// The historian asks again for a copy that is missing or incomplete.
bool OrderBook::log_copies(int64_t time_ms, EventLog& log) {
  const std::span<const SignedOrder> orders = copies_.first(std::exchange(copy_count_, 0));
  for (const SignedOrder& order : orders) {
    const OrderCopy words = encode_order_copy(order);
    for (size_t index = 0; index < words.size(); ++index) {
      if (!log.append({{},
                       time_ms,
                       RecordKind::kOrderCopy,
                       static_cast<uint8_t>(kFirstOrderCopyDetail + index),
                       0,
                       0,
                       words[index]})) {
        return false;
      }
    }
  }
  return !orders.empty();
}

bool OrderBook::advance_order(Actuator& actuator, const Sample& sample, EventLog& log) {
  if (actuator.stage == Stage::kNone) {
    return false;
  }
  if (actuator.stage == Stage::kRefused) {
    return log_refusal(actuator, sample.time_ms, log);
  }
  if (!apply_order(sample, actuator.received)) {
    actuator.stage = Stage::kNone;
    actuator.request_report();
    return false;
  }
  if (actuator.stage >= Stage::kLogged || !append_order(actuator.received, sample.time_ms, log)) {
    return false;
  }
  if (is_release(actuator.received.order.action)) {
    actuator.history.record_release(actuator.received.order.base_version);
  }
  actuator.stage = Stage::kLogged;
  return true;
}

// An override that names itself as its target is cancelled. The historian repeats it until that is logged.
bool OrderBook::log_refusal(Actuator& actuator, int64_t time_ms, EventLog& log) {
  Order& order = actuator.received.order;
  actuator.stage = Stage::kNone;
  refused_id_ = order.target_id = order.id;
  if (time_ms < refused_ms_ + kMinReportIntervalMs) {
    return false;
  }
  refused_ms_ = time_ms;
  return append_order(actuator.received, time_ms, log);
}

// A repair has no author, so the record of its command is all that the log needs.
bool OrderBook::schedule_repair(Actuator& actuator, uint8_t index, const Sample& sample,
                                bool has_counter_restarted) {
  const std::optional<ReceivedOrder> repair =
      actuator.history.observe_sample(sample, index, has_counter_restarted);
  if (!repair) {
    return false;
  }
  const Order& waiting = actuator.received.order;
  const bool keeps_turn =
      actuator.is_waiting(repair->order.base_version) &&
      (actuator.stage == Stage::kRepair ? waiting.action == repair->order.action && !repair->ends_site_latch()
                                        : outranks_repair(waiting, *repair));
  if (!keeps_turn) {
    actuator.received = *repair;
    actuator.stage = Stage::kRepair;
    repair_start_ms_ = sample.time_ms;
  }
  return true;
}

// Whatever is in force gets its final id first, unless the module takes no command. An open latch is reported
// at once.
bool OrderBook::is_reportable(const Actuator& actuator, const ActuatorReading& reading,
                              int64_t time_ms) const {
  const Order& repair = actuator.received.order;
  const bool lacks_final_id = actuator.stage == Stage::kRepair &&
                              (repair.action == OrderAction::kLockout
                                   ? reading.is_locked_out
                                   : repair.id != read_order_set(reading).ids[0] && repair.id != 0);
  return !lacks_final_id || time_ms >= repair_start_ms_ + kRepairTimeoutMs;
}

bool OrderBook::report_state(Actuator& actuator, uint8_t index, const Sample& sample, EventLog& log) {
  // The historian learns from it that the earlier overrides have ended.
  if (const uint32_t id = actuator.received.order.target_id;
      actuator.history.take_unreported_latch() && actuator.received.ends_site_latch()) {
    actuator.reported = {id, {id}, true};
    log.append(make_order_state_record(sample.time_ms, index, actuator.reported, 0));
  }
  const OrderSet held = actuator.read_reported_orders(sample.actuators[index]);
  if (std::exchange(actuator.reported, held) != held) {
    actuator.report_due_ms = 0;
    actuator.reported_sequence = 0;
  }
  if (sample.time_ms < actuator.report_due_ms || log.get_free_count() <= kMaxLockoutCount) {
    return false;
  }
  RecordKey first_key;
  for (size_t id_index = 0; id_index < std::max<size_t>(1, held.count_ids()); ++id_index) {
    const std::optional<RecordKey> key =
        log.append(make_order_state_record(sample.time_ms, index, held, id_index));
    if (!key) {
      return false;
    }
    first_key = id_index == 0 ? *key : first_key;
  }
  actuator.history.record_report(held);
  actuator.reported_sequence = first_key.sequence;
  actuator.is_report_requested = false;
  actuator.reported_ms = sample.time_ms;
  actuator.report_due_ms = held == OrderSet{} ? INT64_MAX : sample.time_ms + kReportPeriodMs;
  return true;
}

// The planted bug: after a reboot, an override on the disk outranks the I/O module's registers.
void OrderBook::plant_stored_overrides(const Sample& sample, const EventLog& log) {
  if (actuators_.empty() || actuators_[0].report_due_ms != 0 || actuators_[0].reported_ms != kNeverMs) {
    return;
  }
  LogCursor cursor = log.find_cursor_after({});
  while (const std::optional<Record> record = log.read_next(cursor)) {
    if (record->kind == RecordKind::kOrder) {
      Actuator& actuator = actuators_[record->asset];
      actuator.received = {{.id = get_low_half(record->amount),
                            .actuator_index = static_cast<uint8_t>(record->asset),
                            .action = OrderAction{record->detail},
                            .setting = record->value,
                            .base_version = read_order_set(sample.actuators[record->asset]).version},
                           get_high_half(record->amount) * 1000LL};
      actuator.stage =
          actuator.received.order.action == OrderAction::kOverride ? Stage::kLogged : Stage::kNone;
    }
  }
}

}  // namespace stormmesh

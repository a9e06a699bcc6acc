#include "core/controller/orders/order_book.h"

#include <algorithm>
#include <array>
#include <bit>
#include <tuple>
#include <utility>

#include "core/controller/disk_reads.h"
#include "core/controller/event_log/last_command.h"
#include "core/protocol/planted_bug.h"

namespace stormmesh {
namespace {

// Bounds the records that replays of old orders can cause.
constexpr int64_t kMinRefusalIntervalMs = 60'000;
// This many may exceed that rate, for the overrides that were withdrawn during an outage of the site.
constexpr int64_t kRefusalBurstCount = 32;
// No PLC is replaced or reprogrammed in less.
constexpr int64_t kMinReplacementMs = 15'000;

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

bool has_override_acted(const Sample& sample, const ReceivedOrder& received) {
  const Order& order = received.order;
  const ActuatorReading& reading = sample.actuators[order.actuator_index];
  return reading.is_driven && reading.target == order.setting &&
         reading.last_change_ms >= received.expires_at_ms - order.duration_ms;
}

// Whether the boot `epoch` may have sent the command of the order `id`, which it logs first.
bool may_have_commanded_order(const EventLog& log, uint32_t epoch, uint32_t id) {
  LogCursor cursor = log.find_cursor_after({epoch, 0});
  SectorBuffer buffer;
  while (const std::optional<Record> record = log.read_next(cursor, &buffer)) {
    if (record->kind == RecordKind::kLatch && record->amount == id) {
      return true;
    }
  }
  return log.has_read_failed(cursor);
}

}  // namespace

OrderBook::OrderBook(const SiteConfig& config, Arena& arena, Disk& disk, uint32_t epoch)
    : epoch_(epoch),
      is_shadow_(config.mode == SiteMode::kShadow),
      actuators_(arena.create_array<Actuator>(config.actuators.size())),
      // The historian's cycle has another phase, so two of its batches can arrive in one cycle here.
      copies_(arena.create_array<SignedOrder>(config.is_gateway ? 2 * kMaxOrderCopyCount : 0)),
      lockout_store_(disk) {
  for (Actuator& actuator : actuators_.first(epoch > 1 ? actuators_.size() : 0)) {
    actuator.reporter.schedule_first_report();
  }
}

bool OrderBook::replay_reports(const EventLog& log) {
  if (epoch_ == 1 || actuators_.empty()) {
    return true;
  }
  for (Actuator& actuator : actuators_) {
    actuator.reporter = {};
    actuator.refusal_count = 0;
    actuator.reporter.schedule_first_report();
  }
  const auto replay_missing_records = [&] {
    for (Actuator& actuator : actuators_) {
      actuator.reporter.replay_missing_records();
    }
  };
  const LockoutCopy stored = lockout_store_.read_copy();
  unrecalled_mask_ = (1U << actuators_.size()) - 1;
  LogCursor cursor = log.find_replay_cursor();
  SectorBuffer buffer;
  bool is_complete = true;
  is_disk_new_ = true;
  do {
    while (const std::optional<Record> record = log.read_required_record(cursor, &buffer)) {
      is_disk_new_ = is_disk_new_ && record->key.epoch == epoch_;
      if (record->asset < actuators_.size() && stored.is_outdated_by(*record)) {
        unrecalled_mask_ &= ~(1U << record->asset);
      }
      if (record->kind == RecordKind::kBoot && record->detail != 0) {
        replay_missing_records();
      } else if (record->asset < actuators_.size()) {
        Actuator& actuator = actuators_[record->asset];
        const uint32_t version = actuator.reporter.get_version();
        actuator.reporter.replay_record(*record);
        actuator.refusal_count = actuator.reporter.get_version() == version ? actuator.refusal_count : 0;
        if (record->kind == RecordKind::kOrderOutcome && is_refusal(OrderOutcome{record->detail})) {
          actuator.refused_id = get_low_half(record->amount);
          actuator.refusal = OrderOutcome{record->detail};
          actuator.count_refusal(record->key);
        }
      }
    }
    if (log.has_read_failed(cursor)) {
      is_complete = false;
      replay_missing_records();
    }
  } while (log.skip_unreadable_slots(cursor));
  // This boot's own kBoot record may not be durable yet.
  if (log.has_lost_records()) {
    replay_missing_records();
  }
  return is_complete || ++failed_scan_count_ == kMaxRingScanCount;
}

void OrderBook::recall_lockouts(const Sample& sample) {
  const LockoutCopy stored = lockout_store_.read_copy();
  for (size_t index = 0; index < actuators_.size(); ++index) {
    if ((unrecalled_mask_ >> index & 1U) != 0) {
      actuators_[index].reporter.recall_lockouts(stored.reports[index].ids, sample.actuators[index].orders);
    }
  }
  unrecalled_mask_ = 0;
}

void OrderBook::store_lockouts(const EventLog& log) {
  LockoutCopy copy{.next_key = log.get_next_append_key()};
  for (size_t index = 0; index < actuators_.size(); ++index) {
    if (const OrderSet& logged = actuators_[index].reporter.get_logged_set(); logged.is_locked_out) {
      copy.reports[index] = {logged.version, logged.ids};
    }
  }
  lockout_store_.write_copy(copy);
}

bool OrderBook::check_registers(const Sample& sample, const EventLog& log) {
  if (unrecalled_mask_ != 0 && sample.actuators.front().has_control_block) [[unlikely]] {
    recall_lockouts(sample);
  }
  const bool follows_long_gap =
      sample.time_ms - std::exchange(last_sample_ms_, sample.time_ms) > kMinReplacementMs;
  bool has_changed = false;
  for (size_t index = 0; index < sample.actuators.size(); ++index) {
    Actuator& actuator = actuators_[index];
    const ActuatorReading& reading = sample.actuators[index];
    if (follows_long_gap && actuator.stage == Stage::kLogged &&
        actuator.received.order.action == OrderAction::kOverride && actuator.reporter.get_version() == 0 &&
        may_have_commanded_order(log, epoch_, actuator.received.order.id)) {
      actuator.reporter.record_unseen_override();
    }
    if (reading.has_control_block) {
      // A new disk does not show what the PLC's predecessor has executed. A PLC whose last command is a
      // logged setting has been here since, and has executed no order.
      if (is_disk_new_ && reading.last_key == RecordKey{}) [[unlikely]] {
        actuator.reporter.record_unseen_override();
      } else if (actuator.reporter.has_unseen_override() && find_last_command(log, reading)) [[unlikely]] {
        actuator.reporter.clear_unseen_override();
      }
    }
    actuator.reporter.observe_local_latch(reading, sample.time_ms);
    if (actuator.stage == Stage::kRestoring) {
      actuator.stage = Stage::kNone;
      has_changed = true;
    }
    if (actuator.stage == Stage::kLogged && actuator.received.order.action == OrderAction::kOverride) {
      actuator.has_acted |= has_override_acted(sample, actuator.received);
      if (find_refusal(actuator, sample)) {
        actuator.stage = Stage::kAccepted;  // No longer due, and log_orders refuses it.
      }
    }
    if (!reading.has_control_block || actuator.reporter.has_logged(read_order_set(reading))) [[likely]] {
      continue;
    }
    has_changed = true;
    // It has no author, so the record of its command is all that the log needs.
    if (const uint32_t id = actuator.reporter.find_lost_lockout(reading.orders)) {
      actuator.received = {{.id = id,
                            .actuator_index = static_cast<uint8_t>(index),
                            .action = OrderAction::kLockout,
                            .base_version = reading.orders.version}};
      actuator.stage = Stage::kRestoring;
    }
  }
  is_disk_new_ = is_disk_new_ && !sample.actuators.front().has_control_block;
  return has_changed;
}

bool OrderBook::has_work() const {
  return std::ranges::any_of(actuators_, [](const Actuator& actuator) {
    return actuator.stage != Stage::kNone || actuator.reporter.is_report_requested();
  });
}

bool OrderBook::is_blank() const {
  return unrecalled_mask_ == 0 && !is_disk_new_ &&
         std::ranges::all_of(actuators_, [](const Actuator& actuator) {
           return actuator.stage == Stage::kNone && actuator.reporter.is_blank();
         });
}

const ReceivedOrder* OrderBook::find_due_order(uint8_t actuator_index) const {
  const Actuator& actuator = actuators_[actuator_index];
  return actuator.stage >= Stage::kLogged ? &actuator.received : nullptr;
}

void OrderBook::accept(const Order& order, int64_t start_ms) {
  Actuator& actuator = actuators_[order.actuator_index];
  const auto compute_rank = [&](const Order& candidate) {
    return std::tuple(candidate.base_version == actuator.reporter.get_version(),
                      candidate.action != OrderAction::kOverride, candidate.sequence);
  };
  if (order.base_version != actuator.reporter.get_version()) {
    actuator.reporter.request_report();
  }
  if (actuator.stage == Stage::kNone ||
      (actuator.stage != Stage::kRestoring && compute_rank(order) > compute_rank(actuator.received.order))) {
    start_ms = is_bug_planted("override_ends_by_date") ? order.submitted_s * 1000LL : start_ms;
    actuator.received = {order, start_ms + order.duration_ms};
    actuator.stage = Stage::kAccepted;
    actuator.has_acted = false;
  }
}

void OrderBook::accept_copy(const SignedOrder& order) {
  if (copy_count_ < copies_.size()) {
    copies_[copy_count_++] = order;
  }
}

bool OrderBook::log_orders(const Sample& sample, EventLog& log) {
  if (is_bug_planted("obey_stored_orders") && !std::exchange(has_logged_sample_, true)) {
    plant_stored_overrides(sample, log);
  }
  bool has_logged = log_copies(sample.time_ms, log);
  for (size_t index = 0; index < sample.actuators.size(); ++index) {
    Actuator& actuator = actuators_[index];
    const uint32_t version = actuator.reporter.get_version();
    has_logged |= actuator.reporter.log_changes(sample, index, actuator.stage == Stage::kRestoring, log);
    actuator.refusal_count = actuator.reporter.get_version() == version ? actuator.refusal_count : 0;
    has_logged |= advance_order(actuator, sample, log);
  }
  if (has_logged && unrecalled_mask_ == 0) {
    store_lockouts(log);
  }
  // If this commit fails, so does that of any command that follows an order, until both succeed.
  return has_logged && log.commit();
}

// The historian asks again for a copy that is missing or incomplete.
bool OrderBook::log_copies(int64_t time_ms, EventLog& log) {
  const std::span<const SignedOrder> orders = copies_.first(std::exchange(copy_count_, 0));
  // A full ring would stop this site's own control, so copies leave the last quarter of it free.
  if (log.get_free_count() < log.get_capacity() / 4) {
    return false;
  }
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

bool OrderBook::advance_order(Actuator& actuator, const Sample& sample, EventLog& log) const {
  if (actuator.stage == Stage::kNone || actuator.stage == Stage::kRestoring) {
    return false;
  }
  if (const Order& order = actuator.received.order;
      actuator.stage == Stage::kAccepted && order.action == OrderAction::kOverride &&
      order.base_version == actuator.reporter.get_version() && !find_refusal(actuator, sample)) {
    recall_refusal(actuator, log);
  }
  if (const std::optional<OrderOutcome> refusal = find_refusal(actuator, sample)) {
    actuator.stage = Stage::kNone;
    return log_refusal(actuator, *refusal, sample.time_ms, log);
  }
  // The next order overwrites the registers that tell how the last one ended.
  const ActuatorReading& reading = sample.actuators[actuator.received.order.actuator_index];
  if (!reading.has_control_block || !actuator.reporter.has_logged(read_order_set(reading)) ||
      !plan_order(sample, actuator.received)) {
    if (std::exchange(actuator.stage, Stage::kNone) == Stage::kAccepted) {
      actuator.reporter.request_report();
    }
    return false;
  }
  if (actuator.stage == Stage::kLogged || !append_order(actuator.received, sample.time_ms, log)) {
    return false;
  }
  actuator.stage = Stage::kLogged;
  actuator.reporter.expect_order(actuator.received.order.id);
  return true;
}

// Makes a logged refusal of the received override the last one. The version outdates the copies of every
// override that was refused before `first_refusal_key`.
void OrderBook::recall_refusal(Actuator& actuator, const EventLog& log) {
  if (actuator.refusal_count == 0) {
    return;
  }
  const Order& order = actuator.received.order;
  const RecordKey first_key = actuator.first_refusal_key;
  LogCursor cursor = log.find_cursor_after({first_key.epoch, first_key.sequence - 1});
  SectorBuffer buffer;
  for (unsigned count = 0; count < actuator.refusal_count || actuator.refusal_count == UINT8_MAX;) {
    const std::optional<Record> record = log.read_next(cursor, &buffer);
    if (!record) {
      return;
    }
    if (record->kind == RecordKind::kOrderOutcome && record->asset == order.actuator_index &&
        is_refusal(OrderOutcome{record->detail})) {
      ++count;
      if (get_low_half(record->amount) == order.id) {
        actuator.refused_id = order.id;
        actuator.refusal = OrderOutcome{record->detail};
        return;
      }
    }
  }
}

// Also OrderOutcome::kEndedUnknown, for an override that lost its turn after its setting was applied.
std::optional<OrderOutcome> OrderBook::find_refusal(const Actuator& actuator, const Sample& sample) const {
  const auto& [order, expires_at_ms] = actuator.received;
  const ActuatorReading& reading = sample.actuators[order.actuator_index];
  const OrderRegisters& registers = reading.orders;
  if (order.action != OrderAction::kOverride) {
    const bool names_local_latch = is_release(order.action) && registers.is_latched_locally &&
                                   order.target_id == get_local_latch_id(registers);
    return names_local_latch ? std::optional(OrderOutcome::kRefusedLocalLatch) : std::nullopt;
  }
  if (order.id == registers.override_id || order.id == registers.ended_order_id) {
    return std::nullopt;
  }
  if (order.id == actuator.refused_id) {
    return actuator.refusal;
  }
  if (is_shadow_) {
    return OrderOutcome::kRefusedUntested;
  }
  const bool is_locked =
      reading.is_locked_out || actuator.reporter.may_precede_local_latch(expires_at_ms - order.duration_ms);
  if (order.base_version == kUnsentVersion) {
    return order.duration_ms == 0 ? OrderOutcome::kRefusedWithdrawn : OrderOutcome::kRefusedExpired;
  }
  if (is_locked || order.base_version != registers.version) {
    const OrderOutcome refusal = is_locked ? OrderOutcome::kRefusedLocked : OrderOutcome::kRefusedOutdated;
    return actuator.has_acted ? OrderOutcome::kEndedUnknown : refusal;
  }
  if (sample.time_ms >= expires_at_ms && !actuator.has_acted) {
    return order.duration_ms == 0 ? OrderOutcome::kRefusedWithdrawn : OrderOutcome::kRefusedExpired;
  }
  return std::nullopt;
}

// The historian repeats the order until its refusal is logged.
bool OrderBook::log_refusal(Actuator& actuator, OrderOutcome refusal, int64_t time_ms, EventLog& log) {
  const Order& order = actuator.received.order;
  actuator.refused_id = order.id;
  actuator.refusal = refusal;
  actuator.reporter.request_report();
  if (time_ms < actuator.refusal_logged_ms + kMinRefusalIntervalMs) {
    return false;
  }
  actuator.refusal_logged_ms = std::max(actuator.refusal_logged_ms + kMinRefusalIntervalMs,
                                        time_ms - kRefusalBurstCount * kMinRefusalIntervalMs);
  const std::optional<RecordKey> key =
      log.append(make_order_outcome_record(time_ms, order.actuator_index, {order.id, refusal}));
  if (key && is_refusal(refusal)) {
    actuator.count_refusal(*key);
  }
  return key.has_value();
}

// The planted bug: after a reboot, an override on the disk outranks the I/O module's registers.
void OrderBook::plant_stored_overrides(const Sample& sample, const EventLog& log) {
  if (epoch_ == 1) {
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

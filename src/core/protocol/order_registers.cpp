#include "core/protocol/order_registers.h"

#include <bit>

#include "core/protocol/planted_bug.h"

namespace stormmesh {
namespace {

constexpr uint32_t kUnlatchedFlag = kMaxOrderId + 1;
constexpr size_t kCounterWord = 0;
constexpr size_t kOverrideIdWord = 1;
constexpr size_t kSettingWord = 2;
constexpr size_t kLatchEndWord = kSettingWord;
constexpr size_t kDurationWord = 3;

bool has_unlatched_layout(const OrderRegisters& registers) {
  return (registers.words[kDurationWord] & kUnlatchedFlag) != 0;
}

bool has_latched_layout(const OrderRegisters& registers) {
  return !has_unlatched_layout(registers) && registers != OrderRegisters{};
}

uint32_t read_counter_ms(const Sample& sample) {
  return static_cast<uint32_t>(sample.time_ms) +
         (is_bug_planted("override_ends_by_io_clock") ? 0 : sample.counter_offset_ms);
}

// Two estimates of the counter can differ by the duration of a request, but none exceeds the value that
// the module showed. So an estimate below `stored_ms` shows a restart only if that value is below it too.
uint32_t read_counter_since(const Sample& sample, uint32_t stored_ms) {
  const uint32_t counter_ms = read_counter_ms(sample);
  return stored_ms - counter_ms <= sample.counter_lead_ms ? stored_ms : counter_ms;
}

// A counter that restarts seems to leap ahead by what it lacked to its wrap, which is up to 49 days.
bool is_override_interrupted(const Sample& sample, const OrderRegisters& registers) {
  constexpr int64_t kMinLeapMs = 86'400'000;
  return read_override(sample, registers).value_or(StoredOverride{}).remaining_ms < -kMinLeapMs;
}

// Version 0 is reserved, so a counter of 0 is stored as the millisecond before.
OrderRegisters make_unlatched_registers(const Sample& sample) {
  const uint32_t counter_ms = read_counter_ms(sample);
  return {{counter_ms != 0 ? counter_ms : UINT32_MAX, 0, 0, kUnlatchedFlag}};
}

// A latched module applies no other commands than orders, so its last key can serve as the version, and all
// four words hold lockouts. The multiplier is 2^32 over the golden ratio, which keeps the epochs far apart.
uint32_t derive_latched_version(RecordKey key) {
  return std::max<uint32_t>(1, key.epoch * 0x9E3779B9U + key.sequence);
}

OrderRegisters remove_lockout(const OrderSet& lockouts, uint32_t id) {
  OrderRegisters registers;
  std::ranges::remove_copy(lockouts.ids, registers.words.begin(), id);
  return registers;
}

uint32_t read_latch_end_word(const OrderRegisters& registers) {
  return has_unlatched_layout(registers) && registers.words[kOverrideIdWord] == 0
             ? registers.words[kLatchEndWord]
             : 0;
}

std::optional<OrderUpdate> apply_lockout(const OrderRegisters& previous, const OrderSet& held,
                                         const ReceivedOrder& received) {
  const Order& order = received.order;
  if (!held.is_locked_out && has_latched_layout(previous) &&
      std::ranges::count(previous.words, order.id) > 0) {
    OrderRegisters lockouts;
    std::ranges::remove_copy_if(previous.words, lockouts.words.begin(), is_site_latch);
    return OrderUpdate{CommandKind::kLockout, lockouts, order.id};
  }
  if (const OrderRegisters lockouts = received.get_repaired_lockouts(); lockouts != OrderRegisters{}) {
    // kOverride leaves a site's latch alone, which may have been cleared since the sample.
    const bool has_only_site_latch = lockouts == OrderRegisters{{order.id}} && held.is_locked_out;
    return OrderUpdate{has_only_site_latch ? CommandKind::kOverride : CommandKind::kLockout, lockouts,
                       order.id};
  }
  if (held.contains(order.id) && (order.target_id == order.id || !held.contains(order.target_id))) {
    return std::nullopt;
  }
  OrderRegisters registers = held.is_locked_out ? remove_lockout(held, order.target_id) : OrderRegisters{};
  auto* const word = std::ranges::find(registers.words, held.contains(order.id) ? order.id : 0U);
  if (word == registers.words.end()) {
    return std::nullopt;
  }
  *word = order.id;
  return OrderUpdate{CommandKind::kLockout, registers, order.id};
}

// A release whose target is absent still changes the version, so that the target cannot arrive after it.
OrderUpdate apply_release(const Sample& sample, const OrderSet& held, const Order& order) {
  const OrderRegisters remaining = remove_lockout(held, order.target_id);
  if (held.is_locked_out) {
    return remaining == OrderRegisters{}
               ? OrderUpdate{CommandKind::kRelease, make_unlatched_registers(sample), order.id}
               : OrderUpdate{CommandKind::kLockout, remaining, order.id};
  }
  const OrderRegisters& previous = sample.actuators[order.actuator_index].orders;
  OrderRegisters registers = make_unlatched_registers(sample);
  if (remaining == OrderRegisters{}) {
    registers.words[kLatchEndWord] = read_latch_end_word(previous);
    // kRelease would also clear a latch that has been set at the site since the sample.
    return {CommandKind::kOverride, registers, order.id, true};
  }
  registers.words[kOverrideIdWord] = previous.words[kOverrideIdWord];
  registers.words[kSettingWord] = previous.words[kSettingWord];
  registers.words[kDurationWord] |=
      std::max<int64_t>(0, read_override(sample, previous).value_or(StoredOverride{}).remaining_ms);
  return {CommandKind::kOverride, registers, order.id};
}

// The operators' lockouts that have left the module without a release. A release leaves the unlatched layout,
// but a module that has served elsewhere has it too.
OrderRegisters list_lost_lockouts(const ActuatorReading& reading, const OrderSet& previous,
                                  bool may_be_released) {
  OrderRegisters lockouts;
  if (previous.is_locked_out && !(may_be_released && has_unlatched_layout(reading.orders))) {
    std::ranges::remove_copy_if(previous.ids, lockouts.words.begin(), is_site_latch);
  }
  return lockouts;
}

// For an unlatched module that has lost no lockout.
bool has_site_latch_ended(const ActuatorReading& reading, const OrderSet& previous) {
  if (has_unlatched_layout(reading.orders)) {
    // A latch that ended before its id was stored has left the earlier words. Any other was removed.
    return previous.is_locked_out && previous.ids[0] == (previous.version | kSiteLatchFlag);
  }
  if (has_latched_layout(reading.orders)) {
    return previous.is_locked_out || is_site_latch(reading.orders.words[0]);
  }
  // A PLC zeroes the words when a latch is cleared, also one that no sample showed. A new PLC has no key.
  return previous.is_locked_out || (previous.version != 0 && reading.last_key != RecordKey{});
}

}  // namespace

uint32_t compute_order_digest(size_t actuator_index, const OrderSet& held) {
  if (held == OrderSet{}) {
    return 0;
  }
  // Unlike a CRC, this is not linear, so the changes of two actuators do not cancel.
  constexpr uint64_t kMultiplier = 0x9E3779B97F4A7C15;
  uint64_t digest = (2 * actuator_index + (held.is_locked_out ? 2 : 1)) * kMultiplier + held.version;
  for (const uint32_t id : held.ids) {
    digest = (std::rotl(digest * kMultiplier, 32) ^ id) * kMultiplier;
  }
  return digest >> 32;
}

OrderSet read_order_set(const ActuatorReading& reading) {
  const auto& words = reading.orders.words;
  if (!reading.is_locked_out) {
    return has_unlatched_layout(reading.orders) ? OrderSet{words[kCounterWord], {words[kOverrideIdWord]}}
                                                : OrderSet{};
  }
  OrderSet held{.version = derive_latched_version(reading.last_key), .is_locked_out = true};
  if (!has_latched_layout(reading.orders)) {
    held.ids[0] = held.version | kSiteLatchFlag;
  } else {
    std::ranges::remove_copy(words, held.ids.begin(), 0U);
  }
  return held;
}

std::optional<OrderUpdate> apply_order(const Sample& sample, const ReceivedOrder& received) {
  const Order& order = received.order;
  const ActuatorReading& reading = sample.actuators[order.actuator_index];
  const OrderSet held = read_order_set(reading);
  if (order.base_version != held.version) {
    return std::nullopt;
  }
  if (order.action != OrderAction::kOverride) {
    return is_release(order.action) ? apply_release(sample, held, order)
                                    : apply_lockout(reading.orders, held, received);
  }
  const int64_t remaining_ms = received.expires_at_ms - sample.time_ms;
  if (held.is_locked_out || (remaining_ms <= 0 && !received.is_completed())) {
    return std::nullopt;
  }
  OrderRegisters registers = make_unlatched_registers(sample);
  if (received.ends_site_latch()) {
    registers.words[kLatchEndWord] = registers.words[kCounterWord];
    return OrderUpdate{CommandKind::kOverride, registers};
  }
  // Otherwise find_repair erases this layout only after an interruption, which the counter may no longer
  // show.
  if (order.id == 0 && has_unlatched_layout(reading.orders)) {
    registers.words[kCounterWord] = get_interrupted_version(held.version);
  }
  registers.words[kOverrideIdWord] = order.id;
  registers.words[kSettingWord] = std::bit_cast<uint32_t>(order.setting);
  registers.words[kDurationWord] |= std::clamp<int64_t>(remaining_ms, 0, kMaxOverrideMs);
  return OrderUpdate{CommandKind::kOverride, registers, order.id};
}

std::optional<ReceivedOrder> find_repair(const Sample& sample, uint8_t actuator_index,
                                         const OrderSet& previous, bool may_be_released,
                                         bool has_counter_restarted) {
  const ActuatorReading& reading = sample.actuators[actuator_index];
  const OrderSet held = read_order_set(reading);
  Order order{
      .actuator_index = actuator_index, .action = OrderAction::kLockout, .base_version = held.version};
  OrderRegisters lockouts = list_lost_lockouts(reading, previous, may_be_released);
  if (held.is_locked_out) {
    if (has_latched_layout(reading.orders)) {
      return std::nullopt;
    }
    std::shift_right(lockouts.words.begin(), lockouts.words.end(), 1);
    // The version alone is the same in every new module.
    lockouts.words[0] = (held.version + read_counter_ms(sample)) | kSiteLatchFlag;
  }
  if (lockouts != OrderRegisters{}) {
    return ReceivedOrder::make_latch_repair(order, lockouts);
  }
  // An override with the id 0 is none.
  ReceivedOrder erasure{
      {.actuator_index = actuator_index, .action = OrderAction::kOverride, .base_version = held.version},
      INT64_MAX / 2};
  if (has_site_latch_ended(reading, previous)) {
    erasure.order.target_id = (previous.is_locked_out ? previous.ids[0] : previous.version) | kSiteLatchFlag;
  }
  if (erasure.ends_site_latch() || is_override_interrupted(sample, reading.orders) ||
      (has_counter_restarted && held.ids[0] != 0)) {
    return erasure;
  }
  if (!has_latched_layout(reading.orders)) {
    return std::nullopt;
  }
  // An earlier release has the override's expiry on the I/O clock, in seconds, in the last word.
  const auto& words = reading.orders.words;
  const auto setting = std::bit_cast<float>(words[kSettingWord]);
  const int64_t expires_at_ms = words[kDurationWord] * int64_t{1000};
  order.action = OrderAction::kOverride;
  if (setting >= 0 && setting <= 1 && expires_at_ms > sample.time_ms &&
      expires_at_ms <= sample.time_ms + kMaxOverrideMs) {
    order.id = words[kOverrideIdWord];
    order.setting = setting;
    return ReceivedOrder{order, expires_at_ms};
  }
  return erasure;
}

bool may_have_restarted_under_override(const Sample& sample, const ActuatorReading& reading) {
  const std::optional<StoredOverride> stored = read_override(sample, reading.orders);
  if (!stored || reading.is_driven || reading.is_locked_out) {
    return false;
  }
  const uint32_t counter_ms = read_counter_ms(sample);
  if (const bool may_have_wrapped = counter_ms + sample.counter_lead_ms < reading.orders.words[kCounterWord];
      may_have_wrapped) {
    return reading.last_change_ms == kNeverMs;
  }
  // A module may also give its power-up as the time of its last command.
  return stored->remaining_ms > 0 &&
         reading.last_change_ms < sample.time_ms - counter_ms + kSamplePeriod.count();
}

bool has_counter_advanced(const Sample& sample, uint32_t previous_offset_ms) {
  return read_counter_ms(sample) + sample.counter_lead_ms >
         static_cast<uint32_t>(sample.time_ms) + previous_offset_ms + sample.counter_lead_ms;
}

int64_t read_site_latch_end_ms(const Sample& sample, const ActuatorReading& reading) {
  const uint32_t end_ms = read_latch_end_word(reading.orders);
  const uint32_t counter_ms = read_counter_since(sample, end_ms);
  // A lower counter has restarted or wrapped since, so at least its own value has elapsed.
  return end_ms == 0 ? kNeverMs : sample.time_ms - (counter_ms >= end_ms ? counter_ms - end_ms : counter_ms);
}

std::optional<StoredOverride> read_override(const Sample& sample, const OrderRegisters& registers) {
  const auto& words = registers.words;
  if (words[kOverrideIdWord] == 0 || !has_unlatched_layout(registers)) {
    return std::nullopt;
  }
  const uint32_t elapsed_ms = read_counter_since(sample, words[kCounterWord]) - words[kCounterWord];
  return StoredOverride{std::bit_cast<float>(words[kSettingWord]),
                        int64_t{words[kDurationWord] & ~kUnlatchedFlag} - elapsed_ms};
}

OrderUpdate clear_override(const OrderRegisters& registers) {
  return {CommandKind::kOverride,
          {{registers.words[kCounterWord], 0, 0, kUnlatchedFlag}},
          registers.words[kOverrideIdWord]};
}

}  // namespace stormmesh

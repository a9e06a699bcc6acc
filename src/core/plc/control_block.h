// The holding registers through which a controller commands a PLC, and what the PLC keeps for it.
// docs/plc.md states what the PLC must do with each.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>
#include <type_traits>

#include "core/plc/register_point.h"
#include "core/protocol/field_list.h"
#include "core/protocol/site_io.h"

namespace stormmesh {

inline constexpr uint16_t kControlBlockVersion = 2;

// Offsets from the block's first register. The statuses follow the header, and the commands the statuses.
inline constexpr uint16_t kBootCountOffset = 4;
inline constexpr uint16_t kSyncedKeyOffset = 6;
inline constexpr uint16_t kHeartbeatOffset = 10;
inline constexpr uint16_t kProgramStartCountOffset = 12;
inline constexpr uint16_t kTestStampOffset = 14;
inline constexpr uint16_t kFirstStatusOffset = 16;
inline constexpr uint16_t kStatusRegisterCount = 36;
inline constexpr uint16_t kCommandRegisterCount = 24;

constexpr size_t get_status_offset(size_t actuator_index) {
  return kFirstStatusOffset + actuator_index * kStatusRegisterCount;
}
constexpr size_t get_command_offset(size_t actuator_count, size_t actuator_index) {
  return get_status_offset(actuator_count) + actuator_index * kCommandRegisterCount;
}
constexpr size_t count_control_block_registers(size_t actuator_count) {
  return get_command_offset(actuator_count, actuator_count);
}

// The commands of `stormmesh-controller --test-plc` have keys above every record's of their epoch. The last
// one has the sequence 0 in the next epoch, which leaves that epoch to the next boot.
inline constexpr uint32_t kFirstTestSequence = 1U << 30;
constexpr bool is_test_key(RecordKey key) {
  return key.sequence >= kFirstTestSequence || (key.sequence == 0 && key.epoch > 0);
}
// The highest epoch whose commands a PLC with the last key `key` may ignore.
constexpr uint32_t get_used_epoch(RecordKey key) {
  return key.sequence == 0 && key.epoch > 0 ? key.epoch - 1 : key.epoch;
}

// A running PLC updates its clock at least this often.
inline constexpr int64_t kMaxScanPeriodMs = 1000;

// Ages saturate here, at the largest positive DINT or TIME of IEC 61131-3 controllers.
inline constexpr uint32_t kMaxPlcAgeMs = INT32_MAX;

// Times named `clock` are on the PLC's own millisecond counter, which wraps.
struct PlcHeader {
  uint16_t version = kControlBlockVersion;
  uint16_t actuator_count = 0;
  uint32_t clock_ms = 0;
  uint32_t boot_count = 0;
  RecordKey synced_key;
  uint32_t heartbeat_not_after_clock_ms = 0;
  uint32_t program_start_count = 0;
  uint32_t test_stamp = 0;
};

struct PlcActuatorStatus {
  static constexpr uint16_t kDrivenFlag = 1;
  static constexpr uint16_t kLocalLatchFlag = 2;
  static constexpr uint16_t kCutOutFlag = 8;
  static constexpr uint16_t kFloatFlag = 16;
  static constexpr uint16_t kCutOutFittedFlag = 32;
  static constexpr uint16_t kFloatFittedFlag = 64;

  uint16_t flags = 0;
  uint16_t starts_in_last_hour = 0;
  float target = 0;
  RecordKey last_key;
  uint32_t change_age_ms = kMaxPlcAgeMs;
  uint32_t run_state_age_ms = kMaxPlcAgeMs;
  // See OrderRegisters.
  uint32_t order_version = 0;
  std::array<uint32_t, kMaxLockoutCount> lockout_ids{};
  uint32_t last_order_id = 0;
  uint32_t ended_order_id = 0;
  uint32_t override_id = 0;
  float override_setting = 0;
  uint32_t override_remaining_ms = 0;
  uint16_t override_state = 0;
  uint16_t local_latch_count = 0;
  uint32_t local_latch_age_ms = kMaxPlcAgeMs;

  bool has_flag(uint16_t flag) const { return (flags & flag) != 0; }
};
static_assert(sizeof(PlcActuatorStatus) == 2 * kStatusRegisterCount);

// The key is last, so a PLC that sees a new key has the rest too.
struct PlcCommand {
  static constexpr uint16_t kReturnKind = 4;

  uint16_t kind = 0;  // A CommandKind, or kReturnKind.
  uint16_t reason = 0;
  float setting = 0;
  uint32_t sample_clock_ms = 0;  // Less 1 ms.
  uint32_t not_after_clock_ms = 0;
  OrderArguments order;
  float sampled_depth_m = 0;
  uint32_t downstream_state_tag = 0;
  RecordKey key;
};

STORMMESH_FIELDS(RecordKey, epoch, sequence)
STORMMESH_FIELDS(OrderArguments, base_version, new_version, order_id, operand)
STORMMESH_FIELDS(PlcHeader, version, actuator_count, clock_ms, boot_count, synced_key,
                 heartbeat_not_after_clock_ms, program_start_count, test_stamp)
STORMMESH_FIELDS(PlcActuatorStatus, flags, starts_in_last_hour, target, last_key, change_age_ms,
                 run_state_age_ms, order_version, lockout_ids, last_order_id, ended_order_id, override_id,
                 override_setting, override_remaining_ms, override_state, local_latch_count,
                 local_latch_age_ms)
STORMMESH_FIELDS(PlcCommand, kind, reason, setting, sample_clock_ms, not_after_clock_ms, order,
                 sampled_depth_m, downstream_state_tag, key)

// Calls `visit` with each number in `value`, in order.
void visit_numbers(auto& value, const auto& visit) {
  if constexpr (HasFields<decltype(value)>) {
    visit_fields(value, [&](std::string_view /*name*/, auto& field) { visit_numbers(field, visit); });
  } else if constexpr (std::ranges::range<decltype(value)>) {
    std::ranges::for_each(value, visit);
  } else {
    visit(value);
  }
}

template <typename Number>
using RegisterBits = std::conditional_t<sizeof(Number) == 2, uint16_t, uint32_t>;

// `Value` has no padding.
template <typename Value>
std::array<uint16_t, sizeof(Value) / 2> encode_registers(const Value& value, RegisterOrder order) {
  std::array<uint16_t, sizeof(Value) / 2> registers{};
  std::span<uint16_t> rest = registers;
  visit_numbers(value, [&]<typename Number>(const Number& number) {
    split_into_registers(std::bit_cast<RegisterBits<Number>>(number), order, rest.first(sizeof(Number) / 2));
    rest = rest.subspan(sizeof(Number) / 2);
  });
  return registers;
}

// `registers` holds at least a whole `Value`.
template <typename Value>
Value decode_registers(std::span<const uint16_t> registers, RegisterOrder order) {
  Value value{};
  visit_numbers(value, [&]<typename Number>(Number& number) {
    number = std::bit_cast<Number>(
        static_cast<RegisterBits<Number>>(join_registers(registers.first(sizeof(Number) / 2), order)));
    registers = registers.subspan(sizeof(Number) / 2);
  });
  return value;
}

}  // namespace stormmesh

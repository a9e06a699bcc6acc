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

inline constexpr uint16_t kControlBlockVersion = 1;

// Offsets from the block's first register.
inline constexpr uint16_t kBootCountOffset = 4;
inline constexpr uint16_t kSyncedKeyOffset = 6;
inline constexpr uint16_t kHeartbeatOffset = 10;
inline constexpr uint16_t kFirstStatusOffset = 12;
inline constexpr uint16_t kStatusRegisterCount = 20;
inline constexpr uint16_t kFirstCommandOffset = 200;
inline constexpr uint16_t kCommandRegisterCount = 24;
inline constexpr uint16_t kControlBlockRegisterCount =
    kFirstCommandOffset + kMaxActuators * kCommandRegisterCount;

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
};

struct PlcActuatorStatus {
  static constexpr uint16_t kDrivenFlag = 1;
  static constexpr uint16_t kLockedOutFlag = 2;
  static constexpr uint16_t kSupportsReturnFlag = 4;
  static constexpr uint16_t kCutOutFlag = 8;
  static constexpr uint16_t kFloatFlag = 16;

  uint16_t flags = 0;
  uint16_t starts_in_last_hour = 0;
  float target = 0;
  RecordKey last_key;
  uint32_t change_age_ms = kMaxPlcAgeMs;
  uint32_t run_state_age_ms = kMaxPlcAgeMs;
  OrderRegisters orders;
};

// The key is last, so a PLC that sees a new key has the rest too.
struct PlcCommand {
  static constexpr uint16_t kReturnKind = 4;

  uint16_t kind = 0;  // A CommandKind, or kReturnKind.
  uint16_t reason = 0;
  float setting = 0;
  uint32_t sample_clock_ms = 0;  // Less 1 ms.
  uint32_t not_after_clock_ms = 0;
  OrderRegisters orders;
  float sampled_depth_m = 0;
  uint32_t downstream_state_tag = 0;
  RecordKey key;
};

STORMMESH_FIELDS(RecordKey, epoch, sequence)
STORMMESH_FIELDS(OrderRegisters, words)
STORMMESH_FIELDS(PlcHeader, version, actuator_count, clock_ms, boot_count, synced_key,
                 heartbeat_not_after_clock_ms)
STORMMESH_FIELDS(PlcActuatorStatus, flags, starts_in_last_hour, target, last_key, change_age_ms,
                 run_state_age_ms, orders)
STORMMESH_FIELDS(PlcCommand, kind, reason, setting, sample_clock_ms, not_after_clock_ms, orders,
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

// Serves the lockouts of a PLC with control block version 1, by converting its statuses and commands. Its
// header, and the layout of a command, are those of version 2.
#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>

#include "core/plc/control_block.h"
#include "core/protocol/order_program.h"
#include "core/protocol/version1_orders.h"

namespace stormmesh {

struct Version1Status {
  static constexpr uint16_t kLatchFlag = 2;

  uint16_t flags = 0;
  uint16_t starts_in_last_hour = 0;
  float target = 0;
  RecordKey last_key;
  uint32_t change_age_ms = kMaxPlcAgeMs;
  uint32_t run_state_age_ms = kMaxPlcAgeMs;
  Version1OrderWords words{};
};

STORMMESH_FIELDS(Version1Status, flags, starts_in_last_hour, target, last_key, change_age_ms,
                 run_state_age_ms, words)

constexpr size_t get_version1_status_offset(size_t actuator_index) {
  return 12 + actuator_index * sizeof(Version1Status) / 2;
}
constexpr size_t get_version1_command_offset(size_t actuator_index) {
  return 200 + actuator_index * kCommandRegisterCount;
}

class Version1Adapter {
 public:
  // An override in the words does not count, since the site runs in shadow mode.
  PlcActuatorStatus convert_status(size_t actuator_index, const Version1Status& status) const {
    const OrderRegisters orders = decode_version1_orders(
        status.words, (status.flags & Version1Status::kLatchFlag) != 0, status.last_key);
    const SentOrder& sent = sent_orders_[actuator_index];
    const bool is_sent_order_last = sent.key == status.last_key;
    return {
        .flags = static_cast<uint16_t>((status.flags & ~Version1Status::kLatchFlag) |
                                       (orders.is_latched_locally ? PlcActuatorStatus::kLocalLatchFlag : 0)),
        .starts_in_last_hour = status.starts_in_last_hour,
        .target = status.target,
        .last_key = status.last_key,
        .change_age_ms = status.change_age_ms,
        .run_state_age_ms = status.run_state_age_ms,
        .order_version = orders.version,
        .lockout_ids = orders.lockout_ids,
        .last_order_id = is_sent_order_last ? sent.order_id : 0,
        .ended_order_id = is_sent_order_last ? sent.ended_order_id : 0,
        .local_latch_count = orders.local_latch_count};
  }

  // Changes `written`, which has `command` in version 2, to the words that it makes of `orders`. Returns
  // false if it is not to be written.
  bool convert_command(const Command& command, OrderRegisters orders, PlcCommand& written) {
    const bool was_latched = orders.is_locked_out();
    // The words have no space for a local latch beside four lockouts, and the last release would clear it.
    if (!execute_order_command(orders, command) ||
        (orders.is_latched_locally && std::ranges::count(orders.lockout_ids, 0U) == 0)) {
      return false;
    }
    // The kinds set the latch, clear it, and only store the words.
    const CommandKind unlatched_kind = was_latched ? CommandKind::kRelease : CommandKind::kOverride;
    written.kind = static_cast<uint16_t>(orders.is_locked_out() ? CommandKind::kLockout : unlatched_kind);
    written.order = std::bit_cast<OrderArguments>(encode_version1_orders(orders));
    sent_orders_[command.actuator_index] = {command.key, orders.last_order_id, orders.ended_order_id};
    return true;
  }

 private:
  // Version 1 does not record these. After a crash, the site restores a lockout whose release it has not
  // logged.
  struct SentOrder {
    RecordKey key;
    uint32_t order_id = 0;
    uint32_t ended_order_id = 0;
  };

  std::array<SentOrder, kMaxActuators> sent_orders_{};
};

}  // namespace stormmesh

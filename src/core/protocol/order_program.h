// What a PLC's program does with an actuator's order registers, by the rules of docs/plc.md.
#pragma once

#include <algorithm>
#include <cstdint>

#include "core/protocol/site_io.h"

namespace stormmesh {

// Returns the id of the override if one was running, and otherwise 0.
inline uint32_t end_override(OrderRegisters& registers, OverrideState cause) {
  const uint32_t id = registers.get_running_override_id();
  registers.override_state = id != 0 ? cause : registers.override_state;
  return id;
}

// For a person at the site who sets or clears the local latch.
inline void switch_local_latch(OrderRegisters& registers, bool is_set, int64_t now_ms) {
  if (registers.is_latched_locally != is_set) {
    registers.is_latched_locally = is_set;
    registers.local_latch_count += is_set ? 1 : 0;
    registers.local_latch_change_ms = now_ms;
    ++registers.version;
    end_override(registers, OverrideState::kEndedByLocalLatch);
  }
}

// `command` is not a CommandKind::kSet. Returns false, and changes nothing, if the PLC ignores it.
inline bool execute_order_command(OrderRegisters& registers, const Command& command) {
  const OrderArguments& arguments = command.order;
  OrderRegisters next = registers;
  next.version = arguments.new_version;
  next.last_order_id = arguments.order_id;
  next.ended_order_id = 0;
  if (command.kind != CommandKind::kOverride && next.holds_lockout(arguments.operand)) {
    std::ranges::replace(next.lockout_ids, arguments.operand, 0U);
    next.ended_order_id = arguments.operand;
  }
  if (next.get_running_override_id() != 0 &&
      (command.kind != CommandKind::kRelease || arguments.operand == next.override_id)) {
    next.ended_order_id = end_override(next, OverrideState::kEndedByOrder);
  }
  if (command.kind == CommandKind::kOverride) {
    next.override_id = arguments.order_id;
    next.override_setting = command.value;
    next.override_end_ms = command.sample_time_ms + arguments.operand;
    next.override_state = OverrideState::kRunning;
  } else if (command.kind == CommandKind::kLockout && !next.holds_lockout(arguments.order_id)) {
    auto* const slot = std::ranges::find(next.lockout_ids, 0U);
    if (slot == next.lockout_ids.end()) {
      return false;
    }
    *slot = arguments.order_id;
  }
  if (arguments.base_version != registers.version ||
      (command.kind == CommandKind::kOverride && registers.is_locked_out())) {
    return false;
  }
  registers = next;
  return true;
}

// Whether `command` counts as a change of an actuator, which P1 keeps 10 s apart.
constexpr bool is_actuator_change(const Command& command, bool was_locked_out) {
  return command.kind == CommandKind::kRelease ? was_locked_out : command.kind != CommandKind::kOverride;
}

}  // namespace stormmesh

#pragma once

#include "core/protocol/order_program.h"

namespace stormmesh::test {

// What a PLC does when a person sets or clears an actuator's local latch.
inline void switch_local_latch(OrderRegisters& registers, bool is_set, int64_t now_ms) {
  if (registers.is_latched_locally != is_set) {
    registers.is_latched_locally = is_set;
    registers.local_latch_count += is_set ? 1 : 0;
    registers.local_latch_change_ms = now_ms;
    ++registers.version;
    end_override(registers, OverrideState::kEndedByLocalLatch);
  }
}

}  // namespace stormmesh::test

// The four words in which control block version 1 stores an actuator's orders, without reading them:
//
//   while latched     lockout id | lockout id or 0 | lockout id or 0 | lockout id or 0
//   otherwise         version, which is the PLC's clock at the last order | override id or 0 | its setting |
//                     kVersion1UnlatchedFlag + its duration in ms
//
// It has one latch. If that was set at the site, the words hold no lockout, or an id with kSiteLatchFlag.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

#include "core/protocol/order_registers.h"

namespace stormmesh {

using Version1OrderWords = std::array<uint32_t, kMaxLockoutCount>;

inline constexpr uint32_t kVersion1UnlatchedFlag = kMaxOrderId + 1;

// `override_end_ms` of the result is on the PLC's clock.
inline OrderRegisters decode_version1_orders(const Version1OrderWords& words, bool is_latched,
                                             RecordKey last_key) {
  const bool has_unlatched_layout = (words[3] & kVersion1UnlatchedFlag) != 0;
  OrderRegisters registers;
  if (is_latched) {
    // A latched PLC applies no other commands than orders, so its last key serves as the version.
    registers.version = std::max<uint32_t>(1, last_key.epoch * 0x9E3779B9U + last_key.sequence);
    if (!has_unlatched_layout) {
      std::ranges::replace_copy_if(words, registers.lockout_ids.begin(), is_site_latch, 0U);
    }
    registers.is_latched_locally = !registers.is_locked_out() || is_site_latch(words[0]);
    registers.local_latch_count = registers.is_latched_locally ? 1 : 0;
  } else if (has_unlatched_layout) {
    registers.version = words[0];
    if (words[1] != 0) {
      registers.override_id = words[1];
      registers.override_setting = std::bit_cast<float>(words[2]);
      registers.override_end_ms = int64_t{words[0]} + (words[3] & ~kVersion1UnlatchedFlag);
      registers.override_state = OverrideState::kRunning;
    }
  }
  return registers;
}

// For registers without an override. The latch is to be set if they are locked out.
inline Version1OrderWords encode_version1_orders(const OrderRegisters& registers) {
  return registers.is_locked_out() ? read_order_set({.orders = registers, .is_locked_out = true}).ids
                                   : Version1OrderWords{registers.version, 0, 0, kVersion1UnlatchedFlag};
}

}  // namespace stormmesh

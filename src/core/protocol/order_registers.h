// P1: the orders that an actuator's PLC holds, as the historian knows them, and the command for an order.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>

#include "core/protocol/order.h"
#include "core/protocol/site_io.h"

namespace stormmesh {

// A pump whose position reads at most this has stopped.
inline constexpr float kMaxStoppedPosition = 0.045F;

// The orders in force at one actuator.
struct OrderSet {
  uint32_t version = 0;                          // See OrderRegisters.
  std::array<uint32_t, kMaxLockoutCount> ids{};  // The lockouts or else the override, and then zeros.
  bool is_locked_out = false;

  size_t count_ids() const { return std::ranges::find(ids, 0U) - ids.begin(); }
  bool contains(uint32_t id) const { return id != 0 && std::ranges::find(ids, id) != ids.end(); }
  bool operator==(const OrderSet&) const = default;
};

// A site's digest is the XOR of those of its actuators. It is 0 for a PLC that has had no order.
uint32_t compute_order_digest(size_t actuator_index, const OrderSet& held);
// In place of the digest of a site that does not read its registers.
inline constexpr uint32_t kUnreadOrderDigest = 1;

// In the id under which a local latch is reported.
inline constexpr uint32_t kSiteLatchFlag = kMaxOrderId + 1;
constexpr bool is_site_latch(uint32_t id) { return id > kMaxOrderId; }
// Of the local latch that is set, or was set last.
constexpr uint32_t get_local_latch_id(const OrderRegisters& registers) {
  return kSiteLatchFlag | registers.local_latch_count;
}
// Unlike is_site_latch, false for the id that control block version 1 stored for a latch.
constexpr bool is_local_latch_id(uint32_t id) { return (id & ~uint32_t{UINT16_MAX}) == kSiteLatchFlag; }

// The local latch counts as the first lockout, unless every slot is used.
OrderSet read_order_set(const ActuatorReading& reading);

// An order at its site.
struct ReceivedOrder {
  Order order;
  int64_t expires_at_ms = 0;  // Overrides only. On the I/O clock, which is monotonic within one boot.
};

// The command that brings an order into force.
struct OrderUpdate {
  CommandKind kind = CommandKind::kOverride;
  OrderArguments arguments;
  float setting = 0;            // Of an override.
  bool keeps_override = false;  // A release of another order than the override that runs.
  // For the log: kLockout if it leaves the actuator locked out, kRelease if it frees it, and else kOverride.
  CommandKind effect = kind;

  bool is_release() const { return kind == CommandKind::kRelease && !keeps_override; }
};

// nullopt if the PLC would ignore it: its base version is not the PLC's, or it is an override for a locked
// actuator, or a lockout without a free slot. A lockout that the PLC holds applies again only to replace
// another. An override that has expired is stored with no time left.
std::optional<OrderUpdate> plan_order(const Sample& sample, const ReceivedOrder& received);

}  // namespace stormmesh

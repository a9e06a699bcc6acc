// An operator's order. The historian signs it and the site verifies it, so relays need no trust.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "core/protocol/units.h"

namespace stormmesh {

// Stored, so never renumbered.
enum class OrderAction : uint8_t {
  kOverride,
  kLockout,
  kRelease,  // Ends one lockout of its own author, or one override.
  kRemove,   // Ends one lockout of another author.
};

constexpr bool is_release(OrderAction action) { return action >= OrderAction::kRelease; }

constexpr const char* get_order_action_name(OrderAction action) {
  constexpr std::array kNames{"override", "lockout", "release", "remove"};
  return action <= OrderAction::kRemove ? kNames[static_cast<size_t>(action)] : nullptr;
}

inline constexpr size_t kMaxAuthorSize = 32;
inline constexpr uint32_t kMaxOrderId = INT32_MAX;
// A site's ring holds its orders for at least a week.
inline constexpr uint32_t kMaxOverrideMs = 7 * 86'400'000;

// The `base_version` of an override that the historian has stopped before it sent it with any version. No PLC
// reaches it.
inline constexpr uint32_t kUnsentVersion = UINT32_MAX - 1;

struct Order {
  uint32_t id = 0;  // Random, so it says nothing of precedence; 0 means none.
  SiteIndex site = kNoSite;
  uint8_t actuator_index = 0;
  OrderAction action = OrderAction::kRelease;
  float setting = 0;         // Of an override, as is `duration_ms`.
  uint32_t duration_ms = 0;  // From the start of Downlink::age_ms; in a gateway's copy, from `submitted_s`.
  std::array<char, kMaxAuthorSize> author{};  // Padded with zeros.
  uint32_t target_id = 0;  // The order that a release ends, or the lockout that a lockout replaces.
  // The order applies only to the OrderSet with this version, and changes it. So a replay does nothing.
  uint32_t base_version = 0;
  // These two serve only a historian that restores the order; see StoredOrder.
  uint32_t sequence = 0;
  int32_t submitted_s = 0;

  bool operator==(const Order&) const = default;
};

// HMAC-SHA256 truncated to 128 bits, the least that RFC 2104 recommends for it.
using OrderTag = std::array<uint8_t, 16>;

}  // namespace stormmesh

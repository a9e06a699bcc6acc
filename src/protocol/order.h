// An operator's order. The historian signs it and the site verifies it, so relays need no trust.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "protocol/record.h"
#include "protocol/units.h"

namespace stormmesh {

enum class OrderAction : uint8_t {
  kOverride,
  kLockout,
  kRelease,  // Ends a lockout and an override.
};

inline constexpr size_t kMaxAuthorSize = 32;

struct Order {
  uint32_t id = 0;  // Increases across all orders; 0 means none.
  SiteIndex site = kNoSite;
  uint8_t actuator_index = 0;
  OrderAction action = OrderAction::kRelease;
  float setting = 0;                          // Overrides only, as is `expires_at_ms`.
  int64_t expires_at_ms = 0;                  // On the I/O clock; a whole number of seconds.
  std::array<char, kMaxAuthorSize> author{};  // Padded with zeros.

  bool operator==(const Order&) const = default;
};

// HMAC-SHA256 truncated to 128 bits, the least that RFC 2104 recommends for it.
using OrderTag = std::array<uint8_t, 16>;

// The newest order that a site has durably logged for one actuator.
struct ActiveOrder {
  uint32_t id = 0;  // 0 if there is none.
  OrderAction action = OrderAction::kRelease;
  float setting = 0;
  int64_t expires_at_ms = 0;
};

// `amount` holds the expiry in seconds in its high half and the id in its low half.
constexpr Record make_order_record(int64_t time_ms, const Order& order) {
  const auto expires_at_s = static_cast<uint64_t>(order.expires_at_ms / 1000);
  return {{},
          time_ms,
          RecordKind::kOrder,
          static_cast<uint8_t>(order.action),
          order.actuator_index,
          order.setting,
          static_cast<int64_t>(expires_at_s << 32 | order.id)};
}

constexpr ActiveOrder parse_order_record(const Record& record) {
  const auto expires_at_s = static_cast<int64_t>(static_cast<uint64_t>(record.amount) >> 32);
  return {static_cast<uint32_t>(record.amount), static_cast<OrderAction>(record.detail), record.value,
          expires_at_s * 1000};
}

constexpr const char* get_order_action_name(OrderAction action) {
  switch (action) {
    case OrderAction::kOverride:
      return "override";
    case OrderAction::kLockout:
      return "lockout";
    case OrderAction::kRelease:
      return "release";
  }
  return "unknown";
}

}  // namespace stormmesh

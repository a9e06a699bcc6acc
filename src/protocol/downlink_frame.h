// The historian's rare messages to sites. They are flooded, so relays keep no routes toward the leaves.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <variant>

#include "protocol/order.h"
#include "protocol/wire.h"

namespace stormmesh {

// The requests for a copy that a gateway can take in one cycle.
inline constexpr size_t kMaxOrderCopyCount = 4;

// The longest encoding is of a full ResendRequests.
inline constexpr size_t kMaxDownlinkSize = 104;

struct SignedOrder {
  Order order;
  OrderTag tag{};

  bool operator==(const SignedOrder&) const = default;
};

// The historian lacks records that `site` believes committed.
struct ResendRequest {
  SiteIndex site = kNoSite;
  RecordKey after;

  bool operator==(const ResendRequest&) const = default;
};

// Unused entries name kNoSite.
using ResendRequests = std::array<ResendRequest, 8>;

struct Downlink {
  uint32_t serial = 0;        // Distinguishes floods; a retry has a new one.
  uint8_t hop_limit = 0;      // The hops that it may still take.
  bool is_tree_only = false;  // Only sites that route through the gateway relay it.
  std::variant<SignedOrder, ResendRequests> body;

  // An order that may take no hop asks the gateway to log a copy, from which a historian can restore it.
  bool is_copy_request() const { return hop_limit == 0 && std::holds_alternative<SignedOrder>(body); }
  // Resend requests that name no site ask every site for a status, which shows what the historian lacks.
  bool is_status_request() const {
    const auto* requests = std::get_if<ResendRequests>(&body);
    return requests != nullptr && requests->front().site == kNoSite;
  }
  bool operator==(const Downlink&) const = default;
};

// `frame` holds at least kMaxDownlinkSize bytes. Returns the size.
size_t encode_downlink(const Downlink& downlink, std::span<uint8_t> frame);
std::optional<Downlink> decode_downlink(std::span<const uint8_t> frame);

// The bytes that an order's tag authenticates.
void write_order(WireWriter& writer, const Order& order);

// The same bytes as the amounts of consecutive kOrderCopy records.
using OrderCopy = std::array<int64_t, 7>;
OrderCopy encode_order_copy(const Order& order);
std::optional<Order> decode_order_copy(const OrderCopy& copy);

}  // namespace stormmesh

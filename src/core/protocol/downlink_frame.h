// The historian's messages to sites. Each is a flood, which may name its relays, so no site keeps routes
// toward the leaves.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <variant>

#include "core/protocol/log_tag.h"
#include "core/protocol/order.h"
#include "core/protocol/wire.h"

namespace stormmesh {

// The requests for a copy that a gateway can take in one cycle.
inline constexpr size_t kMaxOrderCopyCount = 4;

inline constexpr size_t kMaxDownlinkSize = 104;

struct SignedOrder {
  Order order;
  OrderTag tag{};

  bool operator==(const SignedOrder&) const = default;
};

// The historian's word that it has committed the log of `site` up to `last_key`. Only this frees the ring.
struct Receipt {
  SiteIndex site = kNoSite;
  bool is_resend_request = false;  // It lacks the record after `last_key`, which should have arrived.
  RecordKey last_key;
  LogTag tag{};

  bool operator==(const Receipt&) const = default;
};

// In place of a receipt: tells a gateway, by radio, that the historian runs and gets no answer from it.
constexpr Receipt make_backhaul_notice(SiteIndex gateway) { return {gateway}; }

// The bytes that a receipt's tag authenticates.
std::array<uint8_t, 11> encode_receipt(const Receipt& receipt);

// A hash filter of sites, as AddressBits is.
using RelayBits = uint64_t;
inline constexpr RelayBits kAllRelayBits = UINT64_MAX;
constexpr RelayBits get_relay_bit(SiteIndex site) { return RelayBits{1} << (site % (8 * sizeof(RelayBits))); }

struct Receipts {
  RelayBits relay_bits = 0;        // The sites on the routes to the addressees. No other relays the flood.
  std::array<Receipt, 4> entries;  // Unused ones name kNoSite.

  bool operator==(const Receipts&) const = default;
};

struct Downlink {
  uint32_t serial = 0;        // Distinguishes floods; a retry has a new one.
  uint8_t hop_limit = 0;      // The hops that it may still take.
  bool is_tree_only = false;  // Only sites that route through the gateway relay it.
  std::variant<SignedOrder, Receipts> body;
  // Orders only: the time until the frame was built, from when the historian took an override or sent
  // another.
  uint32_t age_ms = 0;
  RelayBits order_relay_bits = kAllRelayBits;  // Orders only; see Receipts::relay_bits.

  RelayBits get_relay_bits() const {
    const auto* receipts = std::get_if<Receipts>(&body);
    return receipts != nullptr ? receipts->relay_bits : order_relay_bits;
  }
  // On the backhaul, an order that may take no hop asks the gateway to log a copy for the historian.
  bool is_copy_request() const { return hop_limit == 0 && std::holds_alternative<SignedOrder>(body); }
  bool operator==(const Downlink&) const = default;
};

// `frame` holds at least kMaxDownlinkSize bytes. Returns the size.
size_t encode_downlink(const Downlink& downlink, std::span<uint8_t> frame);
std::optional<Downlink> decode_downlink(std::span<const uint8_t> frame);

// The bytes that an order's tag authenticates.
void write_order(WireWriter& writer, const Order& order);

// Those bytes and the tag, as the amounts of consecutive kOrderCopy records.
using OrderCopy = std::array<int64_t, 10>;
OrderCopy encode_order_copy(const SignedOrder& order);
std::optional<SignedOrder> decode_order_copy(const OrderCopy& copy);

}  // namespace stormmesh

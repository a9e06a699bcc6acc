// Orders and the I/O module's state as log records. docs/log.md describes them.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "core/protocol/order_registers.h"
#include "core/protocol/record.h"

namespace stormmesh {

constexpr bool is_order_record(const Record& record) {
  return record.kind == RecordKind::kOrder || record.kind == RecordKind::kOrderCopy ||
         record.kind == RecordKind::kOrderState || record.kind == RecordKind::kOrderOutcome;
}

// The `detail` of the kAuthor record that precedes those of the name, which count from 0. Its `amount` holds
// the order's sequence and target. Logs of earlier releases have one with detail 4 in its place.
inline constexpr uint8_t kOrderLinksDetail = 5;
// The kOrderCopy records of one copy count up from this `detail`. Those below it are of earlier releases.
inline constexpr uint8_t kFirstOrderCopyDetail = 16;

constexpr int64_t pack_halves(uint32_t high, uint32_t low) {
  return static_cast<int64_t>(uint64_t{high} << 32 | low);
}
constexpr uint32_t get_high_half(int64_t amount) { return static_cast<uint64_t>(amount) >> 32; }
constexpr uint32_t get_low_half(int64_t amount) { return static_cast<uint32_t>(amount); }

// The receipt of an order. `amount` holds an override's expiry in seconds or else the base version, and then
// the id.
constexpr Record make_order_record(int64_t time_ms, const ReceivedOrder& received) {
  const Order& order = received.order;
  const uint32_t high_half =
      order.action == OrderAction::kOverride ? (received.expires_at_ms + 999) / 1000 : order.base_version;
  return {{},
          time_ms,
          RecordKind::kOrder,
          static_cast<uint8_t>(order.action),
          order.actuator_index,
          order.setting,
          pack_halves(high_half, order.id)};
}

// What became of an order at its site. Stored, so never renumbered. docs/order-protocol.md says when a
// refusal is final.
enum class OrderOutcome : uint8_t {
  kApplied,  // The PLC holds the lockout or the override, or has executed the release.
  // The order was never applied.
  kRefusedLocked,      // An override under a lockout, or older than the local latch's last change or the PLC.
  kRefusedOutdated,    // An override for another version.
  kRefusedExpired,     // An override with no time left.
  kRefusedUntested,    // An override for a site in shadow mode.
  kRefusedLocalLatch,  // A release of the local latch.
  // The order has been in force.
  kReleased,
  kReplaced,
  kExpired,
  kEndedByLocalLatch,
  kEndedByPlcRestart,
  kEndedUnknown,
  kRestored,          // The PLC had lost the lockout, and holds it again from the site's log.
  kRefusedWithdrawn,  // An override that the historian has sent with a duration of 0.
};

inline constexpr std::array kOrderOutcomeNames{"applied",
                                               "refused_locked",
                                               "refused_outdated",
                                               "refused_expired",
                                               "refused_untested",
                                               "refused_local_latch",
                                               "released",
                                               "replaced",
                                               "expired",
                                               "ended_by_local_latch",
                                               "ended_by_plc_restart",
                                               "ended_unknown",
                                               "restored",
                                               "refused_withdrawn"};
static_assert(kOrderOutcomeNames.size() == static_cast<size_t>(OrderOutcome::kRefusedWithdrawn) + 1);

constexpr bool is_refusal(OrderOutcome outcome) {
  return (outcome > OrderOutcome::kApplied && outcome < OrderOutcome::kReleased) ||
         outcome == OrderOutcome::kRefusedWithdrawn;
}
constexpr bool is_known_end(OrderOutcome outcome) {
  return outcome >= OrderOutcome::kReleased && outcome < OrderOutcome::kEndedUnknown;
}

// The content of a kOrderOutcome record.
struct OrderEvent {
  uint32_t order_id = 0;
  OrderOutcome outcome = OrderOutcome::kApplied;
  uint32_t cause_id = 0;  // With kReleased and kReplaced: the order that ended it, if an order did.

  bool operator==(const OrderEvent&) const = default;
};

constexpr Record make_order_outcome_record(int64_t time_ms, uint8_t actuator_index, const OrderEvent& event) {
  return {{},
          time_ms,
          RecordKind::kOrderOutcome,
          static_cast<uint8_t>(event.outcome),
          actuator_index,
          0,
          pack_halves(event.cause_id, event.order_id)};
}

constexpr std::optional<OrderEvent> parse_order_outcome_record(const Record& record) {
  if (record.detail >= kOrderOutcomeNames.size() || get_low_half(record.amount) == 0) {
    return std::nullopt;
  }
  return OrderEvent{get_low_half(record.amount), OrderOutcome{record.detail}, get_high_half(record.amount)};
}

// An OrderSet takes one kOrderState record for each id, and at least one. Each holds the version and that id
// in `amount`, and for an override its remaining seconds in `value`. Details 0 and 1 are of earlier releases.
inline constexpr uint8_t kUnlockedDetail = 2;
inline constexpr uint8_t kFirstLockedDetail = 3;
inline constexpr uint8_t kLastLockedDetail = kFirstLockedDetail + kMaxLockoutCount * kMaxLockoutCount - 1;

inline Record make_order_state_record(int64_t time_ms, uint8_t actuator_index, const OrderSet& held,
                                      size_t id_index) {
  const size_t locked_detail = kFirstLockedDetail + (held.count_ids() - 1) * kMaxLockoutCount + id_index;
  return {{},
          time_ms,
          RecordKind::kOrderState,
          static_cast<uint8_t>(held.is_locked_out ? locked_detail : kUnlockedDetail),
          actuator_index,
          0,
          pack_halves(held.version, held.ids[id_index])};
}

// What one kOrderState record says of an OrderSet.
struct OrderStatePart {
  uint32_t version = 0;
  uint32_t id = 0;
  bool is_locked_out = false;
  uint8_t index = 0;
  uint8_t count = 1;
};

constexpr std::optional<OrderStatePart> parse_order_state_record(const Record& record) {
  const uint32_t high_half = get_high_half(record.amount);
  const uint32_t low_half = get_low_half(record.amount);
  if (record.detail < kUnlockedDetail) {
    // The override's id, and that of the last lockout or release.
    return OrderStatePart{0, record.detail != 0 ? low_half : high_half, record.detail != 0};
  }
  if (record.detail == kUnlockedDetail) {
    return OrderStatePart{high_half, low_half};
  }
  const uint8_t index = (record.detail - kFirstLockedDetail) % kMaxLockoutCount;
  const uint8_t count = (record.detail - kFirstLockedDetail) / kMaxLockoutCount + 1;
  if (index >= count || count > kMaxLockoutCount || low_half == 0) {
    return std::nullopt;
  }
  return OrderStatePart{high_half, low_half, true, index, count};
}

}  // namespace stormmesh

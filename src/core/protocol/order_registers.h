// P1: how an actuator's I/O module holds the orders in force, and how an order changes them.
//
//   words while latched     lockout id | lockout id or 0 | lockout id or 0 | lockout id or 0
//   words otherwise         the module's counter at the last order | override id or 0 | its setting |
//                           kUnlatchedFlag + its duration in ms
//
// Without an override, the third word is 0, or the counter at the end of a latch that was set at the site.
// Words of an unlatched module without that flag hold no order; see find_repair.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <optional>

#include "core/protocol/order.h"
#include "core/protocol/site_io.h"

namespace stormmesh {

inline constexpr size_t kMaxLockoutCount = std::tuple_size_v<decltype(OrderRegisters::words)>;

// A pump whose position reads at most this has stopped.
inline constexpr float kMaxStoppedPosition = 0.045F;

// The orders that one actuator's I/O module holds.
struct OrderSet {
  uint32_t version = 0;  // Changes with each order that is applied. 0 in a module that has had none.
  std::array<uint32_t, kMaxLockoutCount> ids{};  // The lockouts or else the override, and then zeros.
  bool is_locked_out = false;

  size_t count_ids() const { return std::ranges::find(ids, 0U) - ids.begin(); }
  bool contains(uint32_t id) const { return id != 0 && std::ranges::find(ids, id) != ids.end(); }
  bool operator==(const OrderSet&) const = default;
};

// A site's digest is the XOR of those of its actuators. It is 0 for a module that has had no order.
uint32_t compute_order_digest(size_t actuator_index, const OrderSet& held);
// In place of the digest of a site that does not read its registers.
inline constexpr uint32_t kUnreadOrderDigest = 1;

// Of a module whose counter has restarted under an override with `version`. No order leads to it.
constexpr uint32_t get_interrupted_version(uint32_t version) { return version + 1; }

inline constexpr uint32_t kSiteLatchFlag =
    kMaxOrderId + 1;  // In an id, which is then the first of its module.
constexpr bool is_site_latch(uint32_t id) { return id > kMaxOrderId; }

// A latch that no order has set counts as one lockout, with an id above kMaxOrderId.
OrderSet read_order_set(const ActuatorReading& reading);

// The command that brings an order into force, or that clears an expired override.
struct OrderUpdate {
  CommandKind kind = CommandKind::kOverride;
  OrderRegisters registers;
  uint32_t order_id = 0;
  bool is_unlatched_release = false;  // With CommandKind::kOverride: it leaves no order in force.

  bool is_release() const { return kind == CommandKind::kRelease || is_unlatched_release; }
};

// An order at its site.
struct ReceivedOrder {
  Order order;
  int64_t expires_at_ms = 0;  // Overrides only. On the I/O clock, which is monotonic within one boot.

  // For a repair that is a lockout: all ids that the module is to hold. They take the bytes of the author,
  // which a repair lacks, since a site's RAM has no space for both.
  static ReceivedOrder make_latch_repair(Order order, const OrderRegisters& lockouts) {
    order.id = lockouts.words[0];
    order.author = std::bit_cast<decltype(Order::author)>(std::array{OrderRegisters{}, lockouts});
    return {order};
  }
  // Empty for an operator's order, whose author is not blank.
  OrderRegisters get_repaired_lockouts() const {
    return order.author[0] == 0 ? std::bit_cast<std::array<OrderRegisters, 2>>(order.author)[1]
                                : OrderRegisters{};
  }
  // For an override that has expired after its setting was applied, or before its repair. It is stored all
  // the same, with no time left, since that acknowledges or ends it.
  void mark_completed() { expires_at_ms = kNeverMs; }
  bool is_completed() const { return expires_at_ms == kNeverMs; }
  // Whether it is a repair that stores the end of a site's latch, which is its target.
  bool ends_site_latch() const { return order.id == 0 && is_site_latch(order.target_id); }
};

// nullopt if the order's base version is not the module's, or if it is an override that has expired unapplied
// or is for a locked actuator, or a lockout that has no free word. A lockout that the module holds applies
// again only if the module holds its target too.
std::optional<OrderUpdate> apply_order(const Sample& sample, const ReceivedOrder& received);

// The order that a site gives itself when the module has changed without a command, if it has. `previous` is
// what the module held before. Unless its lockouts `may_be_released`, no words explain their absence.
//
//   a latch that has opened on an operator's lockouts   is set again
//   a latch that was set at the site                    gets an id of its own, which ends any override
//   such a latch that has been cleared                  has its end stored, with a new version
//   other words that are left behind an open latch      get a new version
//   an override in the words of an earlier release      is stored in the present layout
//   an override whose counter has restarted             is cleared, so that the historian sends it again
std::optional<ReceivedOrder> find_repair(const Sample& sample, uint8_t actuator_index,
                                         const OrderSet& previous, bool may_be_released = true,
                                         bool has_counter_restarted = false);

// Whether the module holds an override, and has applied no command since its counter started. Either it has
// restarted, or the override has been outranked throughout.
bool may_have_restarted_under_override(const Sample& sample, const ActuatorReading& reading);
// Whether the counter is above the value that `previous_offset_ms` predicts, which no restart explains.
bool has_counter_advanced(const Sample& sample, uint32_t previous_offset_ms);

// The latest time on the I/O clock at which the site's latch that `reading` records may have ended, or
// kNeverMs if it records none.
int64_t read_site_latch_end_ms(const Sample& sample, const ActuatorReading& reading);

struct StoredOverride {
  float setting = 0;
  int64_t remaining_ms = 0;  // At most 0 once it has expired.
};

// For the registers of an unlatched module.
std::optional<StoredOverride> read_override(const Sample& sample, const OrderRegisters& registers);
// The counter wraps, so an expired override must be cleared. That leaves the version as it is.
OrderUpdate clear_override(const OrderRegisters& registers);

}  // namespace stormmesh

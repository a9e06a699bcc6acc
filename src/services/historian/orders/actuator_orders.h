// The states of one actuator's orders, as its site's log shows them, and which of them are to be sent.
// docs/orders.md has the state diagram.
#pragma once

#include <compare>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "core/protocol/order_registers.h"
#include "services/historian/orders/order_index.h"
#include "services/historian/orders/order_outcomes.h"

namespace stormmesh {

struct ActuatorId {
  SiteIndex site = 0;
  uint8_t index = 0;

  auto operator<=>(const ActuatorId&) const = default;
};

using OrderReference = std::pair<ActuatorId, uint32_t>;  // With the order's id.

ActuatorId get_actuator(const auto& order) { return {order.site, order.actuator_index}; }

// The content of consecutive kOrderState records.
struct OrderReport {
  RecordKey key;  // Of the first.
  int64_t time_ms = 0;
  OrderSet held;
};

// The `base_version` of an override that waits for earlier orders. No PLC reaches it.
inline constexpr uint32_t kUnboundVersion = UINT32_MAX;

// The local latch takes no slot of the PLC, and such a report omits it.
inline bool is_every_slot_used(const OrderSet& held) {
  return held.count_ids() == kMaxLockoutCount && !is_local_latch_id(held.ids[0]);
}

struct DueOrder {
  uint32_t id = 0;
  uint32_t held_target_id = 0;  // The order in the PLC that it ends or evicts, or 0.
};

struct ActuatorOrders : OrderIndex {
  std::optional<OrderReport> report;  // With the largest key.
  // The last kOrderState record with an override's remaining time, which the store may not have written yet.
  std::optional<Record> override_report;
  OrderOutcomes outcomes;
  RecordKey last_applied_key;  // A `report` before it lacks the PLC's last order.
  // An override is sent with one version only, so it waits until the earlier orders have their outcomes. This
  // is the last one to have done so.
  uint32_t waiting_override_id = 0;
  // Otherwise it may have been sent, by a peer or before a boot with a disk that may be old.
  bool is_waiting_override_new = false;
  // The overrides that this boot sends until their site has logged an outcome. One that is no longer pending
  // is sent with no time left, so that the site refuses it.
  std::set<uint32_t> sent_override_ids;

  OrderSet get_held_orders() const { return report ? report->held : OrderSet{}; }
  // The local latches of which no end is known.
  std::vector<uint32_t> list_unended_latches() const;
  // Those of the report, and a local latch for which it has no space.
  std::vector<uint32_t> list_held_ids() const;
  // Whether `order` is in force, or is a lockout or an override that is to be brought into force.
  bool is_live(const StoredOrder& order) const;
  // Whether `order` is not to be brought into force, but may be in transit or in the PLC unreported.
  bool may_take_effect(const StoredOrder& order) const;
  // By sequence: at least those that are live or to be sent, and the successors of the held ones.
  std::vector<const StoredOrder*> list_open_orders() const;
  // The live lockouts that have no successor.
  std::vector<const StoredOrder*> list_lockouts() const;
  // The state to tell the operator who waits for `order`, and who acts on the first that is not kPending.
  OrderState get_answered_state(int64_t now_ms, const StoredOrder& order) const;
  // Most urgent first.
  std::vector<DueOrder> list_due_orders() const;
  // For an `order` without a final state: the record after which its PLC cannot take it, or null.
  const LoggedOutcome* find_closing_outcome(const StoredOrder& order) const;

  // At most one of them is this historian's to send.
  std::vector<const StoredOrder*> list_pending_overrides() const;

  // Has the site asked to refuse the override `id`.
  void withdraw_override(uint32_t id);
  // Returns the ids of the orders whose rows it changed.
  std::vector<uint32_t> update_states(int64_t now_ms);

 private:
  OrderState derive_state(StoredOrder& order, int64_t now_ms, bool has_held_target);
  OrderState stop_override(StoredOrder& order);
  bool has_unanswered_order() const;
};

}  // namespace stormmesh

// The states of one actuator's open orders. They do not depend on the sequence in which a historian that
// catches up learns of the orders and of the site's reports.
#pragma once

#include <compare>
#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "core/protocol/order_registers.h"
#include "services/historian/orders/order_index.h"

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

// An order that would change the I/O module as it stands.
struct DueOrder {
  uint32_t id = 0;
  uint32_t held_target_id = 0;  // The order in the module that it ends or evicts, or 0.
};

struct ActuatorOrders : OrderIndex {
  std::optional<OrderReport> report;  // With the largest key.
  // By id: the time of the first report of each override that is not in `orders` yet. Its copy may follow.
  std::map<uint32_t, int64_t> unknown_override_times_ms;

  OrderSet get_held_orders() const { return report ? report->held : OrderSet{}; }
  // Whether `order` is in force or pending, and no release.
  bool is_live(const StoredOrder& order) const;
  // Whether `order` is no longer sent, but may be in transit or in the PLC unreported.
  bool may_take_effect(const StoredOrder& order) const;
  // By sequence: at least those that are pending or held, and the successors of the held ones.
  std::vector<const StoredOrder*> list_open_orders() const;
  // The live lockouts that have no successor.
  std::vector<const StoredOrder*> list_lockouts() const;
  // The state to tell the operator who waits for `order`, and who acts on the first that is not kPending.
  OrderState get_answered_state(const StoredOrder& order) const;
  // Most urgent first.
  std::vector<DueOrder> list_due_orders() const;

  // These three return the ids of the orders that they changed. The first makes `newer_report` the `report`.
  std::vector<uint32_t> replace_report(const OrderReport& newer_report);
  // Dates the orders that `any_report` is the earliest to show in force.
  std::vector<uint32_t> acknowledge_orders(const OrderReport& any_report);
  std::vector<uint32_t> update_states(int64_t now_ms);

 private:
  OrderState derive_override_state(const StoredOrder& order, int64_t now_ms) const;
  void update_release(StoredOrder& release, bool has_held_target) const;
};

}  // namespace stormmesh

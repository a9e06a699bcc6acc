#include "operations/page/order_description.h"

#include <algorithm>
#include <map>
#include <utility>

namespace stormmesh {
namespace {

PageJson describe_order(const StoredOrder& order) {
  PageJson json{{"id", order.id},
                {"site", order.site},
                {"actuator", order.actuator_index},
                {"action", get_order_action_name(order.action)},
                {"setting", is_release(order.action) ? 0 : order.setting},
                {"expires_s", order.expires_at_ms / 1000},
                {"author", order.get_owner()},
                {"submitted_s", order.submitted_ms / 1000},
                {"state", get_order_state_name(order.state)}};
  if (order.target_id != 0) {
    json["target"] = order.target_id;
  }
  if (order.state == OrderState::kRefused) {
    json["refusal"] = order.refusal;
  }
  if (order.is_withdrawn) {
    json["is_withdrawn"] = true;
  }
  if (order.is_restored) {
    json["restored"] = true;
  }
  return json;
}

// Up to 839d36b a site logged no outcomes. The first executed order that names `order` then ended it.
OrderEnd find_order_end(const StoredOrder& order, const OrderIndex& index, int64_t acknowledged_ms) {
  OrderEnd end = order.end.value_or(OrderEnd{.time_ms = std::max(order.expires_at_ms, acknowledged_ms)});
  const StoredOrder* successor = index.find_successor(
      order.id, [](const StoredOrder& other) { return other.acknowledged_ms.has_value(); });
  if (end.outcome == OrderOutcome::kEndedUnknown && successor != nullptr &&
      (successor->acknowledged_ms <= end.time_ms || (!order.end && order.action == OrderAction::kLockout))) {
    end = {OrderOutcome::kEndedUnknown, successor->id, successor->acknowledged_ms.value_or(0)};
  }
  return end;
}

// For an order that has been in force, and no longer is.
PageJson describe_past_order(const StoredOrder& order, const OrderIndex& index) {
  const int64_t acknowledged_ms = order.acknowledged_ms.value_or(order.submitted_ms);
  const OrderEnd end = find_order_end(order, index, acknowledged_ms);
  PageJson json{{"acknowledged_s", acknowledged_ms / 1000}, {"ended_s", end.time_ms / 1000}};
  if (order.end) {
    json["end_cause"] = kOrderOutcomeNames.at(static_cast<size_t>(end.outcome));
  }
  if (end.cause_id != 0) {
    json["ended_by"] = end.cause_id;
  }
  if (index.is_required_lockout(order)) {
    json["is_resent"] = true;
  }
  return json;
}

// An order ends at its site before the historian can know, so it counts as ended once its end has been sent.
PageJson describe_active_order(const ActiveOrderStatus& status, const OrdersById& orders) {
  PageJson json{{"acknowledged_s", status.since_ms / 1000}};
  if (status.ending_id != 0) {
    // The store lacks an ending order that only another historian has.
    const auto ending_order = orders.find(status.ending_id);
    json.update(
        {{"ended_s",
          (ending_order == orders.end() ? status.since_ms : ending_order->second.submitted_ms) / 1000},
         {"ended_by", status.ending_id},
         {"is_ending", true}});
  } else if (status.obstacle != OrderObstacle::kNone) {
    json["obstacle"] = get_order_obstacle_name(status.obstacle);
  }
  return json;
}

}  // namespace

PageJson describe_orders(std::span<const StoredOrder> orders,
                         std::span<const ActiveOrderStatus> active_orders) {
  std::map<ActuatorId, OrderIndex> actuators;
  for (const StoredOrder& order : orders) {
    actuators[get_actuator(order)].add_order(order);
  }
  std::map<std::pair<ActuatorId, uint32_t>, const ActiveOrderStatus*> statuses;
  for (const ActiveOrderStatus& status : active_orders) {
    statuses[{{status.site, status.actuator_index}, status.id}] = &status;
  }
  return describe_each(orders, [&](const StoredOrder& order) {
    const ActuatorId actuator{order.site, order.actuator_index};
    PageJson json = describe_order(order);
    if (const auto status = statuses.find({actuator, order.id}); status != statuses.end()) {
      json["action"] = get_order_action_name(status->second->action);
      json.update(describe_active_order(*status->second, actuators[actuator].orders));
    } else if (order.state == OrderState::kAcknowledged) {
      json.update(describe_past_order(order, actuators[actuator]));
    }
    return json;
  });
}

}  // namespace stormmesh

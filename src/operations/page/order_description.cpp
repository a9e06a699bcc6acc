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
  if (order.target_id != 0 && !order.is_cancelled()) {
    json["target"] = order.target_id;
  }
  if (order.state == OrderState::kRefused) {
    json["refusal"] = order.refusal;
  }
  return json;
}

struct ActuatorHistory {
  OrderIndex index;
  // The lockouts and overrides that have been in force, each of which ended the override before it.
  std::map<std::pair<int64_t, uint32_t>, const StoredOrder*> by_acknowledgement;  // Then by sequence.
};

// For an order that has been in force, and no longer is.
PageJson describe_past_order(const StoredOrder& order, const ActuatorHistory& history) {
  const int64_t acknowledged_ms = order.acknowledged_ms.value_or(order.submitted_ms);
  const bool is_override = order.action == OrderAction::kOverride;
  int64_t ended_ms = is_override ? order.expires_at_ms : std::max(order.expires_at_ms, acknowledged_ms);
  const StoredOrder* ending_order = history.index.find_successor(
      order.id, [](const StoredOrder& other) { return other.acknowledged_ms.has_value(); });
  // A site's latch may be cleared there before its removal arrives.
  if (ending_order != nullptr &&
      (is_override ? ending_order->acknowledged_ms < ended_ms
                   : order.expires_at_ms == 0 || ending_order->acknowledged_ms <= ended_ms)) {
    ended_ms = ending_order->acknowledged_ms.value_or(0);
  } else {
    ending_order = nullptr;
  }
  if (const auto next = history.by_acknowledgement.upper_bound({acknowledged_ms, order.sequence});
      is_override && next != history.by_acknowledgement.end() && next->first.first < ended_ms) {
    ended_ms = next->first.first;
    ending_order = next->second;
  }
  PageJson json{{"acknowledged_s", acknowledged_ms / 1000}, {"ended_s", ended_ms / 1000}};
  if (ending_order != nullptr) {
    json["ended_by"] = ending_order->id;
  }
  return json;
}

// An order ends at its site before the historian can know, so it counts as ended once its end has been sent.
PageJson describe_active_order(const ActiveOrderStatus& status, const OrdersById& orders) {
  PageJson json{{"acknowledged_s", status.since_ms / 1000}};
  if (const auto ending_order = orders.find(status.ending_id); ending_order != orders.end()) {
    json.update({{"ended_s", ending_order->second.submitted_ms / 1000},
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
  std::map<ActuatorId, ActuatorHistory> actuators;
  for (const StoredOrder& order : orders) {
    ActuatorHistory& history = actuators[get_actuator(order)];
    history.index.add_order(order);
    if (order.acknowledged_ms && !is_release(order.action)) {
      history.by_acknowledgement[{*order.acknowledged_ms, order.sequence}] = &order;
    }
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
      json.update(describe_active_order(*status->second, actuators[actuator].index.orders));
    } else if (order.state == OrderState::kAcknowledged) {
      json.update(describe_past_order(order, actuators[actuator]));
    }
    return json;
  });
}

}  // namespace stormmesh

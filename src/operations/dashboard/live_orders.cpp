#include "operations/dashboard/live_orders.h"

#include <cmath>

#include <optional>
#include <utility>

#include "operations/page/order_description.h"

namespace stormmesh {
namespace {

// By a status from after the acknowledgement of `order`, or by one with the alarm for a stuck actuator. Empty
// without such a status, and for a gate.
std::optional<bool> is_pump_running(const StoredOrder& order, const SiteStatus& status, const City& city) {
  const Link& link = city.model.links[city.sites.at(order.site).actuators.at(order.actuator_index).link];
  const bool is_known = link.kind == LinkKind::kPump && order.actuator_index < status.positions.size() &&
                        !std::isnan(status.positions[order.actuator_index]) &&
                        (status.time_ms.value_or(0) + status.clock_lead_ms >= order.acknowledged_ms ||
                         has_alarm(status, AlarmCode::kStuckActuator));
  return is_known ? std::optional(status.positions[order.actuator_index] > kMaxStoppedPosition)
                  : std::nullopt;
}

}  // namespace

// An order that may have begun or ended without the historian's knowledge has no state.
PageJson describe_live_orders(const LiveState& state, const City& city) {
  PageJson descriptions = describe_orders(state.orders, state.active_orders);
  for (size_t index = 0; index < state.orders.size(); ++index) {
    const StoredOrder& order = state.orders[index];
    const SiteStatus& status = state.statuses.at(order.site);
    PageJson& json = descriptions[index];
    const bool is_in_force = json.contains("acknowledged_s") && !json.contains("ended_s");
    const bool is_sent = order.state == OrderState::kPending || json.contains("is_resent");
    const bool is_open = is_in_force || json.contains("is_ending") || is_sent;
    // An old disk has a lockout that its site no longer holds, and lacks the release.
    const bool may_be_released =
        order.action == OrderAction::kLockout && is_sent && status.catch_up_stage < CatchUpStage::kComplete;
    if (may_be_released || (is_open && status.catch_up_stage < CatchUpStage::kOrdersKnown) ||
        (is_in_force && order.may_lack_release)) {
      json["last_known_state"] = std::exchange(json.at("state"), "unknown");
      json.erase("acknowledged_s");
      json.erase("obstacle");
    } else if (is_in_force && order.action == OrderAction::kLockout && !json.contains("obstacle") &&
               is_pump_running(order, status, city).value_or(false)) {
      json["obstacle"] = "pump_running";
    } else if (is_in_force && order.action == OrderAction::kOverride && !json.contains("obstacle") &&
               order.setting > kMaxStoppedPosition && !is_pump_running(order, status, city).value_or(true)) {
      // The PLC's cut-out stops a pump without a command.
      json["obstacle"] = get_order_obstacle_name(OrderObstacle::kPumpProtection);
    }
  }
  return descriptions;
}

}  // namespace stormmesh

#include "harness/operator_orders.h"

#include <algorithm>

#include "harness/fault_schedule.h"

namespace stormmesh {
namespace {

OrderAction get_order_action(OperatorAction action) {
  switch (action) {
    case OperatorAction::kOverride:
      return OrderAction::kOverride;
    case OperatorAction::kLockout:
      return OrderAction::kLockout;
    case OperatorAction::kRelease:
      break;
  }
  return OrderAction::kRelease;
}

}  // namespace

std::vector<ScheduledOrder> list_scheduled_orders(const Scenario& scenario) {
  std::vector<ScheduledOrder> orders;
  orders.reserve(scenario.operator_events.size());
  for (const OperatorEvent& event : scenario.operator_events) {
    orders.push_back({convert_to_ms(event.time_s),
                      {.site = event.site,
                       .actuator_index = event.actuator_index,
                       .action = get_order_action(event.action),
                       .setting = static_cast<float>(event.setting),
                       .duration_ms = convert_to_ms(event.for_s),
                       .author = event.by,
                       .request_id = std::ssize(orders)}});
  }
  std::ranges::stable_sort(orders, {}, &ScheduledOrder::time_ms);
  return orders;
}

}  // namespace stormmesh

#pragma once

#include <cstdint>
#include <vector>

#include "city/scenario.h"
#include "historian/historian.h"

namespace stormmesh {

struct ScheduledOrder {
  int64_t time_ms = 0;
  OrderRequest request;
};

// The scenario's [[operator]] events, ascending in time. A host submits each to the historian at its
// time, or when the historian is next up.
std::vector<ScheduledOrder> list_scheduled_orders(const Scenario& scenario);

}  // namespace stormmesh

// Parses the bodies of the dashboard's POST requests. docs/control-room.md describes them. Both functions
// throw InputError.
#pragma once

#include <string>
#include <vector>

#include "operations/order_client/order_client.h"
#include "services/historian/store/alarm_actions.h"

namespace stormmesh {

OperatorOrder parse_order_request(const std::string& body);

// `time_ms` is the present.
std::vector<AlarmAction> parse_alarm_request(const std::string& body, size_t site_count, int64_t time_ms);

}  // namespace stormmesh

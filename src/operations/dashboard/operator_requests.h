// Parses the bodies of the dashboard's POST requests. docs/control-room.md describes them. Both functions
// throw InputError, or PermissionError if `login` may not do this.
#pragma once

#include <chrono>
#include <optional>
#include <string>
#include <vector>

#include "operations/accounts/login.h"
#include "operations/order_client/order_client.h"
#include "services/historian/store/alarm_actions.h"

namespace stormmesh {

struct OrderCommand {
  OperatorOrder order;
  std::chrono::milliseconds acknowledgement_timeout{};
  std::optional<std::chrono::microseconds> age;  // By its `given`.
  bool has_foreign_clock = false;                // Its `given` is on the clock of another process.
};

OrderCommand parse_order_request(const std::string& body, const Login& login);

// `time_ms` is the present.
std::vector<AlarmAction> parse_alarm_request(const std::string& body, const Login& login, size_t site_count,
                                             int64_t time_ms);

}  // namespace stormmesh

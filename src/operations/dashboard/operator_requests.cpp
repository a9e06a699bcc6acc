#include "operations/dashboard/operator_requests.h"

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "operations/dashboard/alarms.h"
#include "operations/dashboard/request_clock.h"
#include "platform/support/input_error.h"

namespace stormmesh {
namespace {

using nlohmann::json;

constexpr double kMaxShelvingS = 7 * 86'400;
constexpr double kMaxWaitS = 86'400;

auto parse_request(const std::string& body, std::string_view subject, const auto& parse) {
  try {
    return parse(json::parse(body));
  } catch (const json::exception& error) {
    throw InputError(fmt::format("{} refused: {}", subject, error.what()));
  } catch (const PermissionError&) {
    throw;
  } catch (const InputError& error) {
    throw InputError(fmt::format("{} refused: {}", subject, error.what()));
  }
}

size_t parse_index(const json& object, const char* key, size_t count) {
  const json& value = object.at(key);
  if (!value.is_number_unsigned() || value.get<size_t>() >= count) {
    throw InputError(fmt::format("{} must be an index below {}", key, count));
  }
  return value;
}

void validate_author(const std::string& author) {
  if (author.find_first_not_of(" \t\r\n") == std::string::npos || author.size() > kMaxAuthorSize) {
    throw InputError(fmt::format("the author is '{}'; give a name of 1 to {} bytes", author, kMaxAuthorSize));
  }
}

// Never by index, which a page that has stayed open may have from another list of sites.
std::string parse_asset(const json& request) {
  if (!request.contains("asset")) {
    throw InputError(
        "give the gate or pump by its name, as asset; site and actuator indices are not accepted");
  }
  return request.at("asset");
}

OrderAction parse_order_action(const std::string& name) {
  for (const OrderAction action : {OrderAction::kOverride, OrderAction::kLockout, OrderAction::kRelease}) {
    if (name == get_order_action_name(action)) {
      return action;
    }
  }
  throw InputError(fmt::format("action is '{}'; expected override, lockout or release", name));
}

AlarmOccurrence parse_occurrence(const json& object, size_t site_count) {
  const std::string name = object.at("alarm");
  if (!is_alarm_name(name)) {
    throw InputError(fmt::format("no alarm is named '{}'", name));
  }
  return {
      name,
      object.at("site").is_null() ? kNoSite : static_cast<SiteIndex>(parse_index(object, "site", site_count)),
      static_cast<int64_t>(parse_index(object, "raised_ms", INT64_MAX))};
}

}  // namespace

OrderCommand parse_order_request(const std::string& body, const Login& login) {
  return parse_request(body, "order", [&](const json& request) {
    OperatorOrder order{parse_order_action(request.at("action")), parse_asset(request),
                        request.value("author", "")};
    if (order.action == OrderAction::kRelease) {
      order.owner = request.value("owner", "");
    }
    order.has_fallback = request.value("has_fallback", false);
    authorise_order(login, order);
    validate_author(order.author);
    // Nothing else shows how long a browser, a proxy or a socket has held the request.
    const bool has_given_time = request.contains("given");
    const std::optional<int64_t> age_us =
        has_given_time ? measure_age_us(request["given"].at("clock_id"), request["given"].at("time_us"))
                       : std::nullopt;
    if (order.action == OrderAction::kRelease) {
      order.target_id = request.contains("order") ? parse_index(request, "order", size_t{UINT32_MAX} + 1) : 0;
      order.is_age_known = age_us.has_value();
      order.prior_age_us = age_us.value_or(0);
    }
    if (order.action == OrderAction::kOverride) {
      order.setting = request.at("setting");
      order.duration_s = request.at("duration_s");
    }
    const double wait_s = request.value("wait_s", 0.0);
    if (wait_s < 0 || wait_s > kMaxWaitS) {
      throw InputError(fmt::format("wait_s is {}; expected 0 to {}", wait_s, kMaxWaitS));
    }
    return OrderCommand{order, std::chrono::milliseconds(std::llround(1000 * wait_s)),
                        age_us ? std::optional(std::chrono::microseconds(*age_us)) : std::nullopt,
                        has_given_time && !age_us};
  });
}

std::vector<AlarmAction> parse_alarm_request(const std::string& body, const Login& login, size_t site_count,
                                             int64_t time_ms) {
  return parse_request(body, "alarm action", [&](const json& request) {
    AlarmAction action{.kind = parse_alarm_action(request.at("action").get<std::string>()),
                       .author = authorise_author(login, request.value("author", "")),
                       .time_ms = time_ms};
    validate_author(action.author);
    if (action.kind == AlarmActionKind::kShelve) {
      const double duration_s = request.at("duration_s");
      if (duration_s < 1 || duration_s > kMaxShelvingS) {
        throw InputError(fmt::format("duration_s is {}; expected 1 to {}", duration_s, kMaxShelvingS));
      }
      action.until_ms = time_ms + std::llround(1000 * duration_s);
    }
    std::vector<AlarmAction> actions;
    for (const json& occurrence : request.at("occurrences")) {
      actions.emplace_back(action).occurrence = parse_occurrence(occurrence, site_count);
    }
    return actions;
  });
}

}  // namespace stormmesh

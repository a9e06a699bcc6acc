#include "operations/dashboard/watch_client.h"

#include <sstream>

#include "operations/accounts/credentials.h"
#include "operations/dashboard/http_credentials.h"
#include "operations/dashboard/request_clock.h"
#include "platform/support/input_error.h"

namespace stormmesh {
namespace {

constexpr std::chrono::seconds kClockTimeout{5};
// Covers the wait in LoginThrottle, and an order's turn in a burst.
constexpr std::chrono::minutes kAnswerTimeout{5};
constexpr size_t kMaxMessageBytes = 2000;

PageJson parse_response(const HttpClient::Response& response) {
  if (response.status == 200) {
    return PageJson::parse(response.body);
  }
  std::string message =
      response.body.substr(0, std::min(response.body.find_first_of("\r\n"), kMaxMessageBytes));
  if (message.empty() || message.starts_with('<')) {
    message = fmt::format("a proxy answered with HTTP status {}", response.status);
  }
  if (response.status >= 400 && response.status < 500 && response.status != 429) {
    throw InputError(message);
  }
  throw std::runtime_error(message);
}

// The first server that answers, and its clock.
std::pair<const HttpClient&, PageJson> select_server(const std::vector<HttpClient>& servers,
                                                     const std::string& authorization) {
  std::vector<std::string> errors;
  for (const HttpClient& server : servers) {
    try {
      return {server, parse_response(server.send_request(kClockPath, authorization, "", kClockTimeout))};
    } catch (const InputError&) {
      throw;
    } catch (const std::exception& error) {
      errors.emplace_back(error.what());
    }
  }
  throw std::runtime_error(fmt::format("nothing was sent: {}", fmt::join(errors, "; ")));
}

OrderState parse_order_state(const std::string& name) {
  for (const OrderState state : {OrderState::kPending, OrderState::kAcknowledged, OrderState::kSuperseded,
                                 OrderState::kExpired, OrderState::kRefused}) {
    if (name == get_order_state_name(state)) {
      return state;
    }
  }
  return OrderState::kUnknown;
}

}  // namespace

WatchClient::WatchClient(const std::string& urls, const std::filesystem::path& authority_path) {
  std::istringstream list(urls);
  for (std::string url; std::getline(list, url, ',');) {
    servers_.emplace_back(url, authority_path);
  }
}

OrderReceipt WatchClient::send_order(const std::string& authorization, OperatorOrder& order,
                                     std::chrono::milliseconds acknowledgement_timeout) const {
  const auto [server, clock] = select_server(servers_, authorization);
  PageJson request{{"action", get_order_action_name(order.action)},
                   {"asset", order.asset},
                   // A password has named its author, though a proxy may know that account by another name.
                   {"author", authorization.starts_with("Basic") ? "" : order.author},
                   {"setting", order.setting},
                   {"duration_s", order.duration_s},
                   {"order", order.target_id},
                   {"owner", order.owner},
                   {"given", describe_given_time(clock, order.age_timer.read_elapsed_us())},
                   {"wait_s", std::chrono::duration<double>(acknowledgement_timeout).count()}};
  HttpClient::Response response;
  try {
    response = server.send_request("/api/orders", authorization, format_json(request),
                                   acknowledgement_timeout + kAnswerTimeout);
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(fmt::format(
        "{}. The order may or may not be stored, so do not rely on it; send it again", error.what()));
  }
  const PageJson receipt = parse_response(response);
  order.author = receipt.at("author");
  return {receipt.at("id"), parse_order_state(receipt.at("state")), receipt.at("warning")};
}

void WatchClient::change_password(const std::string& name, const std::string& password,
                                  const std::string& new_password) const {
  const std::string authorization = format_basic_credentials({name, password});
  // format_json would replace the bytes that are not UTF-8, and so set another password.
  validate_password(new_password);
  const std::string body = format_json({{"password", password}, {"new_password", new_password}});
  parse_response(select_server(servers_, authorization)
                     .first.send_request("/api/password", authorization, body, kAnswerTimeout));
}

}  // namespace stormmesh

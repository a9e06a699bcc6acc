#include "operations/dashboard/watch_client.h"

#include <optional>
#include <span>
#include <sstream>
#include <utility>

#include "operations/accounts/credentials.h"
#include "operations/dashboard/http_credentials.h"
#include "operations/dashboard/request_clock.h"
#include "platform/support/input_error.h"

namespace stormmesh {
namespace {

constexpr std::chrono::seconds kClockTimeout{5};
// Covers the wait in LoginThrottle, and an order's turn in a burst.
constexpr std::chrono::minutes kAnswerTimeout{5};
// A proxy that chooses among three servers at random then misses one in 3,000 commands.
constexpr int kMaxAttemptCount = 20;
constexpr size_t kMaxMessageBytes = 2000;

// Another `watch` may know an account, a token or a role that this one has missed.
struct LoginError : InputError {
  using InputError::InputError;
};

// The request has had no effect, and may succeed elsewhere.
struct UnavailableError : std::runtime_error {
  using runtime_error::runtime_error;
};

PageJson parse_response(const HttpClient::Response& response) {
  if (response.status == 200) {
    return PageJson::parse(response.body);
  }
  std::string message =
      response.body.substr(0, std::min(response.body.find_first_of("\r\n"), kMaxMessageBytes));
  if (message.empty() || message.starts_with('<')) {
    message = fmt::format("a proxy answered with HTTP status {}", response.status);
  }
  if (response.status == 401 || response.status == 403) {
    throw LoginError(message);
  }
  if (response.status == 429 || response.status == 503 || response.status == kMisdirectedStatus) {
    throw UnavailableError(message);
  }
  if (response.status >= 400 && response.status < 500) {
    throw InputError(message);
  }
  throw std::runtime_error(message);
}

struct NoServerError : std::runtime_error {
  using runtime_error::runtime_error;
};

// The `watch` has not answered an order, which may therefore have acted, and have been replaced since.
struct NoAnswerError : std::runtime_error {
  explicit NoAnswerError(std::string_view cause)
      : runtime_error(fmt::format(
            "{}. The order may or may not be stored, so do not rely on it; send it again", cause)) {}
};

// The first server that answers, and its clock. One that reaches no historian is the last choice.
std::pair<const HttpClient&, PageJson> select_server(std::span<const HttpClient> servers,
                                                     const std::string& authorization) {
  std::vector<std::string> errors;
  std::optional<std::pair<const HttpClient&, PageJson>> isolated;
  for (const HttpClient& server : servers) {
    try {
      PageJson clock = parse_response(server.send_request(kClockPath, authorization, "", kClockTimeout));
      if (!clock.contains("is_isolated")) {
        return {server, std::move(clock)};
      }
      if (!isolated) {
        isolated.emplace(server, std::move(clock));
      }
    } catch (const InputError&) {
      throw;
    } catch (const std::exception& error) {
      errors.emplace_back(error.what());
    }
  }
  if (isolated) {
    return *isolated;
  }
  throw NoServerError(fmt::format("nothing was sent: {}", fmt::join(errors, "; ")));
}

// Behind a balancing proxy, `clock` may be that of another process than the one that gets the order.
PageJson post_order(const HttpClient& server, const PageJson& clock, const std::string& authorization,
                    OperatorOrder& order, std::chrono::milliseconds acknowledgement_timeout) {
  // Only a release depends on the time before the request, in which this program was still running.
  const int64_t age_us = order.action == OrderAction::kRelease ? order.age_timer.read_elapsed_us() : 0;
  const std::string request =
      format_json({{"action", get_order_action_name(order.action)},
                   {"asset", order.asset},
                   // A password has named its author, though a proxy may know that account by another name.
                   {"author", authorization.starts_with("Basic") ? "" : order.author},
                   {"setting", order.setting},
                   {"duration_s", order.duration_s},
                   {"order", order.target_id},
                   {"owner", order.owner},
                   {"given", describe_given_time(clock, age_us)},
                   {"has_fallback", order.has_fallback},
                   {"wait_s", std::chrono::duration<double>(acknowledgement_timeout).count()}});
  HttpClient::Response response{.status = kMisdirectedStatus};
  try {
    for (int count = 0; count < kMaxAttemptCount && response.status == kMisdirectedStatus; ++count) {
      response = server.send_request("/api/orders", authorization, request,
                                     acknowledgement_timeout + kAnswerTimeout);
    }
  } catch (const std::runtime_error& error) {
    throw NoAnswerError(error.what());
  }
  if (response.status == 502 || response.status == 504) {
    throw NoAnswerError(fmt::format("a proxy answered with HTTP status {}", response.status));
  }
  return parse_response(response);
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
  if (servers_.size() == 1) {
    servers_ = servers_.front().split_by_address();
  }
}

// Each `watch` gives the order another id. A second lockout replaces the first, and a second release ends no
// more than the first. A second override would undo any order that has followed the first.
OrderReceipt WatchClient::send_order(const std::string& authorization, OperatorOrder& order,
                                     std::chrono::milliseconds acknowledgement_timeout) const {
  using std::chrono::steady_clock;
  const steady_clock::time_point end_time = steady_clock::now() + acknowledgement_timeout;
  const bool is_override = order.action == OrderAction::kOverride;
  std::vector<std::string> errors;
  bool has_failed = false;  // Other than by a refusal.
  std::span<const HttpClient> servers(servers_);
  // The first server that gave up early. It waits in full if none of the others can.
  std::span<const HttpClient> waiting_server;
  while (!servers.empty()) {
    try {
      const auto [server, clock] = select_server(servers, authorization);
      servers = servers.subspan(&server - servers.data());
      order.has_fallback = servers.size() > 1;
      const PageJson receipt = post_order(server, clock, authorization, order, acknowledgement_timeout);
      order.author = receipt.at("author");
      return {receipt.at("id"), parse_order_state(receipt.at("state")), receipt.at("warning")};
    } catch (const LoginError& error) {
      if (errors.empty() || errors.back() != error.what()) {
        errors.emplace_back(error.what());
      }
    } catch (const InputError& error) {
      if (!has_failed) {
        throw;
      }
      // The failed attempt may have been taken, so this is no refusal of the order.
      errors.emplace_back(error.what());
      break;
    } catch (const NoServerError& error) {
      if (errors.empty()) {
        throw;
      }
      errors.emplace_back(error.what());
      servers = servers.last(1);
    } catch (const std::runtime_error& error) {
      errors.emplace_back(error.what());
      has_failed = true;
      if (is_override && dynamic_cast<const UnavailableError*>(&error) == nullptr) {
        break;
      }
      if (waiting_server.empty() && order.has_fallback &&
          dynamic_cast<const NoAnswerError*>(&error) == nullptr) {
        waiting_server = servers.first(1);
      }
    }
    servers = servers.subspan(1);
    if (servers.empty() && steady_clock::now() < end_time) {
      servers = std::exchange(waiting_server, {});
    }
  }
  const std::string message = fmt::format("{}", fmt::join(errors, ". At the next URL: "));
  if (!has_failed) {
    throw InputError(message);
  }
  throw std::runtime_error(message);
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

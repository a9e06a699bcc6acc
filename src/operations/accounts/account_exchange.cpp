#include "operations/accounts/account_exchange.h"

#include <future>

#include "operations/deployment/deployment.h"
#include "operations/deployment/management_client.h"
#include "platform/drivers/entropy.h"
#include "platform/drivers/monotonic_time.h"
#include "services/historian/accounts/account_replica.h"
#include "services/historian/historian_reader.h"

namespace stormmesh {
namespace {

constexpr int64_t kRetryPeriodUs = 50'000;
// A lockout from a deployment's directory waits this long for a dead historian.
constexpr int64_t kAnswerTimeoutUs = 1'000'000;
// A historian on a slow disk answers only between its commits, and a new link needs two answers.
constexpr int64_t kLongAnswerTimeoutUs = 7'000'000;
// Two can be from before and after an outage. Between three, the historian has run throughout an exchange.
constexpr size_t kMinHeartbeatCount = 3;

constexpr std::string_view kOldKeysCause =
    "the historians' keys have been rotated, and this `watch` cannot read a historian's own file. "
    "Replace its copy of the deployment's directory";
constexpr std::string_view kCutOffCause =
    "a historian is running, but this `watch` cannot reach it, so its accounts may be out of date. Use "
    "another "
    "`watch`, or `stormmesh lockout DIR` on the server";

struct AnswerTimeout {
  int64_t duration_us = kAnswerTimeoutUs;
  std::stop_token stop_token;
};

// The latest of all readable stores, or 0.
int64_t read_heartbeat_ms(const std::filesystem::path& directory) {
  const Deployment deployment(directory);
  int64_t heartbeat_ms = 0;
  for (const size_t index : deployment.list_historian_indices()) {
    try {
      heartbeat_ms =
          std::max(heartbeat_ms,
                   HistorianReader(deployment.load_store_location(index)).read_completeness().heartbeat_ms);
    } catch (const std::runtime_error&) {
      // The dashboard shows nothing of that store either.
    }
  }
  return heartbeat_ms;
}

// Every method throws std::runtime_error if the historian does not answer.
class ReplicaClient {
 public:
  ReplicaClient(const LinkPeer& historian, const Calendar& calendar, AnswerTimeout timeout)
      : historian_id_(historian.id),
        timeout_(std::move(timeout)),
        port_(open_client_port(kOperatorId, std::array{historian}, calendar)) {}

  AccountTable fetch_table(const AccountTable& own_table) {
    AccountTable table;
    AccountMessage request{.digest = own_table.compute_digest()};
    while (true) {
      const AccountMessage answer = send_request(request);
      if (answer.digest == request.digest) {
        return own_table;
      }
      if (answer.fields.empty()) {
        return table;
      }
      for (const AccountField& field : answer.fields) {
        table.merge_field(field);
      }
      std::tie(request.last_account, request.last_name) = answer.fields.back().get_key();
    }
  }

  void send_missing_fields(const AccountTable& own_table, const AccountTable& remote_table) {
    AccountMessage request;
    for (const auto& [key, field] : own_table.get_fields()) {
      if (remote_table.lacks_field(field) && !request.try_add_field(field)) {
        send_request(request);
        request.fields = {field};
      }
    }
    if (!request.fields.empty()) {
      send_request(request);
    }
  }

  bool is_saved() const { return is_saved_; }

 private:
  AccountMessage send_request(AccountMessage request) {
    request.nonce = draw_nonce();
    const int64_t deadline_us = read_monotonic_us() + timeout_.duration_us;
    std::optional<AccountMessage> answer;
    for (int64_t retry_us = 0; !answer;) {
      const int64_t now_us = read_monotonic_us();
      if (now_us >= deadline_us || timeout_.stop_token.stop_requested()) {
        throw std::runtime_error("the historian did not answer");
      }
      if (now_us >= retry_us) {
        retry_us = now_us + kRetryPeriodUs;
        port_.send(historian_id_, Channel::kAccounts, encode_message(request));
      }
      port_.exchange_datagrams(retry_us - now_us, [&](const LinkMessage& message) {
        if (auto received = decode_message<AccountMessage>(message.payload);
            received && received->nonce == request.nonce) {
          answer = std::move(received);
        }
      });
    }
    is_saved_ = answer->is_saved;
    return *answer;
  }

  EndpointId historian_id_;
  AnswerTimeout timeout_;
  LinkPort port_;
  bool is_saved_ = false;
};

struct ReplicaState {
  AccountTable table;
  bool has_answered = false;
  bool is_confirmed = false;
};

ReplicaState exchange_with_historian(const LinkPeer& historian, const Calendar& calendar,
                                     const AccountTable& table, const AnswerTimeout& timeout) {
  ReplicaState state;
  try {
    ReplicaClient client(historian, calendar, timeout);
    state.table = client.fetch_table(table);
    state.has_answered = true;
    client.send_missing_fields(table, state.table);
    state.is_confirmed = client.is_saved();
  } catch (const std::runtime_error&) {
    // The caller lists it as unconfirmed.
  }
  return state;
}

}  // namespace

ExchangeResult AccountExchange::exchange_fields(AccountTable& table) {
  using enum OperatorLinks::Location;
  if (!Deployment::is_deployment(directory_)) {
    return {};
  }
  if (stop_token_ && location_ != kReadable) {
    location_ = links_.locate_historian_file();
  }
  const OperatorLinks::Snapshot snapshot = links_.read_links();
  const AnswerTimeout timeout =
      stop_token_ && was_isolated_ ? AnswerTimeout{kLongAnswerTimeoutUs, *stop_token_} : AnswerTimeout{};
  std::vector<std::future<ReplicaState>> states;
  states.reserve(snapshot.links.size());
  for (const LinkPeer& historian : snapshot.links) {
    states.push_back(std::async(std::launch::async, exchange_with_historian, historian, snapshot.calendar,
                                table, timeout));
  }
  ExchangeResult result{.is_isolated = true};
  for (size_t index = 0; index < states.size(); ++index) {
    const ReplicaState state = states[index].get();
    table.merge_table(state.table);
    result.is_isolated = result.is_isolated && !state.has_answered;
    if (state.is_confirmed) {
      ++result.confirmed_count;
    } else {
      result.unconfirmed_addresses.push_back(format_address(*snapshot.links[index].address));
    }
  }
  was_isolated_ = result.is_isolated;
  if (!result.is_isolated) {
    heartbeats_ms_.clear();
  } else if (stop_token_ && !stop_token_->stop_requested()) {
    // The kept path may be that of a historian that has been removed.
    if (std::exchange(location_, kUnknown) == kUnreadableWithLaterKeys) {
      result.isolation_cause = kOldKeysCause;
    } else if (is_store_advancing()) {
      result.isolation_cause = kCutOffCause;
    }
  }
  return result;
}

// A frozen store must not hold up the next exchange, so a thread reads it.
bool AccountExchange::is_store_advancing() {
  if (heartbeats_ms_.size() < kMinHeartbeatCount) {
    if (!heartbeat_reading_.valid()) {
      heartbeat_reading_ = std::async(std::launch::async, read_heartbeat_ms, directory_);
    }
    if (heartbeat_reading_.wait_for(std::chrono::seconds(1)) == std::future_status::ready) {
      heartbeats_ms_.insert(heartbeat_reading_.get());
      heartbeats_ms_.erase(0);
    }
  }
  return heartbeats_ms_.size() >= kMinHeartbeatCount;
}

}  // namespace stormmesh

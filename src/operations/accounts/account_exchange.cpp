#include "operations/accounts/account_exchange.h"

#include <future>

#include "operations/deployment/deployment.h"
#include "operations/deployment/management_client.h"
#include "platform/drivers/entropy.h"
#include "platform/drivers/monotonic_time.h"
#include "services/historian/accounts/account_replica.h"

namespace stormmesh {
namespace {

constexpr int64_t kRetryPeriodUs = 50'000;
// A lockout from a deployment's directory waits this long for a dead historian.
constexpr int64_t kAnswerTimeoutUs = 1'000'000;

// Every method throws std::runtime_error if the historian does not answer.
class ReplicaClient {
 public:
  ReplicaClient(const LinkPeer& historian, const Calendar& calendar)
      : historian_id_(historian.id), port_(open_client_port(kOperatorId, std::array{historian}, calendar)) {}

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
    const int64_t deadline_us = read_monotonic_us() + kAnswerTimeoutUs;
    std::optional<AccountMessage> answer;
    for (int64_t retry_us = 0; !answer;) {
      const int64_t now_us = read_monotonic_us();
      if (now_us >= deadline_us) {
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
  LinkPort port_;
  bool is_saved_ = false;
};

struct ReplicaState {
  AccountTable table;
  bool has_answered = false;
  bool is_confirmed = false;
};

ReplicaState exchange_with_historian(const LinkPeer& historian, const Calendar& calendar,
                                     const AccountTable& table) {
  ReplicaState state;
  try {
    ReplicaClient client(historian, calendar);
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
  if (follows_rotated_keys_ && location_ != kReadable) {
    location_ = links_.locate_historian_file();
  }
  const OperatorLinks::Snapshot snapshot = links_.read_links();
  std::vector<std::future<ReplicaState>> states;
  states.reserve(snapshot.links.size());
  for (const LinkPeer& historian : snapshot.links) {
    states.push_back(
        std::async(std::launch::async, exchange_with_historian, historian, snapshot.calendar, table));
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
  if (result.is_isolated) {
    result.has_old_keys = location_ == kUnreadableWithLaterKeys;
    location_ = kUnknown;  // The kept path may be that of a historian that has been removed.
  }
  return result;
}

}  // namespace stormmesh

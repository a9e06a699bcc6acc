#include "operations/accounts/account_exchange.h"

#include <future>

#include "operations/deployment/deployment.h"
#include "operations/deployment/management_client.h"
#include "operations/deployment/order_link.h"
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
  bool is_confirmed = false;
};

ReplicaState exchange_with_historian(const LinkPeer& historian, const Calendar& calendar,
                                     const AccountTable& table) {
  ReplicaState state;
  try {
    ReplicaClient client(historian, calendar);
    state.table = client.fetch_table(table);
    client.send_missing_fields(table, state.table);
    state.is_confirmed = client.is_saved();
  } catch (const std::runtime_error&) {
    // The caller lists it as unconfirmed.
  }
  return state;
}

}  // namespace

// A large city's files take long to parse. Each is replaced by a rename, which changes the directory's time.
void AccountExchange::reload_changed_links() {
  const auto directory_time = last_write_time(directory_);
  if (directory_time == directory_time_ || !Deployment::is_deployment(directory_)) {
    return;
  }
  const Deployment deployment(directory_);
  historians_ = load_operator_links(deployment);
  calendar_ = deployment.get_record().calendar;
  directory_time_ = directory_time;
}

ExchangeResult AccountExchange::exchange_fields(AccountTable& table) {
  reload_changed_links();
  std::vector<std::future<ReplicaState>> states;
  states.reserve(historians_.size());
  for (const LinkPeer& historian : historians_) {
    states.push_back(std::async(std::launch::async, exchange_with_historian, historian, calendar_, table));
  }
  ExchangeResult result;
  for (size_t index = 0; index < states.size(); ++index) {
    const ReplicaState state = states[index].get();
    table.merge_table(state.table);
    if (state.is_confirmed) {
      ++result.confirmed_count;
    } else {
      result.unconfirmed_addresses.push_back(format_address(*historians_[index].address));
      directory_time_ = std::filesystem::file_time_type::min();  // A file may have been overwritten in place.
    }
  }
  return result;
}

}  // namespace stormmesh

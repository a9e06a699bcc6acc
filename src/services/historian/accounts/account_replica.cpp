#include "services/historian/accounts/account_replica.h"

#include <utility>

#include "platform/link/link_endpoint.h"
#include "platform/support/file_stamp.h"
#include "services/historian/orders/order_submission.h"

namespace stormmesh {
namespace {

// Stops a program of an earlier release, and a copy of the directory from before the first account. A lockout
// never waits for a login. An order with a ticket began before the first account, and may be stored already.
bool must_refuse_order(const OrderSubmission& order) {
  return !order.has_login.value_or(false) && order.action != OrderAction::kLockout &&
         order.ticket.value_or(OrderTicket{}).given.session_id == 0;
}

}  // namespace

bool AccountMessage::try_add_field(const AccountField& field) {
  if (encode_message(*this).size() + encode_message(field).size() > LinkEndpoint::kMaxPayloadBytes) {
    return false;
  }
  fields.push_back(field);
  return true;
}

std::filesystem::path get_account_replica_path(const std::filesystem::path& config_path,
                                               uint64_t deployment_id) {
  return fmt::format("{}.accounts-{}", config_path.string(), deployment_id);
}

AccountReplica::AccountReplica(std::filesystem::path path)
    : path_(std::move(path)), digest_(table_.compute_digest()) {
  merge_changed_file();
}

void AccountReplica::merge_changed_file() {
  try {
    if (const std::string stamp = read_file_stamp(path_);
        std::exchange(file_stamp_, stamp) != stamp && !stamp.empty()) {
      const AccountTable file_table = AccountTable::load_file(path_);
      table_.merge_table(file_table);
      digest_ = table_.compute_digest();
      is_saved_ = is_saved_ && table_ == file_table;
    }
  } catch (const std::runtime_error& error) {
    faults_.report_fault(error.what());
  }
}

std::vector<uint8_t> AccountReplica::answer_message(Channel channel, std::span<const uint8_t> payload) {
  if (channel == Channel::kAccounts) {
    return encode_message(answer_request(decode_message<AccountMessage>(payload).value_or(AccountMessage{})));
  }
  const std::optional<OrderSubmission> order = channel == Channel::kOrders && !table_.is_empty()
                                                   ? decode_message<OrderSubmission>(payload)
                                                   : std::nullopt;
  if (order && must_refuse_order(*order)) {
    return encode_message(OrderAnswer{
        .nonce = order->nonce,
        .refusal =
            "this deployment has accounts, and the order has no login. Send it to the URL of `stormmesh "
            "watch`, or run `stormmesh account list DIR` to fetch the accounts"});
  }
  return {};
}

AccountMessage AccountReplica::answer_request(const AccountMessage& request) {
  merge_changed_file();
  for (const AccountField& field : request.fields) {
    is_saved_ = is_saved_ && !table_.lacks_field(field);
    table_.merge_field(field);
  }
  if (!is_saved_) {
    digest_ = table_.compute_digest();
    try {
      table_.save_file(path_);
      is_saved_ = true;
      faults_.clear_fault();
    } catch (const std::exception& error) {
      faults_.report_fault(error.what());
    }
  }
  AccountMessage answer{.nonce = request.nonce, .digest = digest_, .is_saved = is_saved_};
  const auto& fields = table_.get_fields();
  auto next = request.digest == digest_ ? fields.end()
                                        : fields.upper_bound({request.last_account, request.last_name});
  while (next != fields.end() && answer.try_add_field(next->second)) {
    ++next;
  }
  return answer;
}

}  // namespace stormmesh

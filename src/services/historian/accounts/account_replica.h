// A historian's copy of the accounts, through which the `watch` and the commands of every machine exchange
// their changes. It is a file of its own, so that neither it nor the store can stop the other.
#pragma once

#include <cstdint>
#include <filesystem>
#include <span>
#include <vector>

#include "core/protocol/endpoint.h"
#include "platform/drivers/diagnostics.h"
#include "services/historian/accounts/account_table.h"

namespace stormmesh {

// A request on Channel::kAccounts, and its answer. A repeat has no further effect.
struct AccountMessage {
  uint64_t nonce = 0;
  uint64_t digest = 0;  // Of the sender's table. An answer has no `fields` if the two are equal.
  // A request asks for the fields that follow this key.
  std::string last_account;
  std::string last_name;
  std::vector<AccountField> fields;  // In a request: to be merged.
  bool is_saved = true;              // In an answer: the table is durable.

  // Appends `field`, unless the message would then exceed a datagram. Returns whether it did.
  bool try_add_field(const AccountField& field);

  static void transfer_fields(auto& archive, auto& self) {
    transfer_values(archive, self.nonce, self.digest, self.last_account, self.last_name, self.fields,
                    self.is_saved);
  }
};

// Beside the historian's own file. The machine may have served an earlier deployment, whose accounts must not
// enter this one.
std::filesystem::path get_account_replica_path(const std::filesystem::path& config_path,
                                               uint64_t deployment_id);

// A command that no historian answers may add to the file; see AccountStore::update_replica_files.
class AccountReplica {
 public:
  // Starts empty if `path` is missing or unreadable. The clients then fill it again.
  explicit AccountReplica(std::filesystem::path path);

  // For a message of an operator's program. Returns no bytes unless it is an AccountMessage, or an order that
  // is refused for lack of a login.
  std::vector<uint8_t> answer_message(Channel channel, std::span<const uint8_t> payload);

 private:
  void merge_changed_file();
  AccountMessage answer_request(const AccountMessage& request);

  std::filesystem::path path_;
  std::string file_stamp_;  // When it was last read.
  AccountTable table_;
  uint64_t digest_ = 0;
  bool is_saved_ = true;
  FaultLog faults_{"accounts"};
};

}  // namespace stormmesh

// The accounts of a deployment's or a cluster's directory: its file, merged with all that this process has
// known before. So an old, damaged or deleted file neither restores an account nor turns logins off.
// A deployment's record also says that it has had accounts, for the day that every copy of them is lost.
#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "operations/accounts/account_exchange.h"
#include "operations/accounts/accounts.h"
#include "platform/drivers/diagnostics.h"

namespace stormmesh {

// Sets DeploymentRecord::requires_logins. The caller holds lock_deployment.
void write_login_marker(const std::filesystem::path& directory);

// Thread-safe. Other processes may change the file at any time.
class AccountStore {
 public:
  explicit AccountStore(const std::filesystem::path& directory);

  // Throws InputError if no accounts are known, although the file is unreadable or logins are required.
  std::shared_ptr<const Accounts> read_accounts();
  // Saves what `change` does. Throws InputError if the file is unreadable, and never replaces such a file.
  void change_accounts(const std::function<void(Accounts&)>& change);
  // Saves the union of the accounts and `table`, as change_accounts does.
  void restore_accounts(const AccountTable& table);
  // Exchanges changes with a deployment's historians; see AccountExchange. Only one thread may call this.
  ExchangeResult synchronise_accounts();
  // For a command, after synchronise_accounts has returned `result`. If no historian has confirmed, it adds
  // the accounts to the copy of each historian on this machine, which passes them on when it returns.
  // Otherwise it asks the historians where those copies are.
  void update_replica_files(const ExchangeResult& result);
  // See AccountExchange. Only the thread of synchronise_accounts may call this.
  void run_continuously(std::stop_token stop_token) { exchange_.run_continuously(std::move(stop_token)); }

  struct Contact {
    // Since a historian last answered synchronise_accounts, or since the construction.
    std::chrono::steady_clock::duration age;
    std::string_view isolation_cause;  // See ExchangeResult.
    bool has_answered;                 // At least once. A directory that is no deployment needs no answer.
  };
  Contact get_contact();

 private:
  // With `mutex_` locked.
  void reload_changed_file();
  void merge_table(const AccountTable& table);
  bool has_login_marker();

  std::filesystem::path directory_;
  std::filesystem::path path_;
  AccountExchange exchange_;
  std::mutex mutex_;  // Guards the rest.
  std::shared_ptr<const Accounts> accounts_ = std::make_shared<const Accounts>();
  std::optional<std::string> file_stamp_;
  bool is_file_current_ = true;    // It has all of `accounts_`.
  std::string record_stamp_;       // Of the deployment's record, when it was last read.
  bool has_login_marker_ = false;  // DeploymentRecord::requires_logins.
  std::string file_error_;
  std::chrono::steady_clock::time_point contact_time_ = std::chrono::steady_clock::now();
  std::string_view isolation_cause_;
  bool has_contact_;
  FaultLog file_faults_{"accounts"};
};

}  // namespace stormmesh

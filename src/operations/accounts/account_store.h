// The accounts of a deployment's or a cluster's directory: its file, merged with all that this process has
// known before. So an old, damaged or deleted file neither restores an account nor turns logins off.
#pragma once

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

// Thread-safe. Other processes may change the file at any time.
class AccountStore {
 public:
  explicit AccountStore(const std::filesystem::path& directory);

  // Throws InputError if the file is unreadable and no accounts are known.
  std::shared_ptr<const Accounts> read_accounts();
  // Saves what `change` does. Throws InputError if the file is unreadable, and never replaces such a file.
  void change_accounts(const std::function<void(Accounts&)>& change);
  // Exchanges changes with a deployment's historians; see AccountExchange. Only one thread may call this.
  ExchangeResult synchronise_accounts();

 private:
  // With `mutex_` locked.
  void reload_changed_file();
  void merge_table(const AccountTable& table);

  std::filesystem::path path_;
  AccountExchange exchange_;
  std::mutex mutex_;  // Guards the rest.
  std::shared_ptr<const Accounts> accounts_ = std::make_shared<const Accounts>();
  std::optional<std::string> file_stamp_;
  bool is_file_current_ = true;  // It has all of `accounts_`.
  std::string file_error_;
  FaultLog file_faults_{"accounts"};
};

}  // namespace stormmesh

// Merges an AccountTable with the copies that a deployment's historians keep.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "operations/deployment/operator_links.h"
#include "services/historian/accounts/account_table.h"

namespace stormmesh {

inline constexpr const char* kOldKeysError =
    "the historians' keys have been rotated, and this `watch` cannot read a historian's own file. Replace "
    "its "
    "copy of the deployment's directory";

struct ExchangeResult {
  size_t confirmed_count = 0;  // The historians that have all of the given table, durably.
  std::vector<std::string> unconfirmed_addresses;  // Of the others.
  bool is_isolated = false;                        // There are historians, and none has answered.
  bool has_old_keys = false;  // That is because their keys were rotated. Needs follow_rotated_keys.
};

class AccountExchange {
 public:
  explicit AccountExchange(std::filesystem::path directory)
      : directory_(std::move(directory)), links_(directory_) {}

  // Gives each historian what it lacks of `table`, and adds to `table` what they have. A silent one costs a
  // second. A directory that is no deployment has no historians.
  ExchangeResult exchange_fields(AccountTable& table);
  // From now on, each exchange looks for a historian's own file if it needs one; see OperatorLinks.
  void follow_rotated_keys() { follows_rotated_keys_ = true; }

 private:
  std::filesystem::path directory_;
  OperatorLinks links_;
  bool follows_rotated_keys_ = false;
  OperatorLinks::Location location_ = OperatorLinks::Location::kUnknown;
};

}  // namespace stormmesh

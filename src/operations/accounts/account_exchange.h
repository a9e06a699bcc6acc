// Merges an AccountTable with the copies that a deployment's historians keep.
#pragma once

#include <filesystem>
#include <future>
#include <optional>
#include <set>
#include <stop_token>
#include <string>
#include <string_view>
#include <vector>

#include "operations/deployment/operator_links.h"
#include "services/historian/accounts/account_table.h"

namespace stormmesh {

struct ExchangeResult {
  size_t confirmed_count = 0;  // The historians that have all of the given table, durably.
  std::vector<std::string> unconfirmed_addresses;  // Of the others.
  bool is_isolated = false;                        // There are historians, and none has answered.
  // Why, if one is known to be running. Needs run_continuously.
  std::string_view isolation_cause;
};

class AccountExchange {
 public:
  explicit AccountExchange(std::filesystem::path directory)
      : directory_(std::move(directory)), links_(directory_) {}

  // Gives each historian what it lacks of `table`, and adds to `table` what they have. A silent one costs a
  // second. A directory that is no deployment has no historians.
  ExchangeResult exchange_fields(AccountTable& table);
  // For `watch`. From now on each exchange follows rotated keys (see OperatorLinks), and one that follows a
  // failure waits longer, until `stop_token` is set.
  void run_continuously(std::stop_token stop_token) { stop_token_ = std::move(stop_token); }

 private:
  // Call after each exchange that no historian has answered.
  bool is_store_advancing();

  std::filesystem::path directory_;
  OperatorLinks links_;
  std::optional<std::stop_token> stop_token_;
  OperatorLinks::Location location_ = OperatorLinks::Location::kUnknown;
  bool was_isolated_ = false;
  std::future<int64_t> heartbeat_reading_;
  std::set<int64_t> heartbeats_ms_;  // Read since the last answer.
};

}  // namespace stormmesh

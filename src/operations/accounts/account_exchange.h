// Merges an AccountTable with the copies that a deployment's historians keep.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "platform/configuration/program_config.h"
#include "services/historian/accounts/account_table.h"

namespace stormmesh {

struct ExchangeResult {
  size_t confirmed_count = 0;  // The historians that have all of the given table, durably.
  std::vector<std::string> unconfirmed_addresses;  // Of the others.
};

class AccountExchange {
 public:
  explicit AccountExchange(std::filesystem::path directory) : directory_(std::move(directory)) {}

  // Gives each historian what it lacks of `table`, and adds to `table` what they have. A silent one costs a
  // second. A directory that is no deployment has no historians.
  ExchangeResult exchange_fields(AccountTable& table);

 private:
  void reload_changed_links();

  std::filesystem::path directory_;
  std::filesystem::file_time_type directory_time_ = std::filesystem::file_time_type::min();
  std::vector<LinkPeer> historians_;
  Calendar calendar_;
};

}  // namespace stormmesh

// P2: replaces a store by a backup, together with what the store has gained since and can still be read.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "platform/crypto/keys.h"
#include "services/historian/accounts/account_table.h"
#include "services/historian/store/catalogue.h"
#include "services/historian/store/store_location.h"

namespace stormmesh {

struct RestoreRequest {
  StoreLocation store;
  Catalogue catalogue;
  HistorianKeys keys;
  std::filesystem::path backup_path;
  std::filesystem::path work_directory;  // PostgreSQL only: for two copies of the store, of which one stays.
  bool skips_damaged_records = false;    // Of the backup. Otherwise one is an InputError.
  // Called before the store is replaced, unless the backup has no accounts. nullopt means damaged ones.
  std::function<void(const std::optional<AccountTable>&)> restore_accounts = [](const auto&) {};
};

struct RestoreResult {
  uint64_t backup_record_count = 0;
  uint64_t newer_record_count = 0;      // From the replaced store.
  std::filesystem::path replaced_path;  // Where the replaced store is kept. Empty if there was none.
  std::vector<std::string> warnings;
};

// Throws InputError if the backup is not an intact one of this deployment, or a historian has the store open.
// The store is unchanged after any failure.
RestoreResult restore_store(const RestoreRequest& request);

}  // namespace stormmesh

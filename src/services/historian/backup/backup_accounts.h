// The accounts in a backup: one row of a table that no store has. They are encrypted, because the historian
// and whoever queries the history read the file too.
#pragma once

#include <optional>
#include <string_view>

#include "platform/crypto/keys.h"
#include "services/historian/accounts/account_table.h"
#include "services/historian/store/database.h"

namespace stormmesh {

inline constexpr std::string_view kBackupAccountTable = "backup_accounts";

// Writes no table if `accounts` is empty. `copy_key` is that of the HistorianKeys.
void write_backup_accounts(Database& backup, const AccountTable& accounts, const SecretKey& copy_key);
// Returns an empty table for a backup without accounts, and nullopt if they are damaged or have another key.
std::optional<AccountTable> read_backup_accounts(Database& backup, const SecretKey& copy_key);

}  // namespace stormmesh

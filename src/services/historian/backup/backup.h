// P2: the second copy of the history beyond the replicas' window. A backup of either store is one SQLite
// file, in the historian's own format.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "services/historian/backup/backup_accounts.h"
#include "services/historian/backup/backup_report.h"
#include "services/historian/backup/store_scan.h"

namespace stormmesh {

// Reads every page, record and row of an SQLite store. Throws InputError if its structure is damaged.
StoreScan verify_backup(Database& backup);

BackupReport make_backup_report(const std::filesystem::path& path, const StoreScan& backup);

// Throws InputError if `path` is the store at `location`, or a directory or a device.
void check_backup_path(const StoreLocation& location, const std::filesystem::path& path);

struct BackupOptions {
  // Tells the historian of the backup, or of the damage that has prevented it. May throw std::runtime_error.
  std::function<void(const BackupReport&)> send_report = [](const BackupReport&) {};
  AccountTable accounts;  // They are merged with those of the backup that this one replaces.
  SecretKey copy_key{};
};

struct BackupResult {
  uint64_t record_count = 0;
  std::vector<std::string> warnings;
};

// Only reads the store. `path` gets its name once it is durable and verified. Throws InputError if it
// exists, unless it is a backup with nothing that the store lacks.
BackupResult back_up_store(const StoreLocation& location, const std::filesystem::path& path,
                           const BackupOptions& options = {});

}  // namespace stormmesh

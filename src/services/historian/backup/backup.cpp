#include "services/historian/backup/backup.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <future>

#include "platform/support/input_error.h"
#include "platform/support/sort_unique.h"
#include "services/historian/backup/history_merge.h"
#include "services/historian/backup/store_copy.h"
#include "services/historian/integrity/checked_tables.h"
#include "services/historian/integrity/table_checks.h"
#include "services/historian/sqlite/sqlite_files.h"
#include "services/historian/store/catalogue_table.h"
#include "services/historian/store/store_identity.h"

namespace stormmesh {
namespace {

namespace fs = std::filesystem;

struct PreviousBackup {
  Database database;
  TableScan scan;
};

// Invalid if `path` has no file to replace.
std::future<PreviousBackup> start_previous_scan(const fs::path& path) {
  if (!exists(path) || is_empty(path)) {
    return {};
  }
  return std::async(std::launch::async, [path] {
    Database database(path, StoreAccess::kReadOnly);
    TableScan scan = scan_tables(database);
    return PreviousBackup{std::move(database), std::move(scan)};
  });
}

// A nightly backup must not replace the only copy of the history by that of a store that has lost its disk.
void check_replaceable(const fs::path& path, std::future<PreviousBackup>& pending_previous,
                       Database& snapshot, const StoreScan& verified) {
  std::optional<std::string_view> table;
  try {
    auto [previous, scan] = pending_previous.get();
    hide_damaged_rows(previous, scan.damaged_tables);
    check_tables(previous.get_connection());
    check_catalogue(previous, read_stored_catalogue(snapshot));
    check_same_history(previous, snapshot);
    const auto has_all = [](const KeySet& keys, const KeySet& part) { return !keys.find_missing_keys(part); };
    table =
        std::ranges::equal(verified.keys, previous.get_records().read_key_sets(verified.keys.size()), has_all)
            ? find_table_with_missing_rows(previous, snapshot, list_differing_periods(scan, verified))
            : "records";
  } catch (const std::runtime_error& error) {
    throw InputError(
        fmt::format("{}; a backup replaces only an earlier backup of the same store", error.what()));
  }
  if (table) {
    throw InputError(fmt::format(
        "{}: it holds history that the store lacks, in `{}`; restore it first, or back up to another file",
        path.string(), *table));
  }
}

bool is_on_same_file_system(const fs::path& first, const fs::path& second) {
  struct stat first_status {};
  struct stat second_status {};
  return stat(first.c_str(), &first_status) == 0 && stat(second.c_str(), &second_status) == 0 &&
         first_status.st_dev == second_status.st_dev;
}

[[noreturn]] void report_damage(const std::string& damage, std::vector<SiteIndex> sites,
                                const BackupOptions& options) {
  std::string advice = "the historian is repairing it, so back up again";
  try {
    sort_unique(sites);
    options.send_report({.damaged_sites = std::move(sites)});
  } catch (const std::runtime_error& error) {
    advice = fmt::format("back up again while the historian runs, so that it repairs it ({})", error.what());
  }
  throw std::runtime_error(fmt::format("{}, so no backup was written; {}", damage, advice));
}

StoreScan save_and_verify_snapshot(Database& store, const fs::path& path) {
  const std::vector<SiteIndex> omitted_sites = save_snapshot(store, path);
  Database snapshot(path, StoreAccess::kReadOnly);
  StoreScan verified = verify_backup(snapshot);
  verified.damaged_sites.insert(verified.damaged_sites.begin(), omitted_sites.begin(), omitted_sites.end());
  return verified;
}

// SQLite copies each index as it is, so the check of the snapshot also finds a damaged index of `store`.
StoreScan save_verified_snapshot(Database& store, const fs::path& path) {
  try {
    return save_and_verify_snapshot(store, path);
  } catch (const std::runtime_error&) {
    if (!store.get_connection().bypass_damaged_indexes()) {
      throw;
    }
    return save_and_verify_snapshot(store, path);
  }
}

StoreScan write_backup(const StoreLocation& location, const fs::path& path, const BackupOptions& options) {
  const sqlite::PartialDatabase partial(path);
  Database store = open_input_store(location, StoreAccess::kReadOnly);
  std::error_code missing_file;
  const fs::file_time_type previous_time = last_write_time(path, missing_file);
  std::future<PreviousBackup> pending_previous = start_previous_scan(path);
  const StoreScan verified = save_verified_snapshot(store, partial.get_path());
  AccountTable accounts = options.accounts;
  {
    Database snapshot(partial.get_path(), StoreAccess::kReadOnly);
    if (!verified.damaged_tables.empty()) {
      report_damage(fmt::format("{}: a row of the table `{}` is damaged", store.get_connection().get_name(),
                                verified.damaged_tables.front()),
                    {kNoSite}, options);
    }
    check_tables(snapshot.get_connection());
    if (const std::vector<SiteIndex>& damaged_sites = verified.damaged_sites; !damaged_sites.empty()) {
      report_damage(fmt::format("{}: a record of site_id {} is damaged", store.get_connection().get_name(),
                                damaged_sites.front()),
                    damaged_sites, options);
    }
    // Another backup may have written the file meanwhile.
    if (last_write_time(path, missing_file) != previous_time) {
      pending_previous = start_previous_scan(path);
    }
    if (pending_previous.valid()) {
      check_replaceable(path, pending_previous, snapshot, verified);
      Database previous(path, StoreAccess::kReadOnly);
      accounts.merge_table(read_backup_accounts(previous, options.copy_key).value_or(AccountTable()));
    }
  }
  if (!accounts.is_empty()) {
    Database snapshot(partial.get_path(), StoreAccess::kReadWrite);
    write_backup_accounts(snapshot, accounts, options.copy_key);
  }
  partial.install();
  return verified;
}

}  // namespace

StoreScan verify_backup(Database& backup) {
  return scan_store(backup, [&] {
    Statement check(backup, "PRAGMA integrity_check(1)");
    if (check.step() && check.get_text(0) != "ok") {
      throw InputError(fmt::format("{}: the file is malformed: {}", backup.get_connection().get_name(),
                                   check.get_text(0)));
    }
    check_catalogue_tables(backup.get_connection());
  });
}

BackupReport make_backup_report(const fs::path& path, const StoreScan& backup) {
  BackupReport report{weakly_canonical(absolute(path)).string()};
  std::ranges::transform(backup.keys, std::back_inserter(report.keys), &KeySet::get_ranges);
  return report;
}

void check_backup_path(const StoreLocation& location, const fs::path& path) {
  const auto* store_path = std::get_if<fs::path>(&location);
  if (is_same_store(location, path)) {
    throw InputError(fmt::format("{}: this is the store itself", path.string()));
  }
  for (const char* suffix : {"-wal", "-shm", "-journal"}) {
    if (store_path != nullptr && is_same_store(fs::path(follow_links(*store_path).string() + suffix), path)) {
      throw InputError(fmt::format("{}: this file is a part of the store", path.string()));
    }
  }
  if (exists(path) && !is_regular_file(path)) {
    throw InputError(fmt::format("{}: not a regular file", path.string()));
  }
}

BackupResult back_up_store(const StoreLocation& location, const fs::path& path,
                           const BackupOptions& options) {
  const auto* store_path = std::get_if<fs::path>(&location);
  check_backup_path(location, path);
  const StoreScan verified = write_backup(location, follow_links(path), options);
  BackupResult result{verified.record_count};
  if (store_path != nullptr && is_on_same_file_system(*store_path, path)) {
    result.warnings.push_back(
        fmt::format("{} is on the store's file system; copy it to another machine", path.string()));
  }
  try {
    options.send_report(make_backup_report(path, verified));
  } catch (const std::runtime_error& error) {
    result.warnings.push_back(fmt::format("the historian does not know of this backup: {}", error.what()));
  }
  return result;
}

}  // namespace stormmesh

#include "services/historian/backup/restore.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include "platform/support/input_error.h"
#include "platform/support/sort_unique.h"
#include "services/historian/backup/backup.h"
#include "services/historian/backup/history_merge.h"
#include "services/historian/backup/merge_source.h"
#include "services/historian/backup/record_merger.h"
#include "services/historian/backup/restore_lock.h"
#include "services/historian/backup/store_copy.h"
#include "services/historian/backup/unlisted_volumes.h"
#include "services/historian/integrity/record_repair.h"
#include "services/historian/integrity/table_checks.h"
#include "services/historian/sqlite/sqlite_files.h"
#include "services/historian/store/catalogue_table.h"
#include "services/historian/store/level_horizon.h"
#include "services/historian/store/store_identity.h"

namespace stormmesh {
namespace {

namespace fs = std::filesystem;

// The stores that a restore replaces. Each may be damaged anywhere.
class ReplacedStores {
 public:
  ReplacedStores(const std::vector<fs::path>& paths, const RestoreRequest& request, Database& backup,
                 std::vector<std::string>& warnings)
      : warnings_(warnings), skips_failed_reads_(request.skips_damaged_records) {
    for (const fs::path& path : paths) {
      tolerate_failure(path, [&] {
        stores_.push_back(
            open_merge_source(path, request.catalogue, request.keys.deployment_id, backup, warnings_));
        if (stores_.back().database.get_connection().has_failed_read()) {
          throw StoreAccessError(fmt::format("{}: a read of the file has failed", path.string()));
        }
      });
    }
  }

  // A store that fails gives what it has given until then, and a warning.
  void read_each(const std::function<void(MergeSource&)>& read_store) {
    for (MergeSource& store : stores_) {
      tolerate_failure(store.database.get_connection().get_name(), [&] { read_store(store); });
    }
  }

 private:
  // Every error of a store starts with its name. One of another file ends the restore.
  void tolerate_failure(const std::string& store_name, const std::function<void()>& read_store) {
    try {
      read_store();
    } catch (const std::runtime_error& error) {
      if (!std::string_view(error.what()).starts_with(store_name + ": ")) {
        throw;
      }
      if (dynamic_cast<const StoreAccessError*>(&error) != nullptr && !skips_failed_reads_) {
        throw std::runtime_error(
            fmt::format("{}; try again, or give --skip-damaged to merge what can be read", error.what()));
      }
      warnings_.push_back(fmt::format("the replaced store was not merged whole: {}", error.what()));
    }
  }

  std::vector<std::string>& warnings_;
  bool skips_failed_reads_;
  std::vector<MergeSource> stores_;
};

StoreScan verify_despite_damaged_indexes(Database& backup) {
  try {
    return verify_backup(backup);
  } catch (const std::runtime_error&) {
    // `backup` may have prepared statements.
    Database reopened = open_input_store(backup.get_location(), StoreAccess::kReadOnly);
    if (!reopened.get_connection().bypass_damaged_indexes()) {
      throw;
    }
    std::swap(backup, reopened);
    return verify_backup(backup);
  }
}

// A backup that may be restored.
struct CheckedBackup {
  explicit CheckedBackup(const RestoreRequest& request)
      : database(open_input_store(request.backup_path, StoreAccess::kReadOnly)) {
    try {
      verified = verify_despite_damaged_indexes(database);
      // The restored store's catalogue is checked too, once it has been repaired.
      if (verified.damaged_tables.empty()) {
        check_catalogue(database, request.catalogue);
      }
      check_deployment_id(database, request.keys.deployment_id);
      accounts = read_backup_accounts(database, request.keys.copy_key);
    } catch (const std::runtime_error& error) {
      throw InputError(error.what());
    }
    if (!accounts && !request.skips_damaged_records) {
      throw InputError(fmt::format("{}: the table `{}` is damaged; use another backup, or --skip-damaged",
                                   request.backup_path.string(), kBackupAccountTable));
    }
    if (const std::optional<std::string_view> table = verified.damaged_tables.empty()
                                                          ? find_inconsistent_table(database.get_connection())
                                                          : verified.damaged_tables.front();
        table && !request.skips_damaged_records) {
      throw InputError(
          fmt::format("{}: a row of the table `{}` is damaged; use another backup, or --skip-damaged",
                      request.backup_path.string(), *table));
    }
    if (!verified.damaged_sites.empty() && !request.skips_damaged_records) {
      throw InputError(
          fmt::format("{}: records of site '{}' are damaged; use another backup, or --skip-damaged",
                      request.backup_path.string(), request.catalogue[verified.damaged_sites[0]].name));
    }
  }

  Database database;
  StoreScan verified;
  std::optional<AccountTable> accounts;
};

void merge_history(ReplacedStores& sources, const fs::path& path, const StoreScan& scan,
                   const RestoreRequest& request, std::vector<std::string>& warnings) {
  Database target(path, StoreAccess::kReadWrite);
  prepare_database(target, request.catalogue, request.keys.deployment_id);
  Transaction transaction(target);
  sources.read_each([&](MergeSource& source) {
    merge_history_tables(source, target, scan);
    merge_unlisted_volumes(source.database, target, request.catalogue);
  });
  for (const std::string_view table : delete_inconsistent_rows(target.get_connection())) {
    warnings.push_back(describe_omitted_rows(table));
  }
  mark_store_restored(target);
  target.execute("DELETE FROM dead_gateways");  // They may have returned and logged orders since the backup.
  transaction.commit();
}

// Writes the new store to `path`.
RestoreResult build_store(const RestoreRequest& request, CheckedBackup& backup,
                          const std::vector<fs::path>& replaced_paths, const fs::path& path) {
  RestoreResult result{backup.verified.record_count};
  ReplacedStores sources(replaced_paths, request, backup.database, result.warnings);
  int64_t heartbeat_ms = read_stored_completeness(backup.database).heartbeat_ms;
  sources.read_each([&](MergeSource& source) {
    heartbeat_ms = std::max(heartbeat_ms, read_stored_completeness(source.database).heartbeat_ms);
  });
  sources.read_each([&](MergeSource& source) {
    for (const std::string& table : list_user_tables(source.database)) {
      result.warnings.push_back(
          fmt::format("the table `{}` is not the historian's, and was not merged; its rows since the backup "
                      "are only in the replaced store",
                      table));
    }
  });
  save_snapshot(backup.database, path);
  for (const SiteIndex site : backup.verified.damaged_sites) {
    report_damaged_site(path, site, heartbeat_ms);
  }
  for (const std::string_view table : backup.verified.damaged_tables) {
    report_damaged_site(path, kNoSite, heartbeat_ms);
    result.warnings.push_back(describe_omitted_rows(table));
  }
  merge_history(sources, path, backup.verified, request, result.warnings);
  {
    RecordMerger merger(path, request.catalogue, request.keys, heartbeat_ms);
    sources.read_each([&](MergeSource& source) { merger.merge_records(source, backup.verified); });
    if (!merger.finish()) {
      result.warnings.push_back(describe_omitted_rows("record_rows"));
    }
    result.newer_record_count = merger.get_added_count();
    if (find_inconsistent_table(backup.database.get_connection())) {
      merger.replay_order_records();
    }
  }
  Database store(path, StoreAccess::kReadWrite);
  write_backup_accounts(store, {}, {});
  store_backup_report(store, heartbeat_ms, make_backup_report(request.backup_path, backup.verified));
  if (!backup.accounts || !backup.accounts->is_empty()) {
    request.restore_accounts(backup.accounts);
  }
  sort_unique(result.warnings);
  return result;
}

RestoreResult restore_sqlite_store(const RestoreRequest& request, CheckedBackup& backup,
                                   const fs::path& path) {
  const bool has_store = exists(path);
  const FileDescriptor lock = has_store ? sqlite::lock_database(path) : FileDescriptor();
  const sqlite::PartialDatabase partial(path);
  const RestoreLock restore_lock(path);
  const std::vector<fs::path> malformed_paths = sqlite::list_malformed_files(path);
  std::vector<fs::path> replaced_paths = malformed_paths;
  if (has_store) {
    replaced_paths.push_back(path);
  }
  RestoreResult result = build_store(request, backup, replaced_paths, partial.get_path());
  // The historian has a user of its own, and root may run this.
  struct stat status {};
  check_system_call(stat((has_store ? path : absolute(path).parent_path()).c_str(), &status), path.string());
  if (geteuid() == 0) {
    check_system_call(chown(partial.get_path().c_str(), status.st_uid, status.st_gid), path.string());
  }
  if (has_store) {
    permissions(partial.get_path(), fs::status(path).permissions());
  }
  const fs::path replaced_path = partial.install_and_keep_previous();
  for (const fs::path& malformed_path : malformed_paths) {
    sqlite::rename_database_files(malformed_path, "replaced", {"", "-wal", "-shm"});
  }
  result.replaced_path = has_store ? replaced_path : fs::path();
  return result;
}

RestoreResult restore_postgres_store(const RestoreRequest& request, CheckedBackup& backup) {
  Database store = open_input_store(request.store, StoreAccess::kHistorian);
  take_restore_lock(store);
  const bool has_store = query_integer(store, "SELECT to_regclass('stormmesh_schema') IS NOT NULL") != 0;
  const fs::path path = request.work_directory / "postgresql.sqlite";
  const sqlite::PartialDatabase replaced(path);
  const sqlite::PartialDatabase restored(request.work_directory / "restored.sqlite");
  std::vector<fs::path> replaced_paths;
  if (has_store) {
    Transaction migration(store);
    store.get_connection().create_schema();
    check_catalogue(store, request.catalogue);
    check_deployment_id(store, request.keys.deployment_id);
    migration.commit();
    save_snapshot(store, replaced.get_path());
    replaced_paths.push_back(replaced.get_path());
  }
  RestoreResult result = build_store(request, backup, replaced_paths, restored.get_path());
  if (has_store) {
    replaced.install();
    result.replaced_path = sqlite::rename_database_files(path, "replaced", {""});
  }
  Database source(restored.get_path(), StoreAccess::kReadOnly);
  for (const std::string& table : list_user_tables(source)) {
    result.warnings.push_back(
        fmt::format("the table `{}` is not the historian's, and was left out; {} still has it", table,
                    request.backup_path.string()));
  }
  load_snapshot(source, store);
  return result;
}

}  // namespace

RestoreResult restore_store(const RestoreRequest& request) {
  const auto* path = std::get_if<fs::path>(&request.store);
  check_backup_path(request.store, request.backup_path);
  CheckedBackup backup(request);
  return path != nullptr ? restore_sqlite_store(request, backup, follow_links(*path))
                         : restore_postgres_store(request, backup);
}

}  // namespace stormmesh

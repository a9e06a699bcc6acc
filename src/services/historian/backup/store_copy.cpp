#include "services/historian/backup/store_copy.h"

#include <fmt/format.h>

#include "platform/support/sort_unique.h"
#include "services/historian/backup/backup_accounts.h"
#include "services/historian/historian.h"
#include "services/historian/integrity/unverified_rows.h"
#include "services/historian/sqlite/sqlite_connection.h"
#include "services/historian/store/key_table.h"
#include "services/historian/store/store_tables.h"

namespace stormmesh {
namespace {

constexpr size_t kBatchRecordCount = 16'384;

// Returns the sites of the damaged rows.
std::vector<SiteIndex> copy_records(Database& source, Database& target) {
  std::vector<SiteIndex> damaged_sites;
  std::vector<StoredRecord> batch;
  UnverifiedRows unverified_rows(target);
  source.get_records().scan_rows({}, [&](const RecordRow& row) {
    if (row.state == RowState::kWithoutChecksum) {
      unverified_rows.mark_record(row.stored.site, row.stored.record.key);
    }
    if (row.is_damaged()) {
      damaged_sites.push_back(row.stored.site);
    } else {
      batch.push_back(row.stored);
    }
    if (batch.size() == kBatchRecordCount) {
      target.get_records().insert_records(batch);
      batch.clear();
    }
  });
  target.get_records().insert_records(batch);
  sort_unique(damaged_sites);
  return damaged_sites;
}

// So that a store that is restored from `target` still has these records repaired.
void store_omitted_keys(Database& source, Database& target) {
  const size_t site_count = query_integer(target, "SELECT count(*) FROM sites");
  const std::vector<KeySet> source_keys = source.get_records().read_key_sets(site_count);
  const std::vector<KeySet> target_keys = target.get_records().read_key_sets(site_count);
  for (size_t site = 0; site < site_count; ++site) {
    insert_key_rows(target, kDamagedKeyTable, site,
                    source_keys[site].subtract(target_keys[site]).get_ranges());
  }
}

// The statement only reads `source`, so a failed write is an error of `path`.
void vacuum_into_file(sqlite::SqliteConnection& source, const std::filesystem::path& path) {
  Statement vacuum(source, "VACUUM INTO ?");
  try {
    vacuum.run(absolute(path).string());
  } catch (const StoreAccessError&) {
    const int code = sqlite3_extended_errcode(source.get_handle());
    if (code == SQLITE_FULL || code == SQLITE_IOERR_WRITE || code == SQLITE_IOERR_FSYNC) {
      throw StoreAccessError(fmt::format("{}: {}", path.string(), sqlite3_errstr(code)));
    }
    throw;
  }
}

}  // namespace

std::vector<std::string> list_user_tables(Database& sqlite_database) {
  std::vector<std::string> names;
  for (TableLayout& table : read_table_layouts(sqlite_database.get_connection())) {
    if (table.name != kBackupAccountTable &&
        std::ranges::count(list_store_tables(), table.name, &StoreTable::name) == 0) {
      names.push_back(std::move(table.name));
    }
  }
  return names;
}

std::vector<SiteIndex> save_snapshot(Database& source, const std::filesystem::path& path) {
  remove_database(path);
  if (auto* connection = dynamic_cast<sqlite::SqliteConnection*>(&source.get_connection())) {
    vacuum_into_file(*connection, path);
    return {};
  }
  Database target(path, StoreAccess::kSimulation);
  Transaction transaction(target);
  target.get_connection().create_schema();
  source.get_connection().begin_snapshot();
  for (const StoreTable& table : list_store_tables()) {
    target.execute(fmt::format("DELETE FROM \"{}\"", table.name));
    copy_table(table, source, target);
  }
  std::vector<SiteIndex> damaged_sites = copy_records(source, target);
  if (!damaged_sites.empty()) {
    store_omitted_keys(source, target);
  }
  source.execute("COMMIT");
  transaction.commit();
  return damaged_sites;
}

// After TRUNCATE, a backup whose snapshot is older would see empty tables.
void load_snapshot(Database& source, Database& target) {
  Transaction transaction(target);
  target.get_connection().create_schema();
  for (const StoreTable& table : list_store_tables()) {
    target.execute(fmt::format("DELETE FROM \"{}\"", table.name));
    copy_table(table, source, target);
  }
  target.execute("DELETE FROM record_rows");
  if (!copy_records(source, target).empty()) {
    throw std::runtime_error(fmt::format("{}: it has damaged records", source.get_connection().get_name()));
  }
  transaction.commit();
}

}  // namespace stormmesh

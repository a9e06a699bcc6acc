#include "services/historian/integrity/record_repair.h"

#include <fmt/format.h>

#include "services/historian/ingest/gaps.h"
#include "services/historian/store/key_table.h"
#include "services/historian/store/record_store.h"
#include "services/historian/store/store_alarms.h"
#include "services/historian/store/store_identity.h"

namespace stormmesh {
namespace {

std::vector<std::pair<StoreLocation, StoreAccess>> list_copies(Database& database) {
  const StoreLocation& location = database.get_location();
  std::vector<std::pair<StoreLocation, StoreAccess>> copies;
  if (std::holds_alternative<PostgresUri>(location)) {
    copies.emplace_back(location, StoreAccess::kStandby);
  }
  for (Statement query(database, "SELECT backup_path FROM store_state WHERE backup_path IS NOT NULL");
       query.step();) {
    copies.emplace_back(std::filesystem::path(query.get_text(0)), StoreAccess::kReadOnly);
  }
  return copies;
}

// The site's records that a copy has intact and `database` has not.
std::vector<StoredRecord> fetch_missing_records(Database& database, SiteIndex site) {
  KeySet keys;
  scan_intact_records(database, site, [&](const StoredRecord& stored) { keys.insert(stored.record.key); });
  std::vector<StoredRecord> records;
  read_each_copy(database, [&](Database& copy) {
    scan_intact_records(copy, site, [&](const StoredRecord& stored) {
      if (!keys.contains(stored.record.key)) {
        keys.insert(stored.record.key);
        records.push_back(stored);
      }
    });
  });
  return records;
}

// Damage to a key makes up one that has never existed. A true range starts its epoch, or follows a stored
// record.
KeySet select_plausible_keys(const KeySet& missing_keys, const KeySet& stored_keys) {
  KeySet keys;
  for (const KeyRange& range : missing_keys.get_ranges()) {
    if (range.first.sequence == 1 || stored_keys.contains({range.first.epoch, range.first.sequence - 1})) {
      keys.insert(range);
    }
  }
  return keys;
}

}  // namespace

void scan_intact_records(Database& database, SiteIndex site, const RecordVisitor& visit) {
  database.get_records().scan_rows({.first_site = site, .last_site = site}, [&](const RecordRow& row) {
    if (!row.is_damaged() && row.stored.record.kind != RecordKind::kGap) {
      visit(row.stored);
    }
  });
}

void read_each_copy(Database& database, const std::function<void(Database&)>& read_copy) {
  for (const auto& [location, access] : list_copies(database)) {
    try {
      Database copy(location, access);
      check_same_history(copy, database);
      read_copy(copy);
    } catch (const std::runtime_error&) {
      continue;  // Another copy may have the rows.
    }
  }
}

void report_damaged_site(const StoreLocation& location, SiteIndex site, int64_t now_ms) {
  Database database(location, StoreAccess::kReadWrite);
  Transaction transaction(database);
  insert_store_alarm(database, {StoreAlarmKind::kDamagedRecords, site, now_ms});
  transaction.commit();
}

std::vector<SiteIndex> repair_damaged_sites(Database& database, size_t site_count) {
  std::vector<SiteIndex> sites;
  for (const StoreAlarm& alarm : read_store_alarms(database)) {
    if (alarm.kind == StoreAlarmKind::kDamagedRecords && alarm.site < site_count) {
      sites.push_back(alarm.site);
    }
  }
  if (sites.empty()) {
    return sites;
  }
  database.get_connection().rebuild_indexes();
  Transaction transaction(database);
  RecordStore store(database, site_count);
  std::vector<KeySet> damaged_keys = read_key_table(database, kDamagedKeyTable, site_count);
  database.execute(fmt::format("DELETE FROM {}", kDamagedKeyTable));
  for (const SiteIndex site : sites) {
    damaged_keys[site].insert(store.get_keys(site));
    // Before the deletion, which may send the whole damaged page to the standby.
    const std::vector<StoredRecord> copies = fetch_missing_records(database, site);
    store.delete_damaged_rows(site);
    for (const StoredRecord& stored : copies) {
      if (!store.get_keys(site).contains(stored.record.key)) {
        store.append(stored);
      }
    }
    insert_gaps(store, site);
    const KeySet& stored_keys = store.get_keys(site);
    insert_key_rows(database, kDamagedKeyTable, site,
                    select_plausible_keys(damaged_keys[site].subtract(stored_keys), stored_keys));
  }
  store.flush();
  transaction.commit();
  return sites;
}

std::optional<RecordKey> find_resend_key(const KeySet& damaged_keys, const KeySet& stored_keys) {
  constexpr uint64_t kRecentCount = 4096;  // The smallest ring.
  const KeySet old_keys = stored_keys.subtract(stored_keys.select_highest_keys(kRecentCount));
  const std::optional<RecordKey> key =
      damaged_keys.subtract(stored_keys)
          .find_key_after(old_keys.get_ranges().empty() ? RecordKey{} : old_keys.get_ranges().back().last);
  return key ? std::optional(RecordKey{key->epoch, key->sequence - 1}) : std::nullopt;
}

}  // namespace stormmesh

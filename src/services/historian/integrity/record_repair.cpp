#include "services/historian/integrity/record_repair.h"

#include <fmt/format.h>

#include <ranges>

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

// The keys around each of the ascending `damage_keys`, as disjoint ranges. One that reaches an end of the log
// is open there.
std::vector<KeyRange> list_repair_windows(const KeySet& stored_keys, std::span<const int64_t> damage_keys) {
  std::vector<KeyRange> windows;
  for (const int64_t damage_key : damage_keys) {
    if (damage_key == kUnknownDamageKey) {
      return {kAllRecordKeys};
    }
    const uint64_t index = stored_keys.select_keys({{}, unpack_key(damage_key)}).count_keys();
    const KeyRange window{
        index > kRepairRadius ? stored_keys.find_key_at(index - kRepairRadius).value() : RecordKey{},
        stored_keys.find_key_at(index + kRepairRadius).value_or(kMaxRecordKey)};
    if (!windows.empty() && window.first <= windows.back().last) {
      windows.back() = {std::min(windows.back().first, window.first),
                        std::max(windows.back().last, window.last)};
    } else {
      windows.push_back(window);
    }
  }
  return windows;
}

struct VerifiedWindows {
  KeySet intact_keys;  // With all the stored keys outside the windows.
  bool has_damage = false;
  std::optional<Record> first_record;  // With the first key of the first window, if it is intact.
};

VerifiedWindows verify_windows(Database& database, SiteIndex site, const KeySet& stored_keys,
                               std::span<const KeyRange> windows) {
  VerifiedWindows verified{stored_keys};
  for (const KeyRange& window : windows) {
    verified.intact_keys = verified.intact_keys.subtract(stored_keys.select_keys(window));
    database.get_records().scan_rows(
        {.first_site = site, .last_site = site, .keys = window}, [&](const RecordRow& row) {
          const Record& record = row.stored.record;
          verified.has_damage |= row.is_damaged();
          if (!row.is_damaged() && record.kind != RecordKind::kGap) {
            verified.intact_keys.insert(record.key);
            verified.first_record = record.key == windows.front().first ? record : verified.first_record;
          }
        });
  }
  verified.has_damage |= verified.intact_keys.find_missing_keys(stored_keys).has_value();
  return verified;
}

// The site's records in `ranges` that a copy has intact, and that `intact_keys` lacks.
std::vector<StoredRecord> fetch_missing_records(Database& database, SiteIndex site, KeySet intact_keys,
                                                std::span<const KeyRange> ranges) {
  std::vector<StoredRecord> records;
  const auto add_record = [&](const StoredRecord& stored) {
    if (!intact_keys.contains(stored.record.key)) {
      intact_keys.insert(stored.record.key);
      records.push_back(stored);
    }
  };
  read_each_copy(database, [&](Database& copy) {
    for (const KeyRange& keys : ranges) {
      scan_intact_records(copy, site, add_record, keys);
    }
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

// Adds to `damaged_keys` those that it removes.
RepairedSite repair_site(Database& database, RecordStore& store, SiteIndex site,
                         std::span<const int64_t> damage_keys, KeySet& damaged_keys) {
  std::vector<KeyRange> windows = list_repair_windows(store.get_keys(site), damage_keys);
  VerifiedWindows verified = verify_windows(database, site, store.get_keys(site), windows);
  if (!windows.empty() && !verified.has_damage) {
    windows = {kAllRecordKeys};
    verified = verify_windows(database, site, store.get_keys(site), windows);
  }
  std::vector<KeyRange> ranges = damaged_keys.subtract(store.get_keys(site)).get_ranges();
  ranges.insert(ranges.end(), windows.begin(), windows.end());
  // Before the deletion, which may send the whole damaged page to the standby.
  const std::vector<StoredRecord> copies =
      fetch_missing_records(database, site, verified.intact_keys, ranges);
  damaged_keys.insert(store.get_keys(site));
  store.delete_gaps(site);
  for (const KeyRange& window : windows) {
    store.delete_damaged_rows(site, window);
  }
  RepairedSite repaired{
      site, !windows.empty(), verified.first_record,
      windows.empty() || windows.back().last == kMaxRecordKey ? RecordKey{} : windows.back().last};
  for (const StoredRecord& stored : copies) {
    if (!store.get_keys(site).contains(stored.record.key)) {
      store.append(stored);
      if (!std::exchange(repaired.has_changed, true) ||
          (repaired.first_record && stored.record.key < repaired.first_record->key)) {
        repaired.first_record = stored.record;
      }
    }
  }
  if (repaired.has_changed && windows.empty()) {
    insert_damage_report(database, site, pack_key(repaired.first_record.value().key));
  }
  insert_gaps(store, site);
  return repaired;
}

std::vector<RepairedSite> repair_sites(Database& database, size_t site_count, const DamageReports& reports) {
  Transaction transaction(database);
  RecordStore store(database, site_count);
  std::vector<KeySet> damaged_keys = read_key_table(database, kDamagedKeyTable, site_count);
  database.execute(fmt::format("DELETE FROM {}", kDamagedKeyTable));
  std::vector<RepairedSite> sites;
  for (const auto& [site, damage_keys] : reports) {
    sites.push_back(repair_site(database, store, site, damage_keys, damaged_keys[site]));
    const KeySet& stored_keys = store.get_keys(site);
    insert_key_rows(
        database, kDamagedKeyTable, site,
        select_plausible_keys(damaged_keys[site].subtract(stored_keys), stored_keys).get_ranges());
  }
  store.flush();
  transaction.commit();
  return sites;
}

}  // namespace

void scan_intact_records(Database& database, SiteIndex site, const RecordVisitor& visit, KeyRange keys) {
  database.get_records().scan_rows({.first_site = site, .last_site = site, .keys = keys},
                                   [&](const RecordRow& row) {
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

std::vector<RepairedSite> repair_damaged_sites(Database& database, size_t site_count) {
  DamageReports reports = read_damage_reports(database);
  std::erase_if(reports, [&](const auto& entry) { return entry.first >= site_count; });
  std::vector<SiteIndex> reported_sites;
  std::ranges::copy(std::views::keys(reports), std::back_inserter(reported_sites));
  if (!reported_sites.empty()) {
    database.get_connection().repair_indexes(reported_sites);
  }
  // Without a report, a site with this alarm waits for its `damaged_keys`.
  for (const StoreAlarm& alarm : read_store_alarms(database)) {
    if (alarm.kind == StoreAlarmKind::kDamagedRecords && alarm.site < site_count) {
      reports.try_emplace(alarm.site);
    }
  }
  // The gap records need the first record of each range of keys, which may be damaged outside the windows.
  while (!reports.empty()) {
    try {
      return repair_sites(database, site_count, reports);
    } catch (const DamagedRecordError& error) {
      std::vector<int64_t>& damage_keys = reports[error.site];
      if (std::ranges::count(damage_keys, pack_key(error.key)) > 0) {
        throw;
      }
      damage_keys.insert(std::ranges::upper_bound(damage_keys, pack_key(error.key)), pack_key(error.key));
      Transaction transaction(database);
      insert_damage_report(database, error.site, pack_key(error.key));
      transaction.commit();
    }
  }
  return {};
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

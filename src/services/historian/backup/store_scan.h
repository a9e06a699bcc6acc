// One pass over a store that no program is writing. It verifies each row, and digests the records and the
// levels, so that a merge reads again only those that differ. See journal/backup-and-restore-time.md.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string_view>
#include <vector>

#include "services/historian/store/database.h"

namespace stormmesh {

// Of the CheckedTables.
struct TableScan {
  std::vector<std::string_view> damaged_tables;
  bool has_level_without_checksum = false;
  std::map<int64_t, uint64_t> level_digests;  // By the start of each hour. Empty if a level is damaged.
};

// Of a block of consecutive keys.
struct RecordDigest {
  RecordKey first_key;  // Of its records.
  uint64_t digest = 0;

  bool operator==(const RecordDigest&) const = default;
};

struct StoreScan : TableScan {
  std::vector<KeySet> keys;  // By site: of the intact records.
  uint64_t record_count = 0;
  std::vector<SiteIndex> damaged_sites;
  bool has_record_without_checksum = false;
  std::vector<std::vector<RecordDigest>> record_digests;  // By site. Empty for a damaged one.
};

TableScan scan_tables(Database& database);

// An SQLite file is read on further connections and threads, while `check_structure` uses `database`. An
// exception of that takes precedence.
StoreScan scan_store(
    Database& database, const std::function<void()>& check_structure = [] {});

// These two take a default scan for a store of which nothing is known.

// The periods outside which `target` has every level of `source`.
std::vector<TimeRange> list_differing_periods(const TableScan& source, const TableScan& target);
// `target` has each of the site's records of `source` before this key. Empty if it has them all.
std::optional<RecordKey> find_first_differing_key(const StoreScan& source, const StoreScan& target,
                                                  SiteIndex site);

}  // namespace stormmesh

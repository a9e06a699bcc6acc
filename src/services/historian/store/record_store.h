// The records as the ingest sees them: buffered appends, look-ups by key, held records and conflicts.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "services/historian/historian_reader.h"
#include "services/historian/store/database.h"

namespace stormmesh {

// Writes belong in a transaction. Reads throw DamagedRecordError.
class RecordStore {
 public:
  RecordStore(Database& database, size_t site_count);

  // Buffers the record until the next flush, which the methods below call when they need it.
  void append(const StoredRecord& record);
  void flush();

  // These three leave out gap records.
  std::optional<Record> find_record(SiteIndex site, RecordKey key);
  const KeySet& get_keys(SiteIndex site) const { return keys_[site]; }
  RecordKey get_last_key(SiteIndex site) const;

  // In key order. `visit` must not use the store. A simulation's store has no index for a part of a log.
  void scan_records(SiteIndex site, KeyRange keys, const RecordVisitor& visit);
  void delete_gaps(SiteIndex site);
  // Deletes the gap records among `keys` too.
  void delete_damaged_rows(SiteIndex site, KeyRange keys);
  void update_volume(SiteIndex site, RecordKey key, int64_t volume_ml);

  // Keeps the copy that differs from the stored record.
  void insert_conflict(SiteIndex site, const Record& record);

  // Held records are durable, and out of the view until the records before them arrive.
  void insert_held_record(SiteIndex site, const Record& record);
  void delete_held_records(SiteIndex site, RecordKey last_key);
  std::vector<Record> read_held_records(SiteIndex site);

 private:
  Database& database_;
  RecordTable& table_;
  std::vector<StoredRecord> buffer_;
  std::vector<KeySet> keys_;  // By site.
  // From the last look-up, since copies arrive in key order. A stored record never changes.
  SiteIndex cached_site_ = kNoSite;
  std::vector<Record> cached_records_;
  Statement insert_conflict_;
  Statement insert_held_;
  Statement delete_held_;
  Statement select_held_;
};

}  // namespace stormmesh

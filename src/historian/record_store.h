// The SQL behind the `records` view: appends runs of records, and finds them again by key.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "historian/database.h"
#include "historian/historian_reader.h"

namespace stormmesh {

// Consecutive keys of one site in consecutive rows. A gap record is a run of its own.
struct RecordRun {
  int64_t first_row_id = 0;
  uint32_t row_count = 0;
  SiteIndex site = 0;
  bool is_gap = false;
  RecordKey first_key;

  RecordKey get_last_key() const { return {first_key.epoch, first_key.sequence + row_count - 1}; }
};

// Writes belong in a transaction. The index of runs is kept in memory, where an insert dirties no page.
class RecordStore {
 public:
  RecordStore(Database& database, size_t site_count);

  // Buffers the record. The methods below see it only after flush.
  void append(const StoredRecord& record);
  void flush();

  // Never finds a gap record.
  std::optional<Record> find_record(SiteIndex site, RecordKey key);
  // In key order.
  const std::vector<RecordRun>& get_runs(SiteIndex site) const { return runs_[site]; }
  RecordKey get_last_key(SiteIndex site) const {
    return runs_[site].empty() ? RecordKey{} : runs_[site].back().get_last_key();
  }
  void delete_gaps(SiteIndex site);
  void update_volume(SiteIndex site, RecordKey key, int64_t volume_ml);

  // Keeps the copy that differs from the stored record.
  void insert_conflict(SiteIndex site, const Record& record);

  // Held records are durable, and out of the view until the records before them arrive.
  void insert_held_record(SiteIndex site, const Record& record);
  void delete_held_records(SiteIndex site, RecordKey last_key);
  std::vector<Record> read_held_records(SiteIndex site);

  Database& get_database() { return database_; }

 private:
  std::optional<int64_t> find_row_id(SiteIndex site, RecordKey key) const;
  void index_run(const RecordRun& run);

  Database& database_;
  std::vector<StoredRecord> buffer_;
  std::vector<std::vector<RecordRun>> runs_;  // By site.
  BulkInsert insert_rows_;
  BulkInsert insert_runs_;
  Statement select_row_;
  Statement insert_held_;
  Statement delete_held_;
  Statement select_held_;
};

struct RecordFilter {
  SiteIndex first_site = 0;
  SiteIndex last_site = kNoSite;
  std::optional<RecordKind> kind;
};

// Visits the records by site and key.
void scan_stored_records(Database& database, const RecordFilter& filter, const RecordVisitor& visit);

}  // namespace stormmesh

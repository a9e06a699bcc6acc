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
  RecordKey first_key;
  uint32_t row_count = 0;
  int64_t first_row_id = 0;

  RecordKey get_last_key() const { return {first_key.epoch, first_key.sequence + row_count - 1}; }
};

// Writes belong in a transaction.
class RecordStore {
 public:
  explicit RecordStore(Database& database);

  // Buffers the record. The methods below see it only after flush.
  void append(const StoredRecord& record);
  void flush();

  // A gap record is found only under its first key.
  std::optional<Record> find_record(SiteIndex site, RecordKey key);
  RecordKey read_last_key(SiteIndex site);
  std::vector<RecordRun> read_runs(SiteIndex site);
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
  std::optional<int64_t> find_row_id(SiteIndex site, RecordKey key);

  Database& database_;
  int64_t next_row_id_;
  std::vector<StoredRecord> buffer_;
  Statement insert_row_;
  Statement insert_run_;
  Statement select_run_;
  Statement select_row_;
  Statement select_last_run_;
  Statement insert_held_;
  Statement delete_held_;
  Statement select_held_;
};

// Visits in key order the records for which the SQL expression `condition` holds. It may use the columns of
// `runs` and `record_rows`, and the parameter ?1.
void scan_stored_records(Database& database, std::string_view condition, int64_t parameter,
                         const RecordVisitor& visit);

}  // namespace stormmesh

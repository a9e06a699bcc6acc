// The layout of the records in SQLite. `runs` gives the keys of each range of `record_rows` with consecutive
// keys from one site. See journal/historian-storage.md and journal/five-years-of-history.md.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "services/historian/sqlite/sqlite_connection.h"
#include "services/historian/store/database.h"

namespace stormmesh::sqlite {

// Rows below this id are in order of arrival, so a commit writes few pages. Those from it on have been
// packed into long runs; see run_packer.h. An id takes 5 bytes up to twice this.
inline constexpr int64_t kFirstPackedRowId = int64_t{1} << 34;

// The parameters are a run's site, epoch, first sequence, first row id and row count.
inline constexpr const char* kSelectRun =
    "SELECT ?1, ?2, ?3 + row_id - ?4, time_ms, code, value, amount, volume_ml, checksum FROM "
    "record_rows WHERE row_id >= ?4 AND row_id < ?4 + ?5";
// Of `runs`, for read_run.
inline constexpr const char* kRunColumns = "first_row_id, row_count, site_id, epoch, first_sequence";

// A gap record is a run of its own.
struct RecordRun {
  int64_t first_row_id = 0;
  uint32_t row_count = 0;
  SiteIndex site = 0;
  RecordKey first_key;
  bool is_gap = false;

  bool operator==(const RecordRun&) const = default;
  // The rows from `first_index` up to `end_index`.
  RecordRun select_rows(uint32_t first_index, uint32_t end_index) const {
    return {first_row_id + first_index,
            end_index - first_index,
            site,
            {first_key.epoch, first_key.sequence + first_index},
            is_gap};
  }
};

// An SQL condition on the site's `runs`, which selects those that overlap `keys` and perhaps the one before.
std::string format_key_condition(SiteIndex site, KeyRange keys);

// From kRunColumns, which start at `first_column`.
RecordRun read_run(const Statement& query, int first_column = 0);
// From the columns of kSelectRun.
RecordRow read_row(const Statement& query);
std::vector<RecordRow> read_rows(Statement& query);
// `query` is kSelectRun.
std::vector<RecordRow> read_run_rows(Statement& query, const RecordRun& run);

// Extends the last of `runs` if the row continues it.
void add_row_to_runs(std::vector<RecordRun>& runs, int64_t row_id, const StoredRecord& stored);

// Inserts many rows with each statement, which halves SQLite's cost for a row.
class BulkInsert {
 public:
  // `row_sql` is one parenthesised row of parameters.
  BulkInsert(const SqliteConnection& connection, std::string_view table, std::string_view row_sql);

  // `bind_row(bind_values, row)` passes the row's numbers to `bind_values`.
  template <typename Row>
  void insert_rows(std::span<const Row> rows, const auto& bind_row);

 private:
  SqliteCursor insert_one_;
  SqliteCursor insert_many_;
};

// Writes belong in a transaction.
class RunWriter {
 public:
  explicit RunWriter(SqliteConnection& connection);

  // Appends the records to the rows in order of arrival, or to the packed ones. Returns their runs.
  std::vector<RecordRun> append_records(std::span<const StoredRecord> records, bool are_packed);
  void insert_runs(std::span<const RecordRun> runs);
  // Leaves its rows.
  void delete_run(const RecordRun& run) { delete_run_.run(run.first_row_id); }

 private:
  BulkInsert insert_rows_;
  BulkInsert insert_runs_;
  Statement select_last_id_;
  Statement delete_run_;
};

}  // namespace stormmesh::sqlite

#include "services/historian/sqlite/record_runs.h"

#include <fmt/format.h>

namespace stormmesh::sqlite {
namespace {

constexpr size_t kBulkRowCount = 32;

// These fail only for an index out of range.
void bind_number(sqlite3_stmt* statement, int index, float value) {
  sqlite3_bind_double(statement, index, value);
}
void bind_number(sqlite3_stmt* statement, int index, std::integral auto value) {
  sqlite3_bind_int64(statement, index, value);
}

// From bit 0 on: 4 low bits of the kind, 8 of detail, 11 of asset and the kind's high bits. kKindOfCode and
// the `records` view unpack it.
int64_t pack_code(const Record& record) {
  const auto kind = static_cast<int64_t>(record.kind);
  return (kind >> 4) << 23 | int64_t{record.asset} << 12 | record.detail << 4 | (kind & 15);
}

}  // namespace

// An open end also selects the runs whose key is damaged beyond the range of RecordKey.
std::string format_key_condition(SiteIndex site, KeyRange keys) {
  std::string condition = "TRUE";
  if (keys.first != RecordKey{}) {
    condition = fmt::format(
        "(epoch, first_sequence) >= ({1}, coalesce((SELECT max(first_sequence) FROM runs WHERE site_id = {0} "
        "AND epoch = {1} AND first_sequence <= {2}), 0))",
        site, keys.first.epoch, keys.first.sequence);
  }
  if (keys.last != kMaxRecordKey) {
    condition += fmt::format(" AND (epoch, first_sequence) <= ({}, {})", keys.last.epoch, keys.last.sequence);
  }
  return condition;
}

RecordRun read_run(const Statement& query, int first_column) {
  return {query.get(first_column),
          query.get<uint32_t>(first_column + 1),
          query.get<SiteIndex>(first_column + 2),
          {query.get<uint32_t>(first_column + 3), query.get<uint32_t>(first_column + 4)}};
}

RecordRow read_row(const Statement& query) {
  const int64_t code = query.get(4);
  return verify_row(
      {query.get(0), query.get(1), query.get(2), query.get(3), (code & 15) | (code >> 23) * 16,
       (code >> 4) & 255, (code >> 12) & kMaxRecordAsset, query.get_real(5), query.get(6), query.get(7)},
      query.get_optional(8));
}

std::vector<RecordRow> read_rows(Statement& query) {
  std::vector<RecordRow> rows;
  while (query.step()) {
    rows.push_back(read_row(query));
  }
  return rows;
}

std::vector<RecordRow> read_run_rows(Statement& query, const RecordRun& run) {
  return read_rows(
      query.bind(run.site, run.first_key.epoch, run.first_key.sequence, run.first_row_id, run.row_count));
}

void add_row_to_runs(std::vector<RecordRun>& runs, int64_t row_id, const StoredRecord& stored) {
  const RecordRun next{row_id, 1, stored.site, stored.record.key, stored.record.kind == RecordKind::kGap};
  const auto is_continued = [&](const RecordRun& run) {
    return !run.is_gap && !next.is_gap && run.site == next.site &&
           run.first_row_id + run.row_count == row_id &&
           RecordKey{run.first_key.epoch, run.first_key.sequence + run.row_count} == next.first_key;
  };
  if (!runs.empty() && is_continued(runs.back())) {
    ++runs.back().row_count;
  } else {
    runs.push_back(next);
  }
}

// OR FAIL spares SQLite a statement journal; the caller's transaction rolls back on any error.
BulkInsert::BulkInsert(const SqliteConnection& connection, std::string_view table, std::string_view row_sql)
    : insert_one_(connection, fmt::format("INSERT INTO {} VALUES {}", table, row_sql)),
      insert_many_(connection, fmt::format("INSERT OR FAIL INTO {} VALUES {}", table,
                                           fmt::join(std::vector(kBulkRowCount, row_sql), ","))) {}

template <typename Row>
void BulkInsert::insert_rows(std::span<const Row> rows, const auto& bind_row) {
  while (!rows.empty()) {
    const size_t count = rows.size() >= kBulkRowCount ? kBulkRowCount : 1;
    SqliteCursor& cursor = count == 1 ? insert_one_ : insert_many_;
    cursor.bind({});
    int index = 0;
    const auto bind_values = [&](auto... values) {
      (bind_number(cursor.get_handle(), ++index, values), ...);
    };
    for (const Row& row : rows.first(count)) {
      bind_row(bind_values, row);
    }
    cursor.run();
    rows = rows.subspan(count);
  }
}

RunWriter::RunWriter(SqliteConnection& connection)
    : insert_rows_(connection, "record_rows", "(?, ?, ?, ?, ?, ?, ?, 1)"),
      insert_runs_(connection, "runs", "(?, ?, ?, ?, ?, ?)"),
      select_last_id_(connection, "SELECT max(row_id) FROM record_rows WHERE row_id < ?"),
      delete_run_(connection, "DELETE FROM runs WHERE first_row_id = ?") {}

std::vector<RecordRun> RunWriter::append_records(std::span<const StoredRecord> records, bool are_packed) {
  select_last_id_.bind(are_packed ? INT64_MAX : kFirstPackedRowId).step();
  int64_t row_id = std::max(select_last_id_.get(0), are_packed ? kFirstPackedRowId - 1 : 0);
  select_last_id_.step();
  std::vector<RecordRun> runs;
  insert_rows_.insert_rows(records, [&](const auto& bind_values, const StoredRecord& stored) {
    const Record& record = stored.record;
    bind_values(++row_id, record.time_ms, pack_code(record), record.value, record.amount, stored.volume_ml,
                compute_row_checksum(stored));
    add_row_to_runs(runs, row_id, stored);
  });
  insert_runs(runs);
  return runs;
}

void RunWriter::insert_runs(std::span<const RecordRun> runs) {
  insert_runs_.insert_rows(runs, [](const auto& bind_values, const RecordRun& run) {
    bind_values(run.first_row_id, run.row_count, run.site, run.first_key.epoch, run.first_key.sequence,
                run.is_gap);
  });
}

}  // namespace stormmesh::sqlite

#include "services/historian/sqlite/sqlite_records.h"

#include <fmt/format.h>

#include "services/historian/sqlite/sqlite_schema.h"
#include "services/historian/store/database.h"

namespace stormmesh::sqlite {
namespace {

// Look-ups without the index may scan the table this many times over, which costs about as much as the index.
constexpr int64_t kMaxScanCount = 16;

constexpr const char* kSelectRecords =
    "SELECT site_id, epoch, first_sequence + row_id - first_row_id, time_ms, code, value, amount, volume_ml, "
    "checksum, row_id FROM runs {} CROSS JOIN record_rows ON row_id >= first_row_id AND row_id < "
    "first_row_id + row_count";
constexpr const char* kSelectRun =
    "SELECT ?1, ?2, ?3 + row_id - ?4, time_ms, code, value, amount, volume_ml, checksum FROM "
    "record_rows WHERE row_id >= ?4 AND row_id < ?4 + ?5";

// A gap record is a run of its own.
struct RecordRun {
  int64_t first_row_id = 0;
  uint32_t row_count = 0;
  SiteIndex site = 0;
  RecordKey first_key;
  bool is_gap = false;
};

// Inserts many rows with each statement, which halves SQLite's cost for a row.
class BulkInsert {
 public:
  // `row_sql` is one parenthesised row of parameters. OR FAIL spares SQLite a statement journal; the caller's
  // transaction rolls back on any error.
  BulkInsert(const SqliteConnection& connection, std::string_view table, std::string_view row_sql)
      : insert_one_(connection, fmt::format("INSERT INTO {} VALUES {}", table, row_sql)),
        insert_many_(connection, fmt::format("INSERT OR FAIL INTO {} VALUES {}", table,
                                             fmt::join(std::vector(kRowCount, row_sql), ","))) {}

  // `bind_row(bind_values, row)` passes the row's numbers to `bind_values`.
  template <typename Row>
  void insert_rows(std::span<const Row> rows, const auto& bind_row) {
    while (!rows.empty()) {
      const size_t count = rows.size() >= kRowCount ? kRowCount : 1;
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

 private:
  static constexpr size_t kRowCount = 32;

  // These fail only for an index out of range.
  static void bind_number(sqlite3_stmt* statement, int index, float value) {
    sqlite3_bind_double(statement, index, value);
  }
  static void bind_number(sqlite3_stmt* statement, int index, std::integral auto value) {
    sqlite3_bind_int64(statement, index, value);
  }

  SqliteCursor insert_one_;
  SqliteCursor insert_many_;
};

// From bit 0 on: 4 low bits of the kind, 8 of detail, 11 of asset and the kind's high bits. kKindOfCode and
// the `records` view unpack it.
int64_t pack_code(const Record& record) {
  const auto kind = static_cast<int64_t>(record.kind);
  return (kind >> 4) << 23 | int64_t{record.asset} << 12 | record.detail << 4 | (kind & 15);
}

// The columns are those of kSelectRecords.
RecordRow read_row(const Statement& row) {
  const int64_t code = row.get(4);
  return verify_row(
      {row.get(0), row.get(1), row.get(2), row.get(3), (code & 15) | (code >> 23) * 16, (code >> 4) & 255,
       (code >> 12) & kMaxRecordAsset, row.get_real(5), row.get(6), row.get(7)},
      row.get_optional(8));
}

std::vector<RecordRow> read_rows(Statement& query) {
  std::vector<RecordRow> rows;
  while (query.step()) {
    rows.push_back(read_row(query));
  }
  return rows;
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

class SqliteRecords final : public RecordTable {
 public:
  explicit SqliteRecords(SqliteConnection& connection)
      : connection_(connection),
        insert_rows_(connection, "record_rows", "(NULL, ?, ?, ?, ?, ?, ?, 1)"),
        insert_runs_(connection, "runs", "(?, ?, ?, ?, ?, ?)") {}

  void insert_records(std::span<const StoredRecord> records) override {
    insert_rows_.insert_rows(records, [](const auto& bind_values, const StoredRecord& stored) {
      const Record& record = stored.record;
      bind_values(record.time_ms, pack_code(record), record.value, record.amount, stored.volume_ml,
                  compute_row_checksum(stored));
    });
    // SQLite numbers appended rows consecutively.
    int64_t row_id = sqlite3_last_insert_rowid(connection_.get_handle()) - std::ssize(records);
    std::vector<RecordRun> runs;
    for (const StoredRecord& stored : records) {
      add_row_to_runs(runs, ++row_id, stored);
    }
    insert_runs(runs);
  }

  void delete_gaps(SiteIndex site) override {
    // `is_gap` has no checksum, so it alone deletes nothing.
    Statement(connection_,
              fmt::format("DELETE FROM record_rows WHERE row_id IN (SELECT first_row_id FROM runs INDEXED BY "
                          "gaps_by_site WHERE site_id = ? AND is_gap) AND {} = ?",
                          kKindOfCode))
        .run(site, RecordKind::kGap);
    Statement(connection_,
              "DELETE FROM runs INDEXED BY gaps_by_site WHERE site_id = ? AND is_gap AND NOT EXISTS (SELECT "
              "* FROM record_rows WHERE row_id = first_row_id)")
        .run(site);
  }

  // The damage may be in `runs`, and then a row that fails may be another run's. So this only
  // rewrites the site's runs, and leaves the rows that fail in `record_rows`, where nothing refers to them.
  void delete_damaged_rows(SiteIndex site) override {
    std::vector<RecordRun> runs;
    RecordKey last_key;
    Statement query(connection_, fmt::format("{} WHERE site_id = ? ORDER BY epoch, first_sequence",
                                             fmt::format(kSelectRecords, "")));
    for (query.bind(site); query.step();) {
      const RecordRow row = read_row(query);
      if (!row.is_damaged() && row.stored.record.kind != RecordKind::kGap &&
          row.stored.record.key > last_key) {
        last_key = row.stored.record.key;
        add_row_to_runs(runs, query.get(9), row.stored);
      }
    }
    Statement(connection_, "DELETE FROM runs WHERE site_id = ?").run(site);
    insert_runs(runs);
  }

  void update_row(const StoredRecord& stored) override {
    Statement(connection_,
              "UPDATE record_rows SET volume_ml = ?, checksum = ?, end_marker = 1 WHERE row_id = ?")
        .run(stored.volume_ml, compute_row_checksum(stored),
             find_rows(stored.site, stored.record.key).first_row_id);
  }

  std::vector<KeySet> read_key_sets(size_t site_count) override {
    std::vector<KeySet> keys(site_count);
    Statement query(
        connection_,
        "SELECT site_id, epoch, first_sequence, first_sequence + row_count - 1 FROM runs NOT INDEXED "
        "WHERE NOT is_gap AND row_count > 0 AND site_id >= 0 AND site_id < ?");
    for (query.bind(site_count); query.step();) {
      const auto epoch = query.get<uint32_t>(1);
      keys.at(query.get(0)).insert({{epoch, query.get<uint32_t>(2)}, {epoch, query.get<uint32_t>(3)}});
    }
    return keys;
  }

  std::vector<RecordRow> read_rows_from(SiteIndex site, RecordKey key) override {
    const RecordRun run = find_rows(site, key);
    return read_rows(select_rows_.bind(site, key.epoch, key.sequence, run.first_row_id,
                                       std::min(run.row_count, kReadAheadCount)));
  }

  std::vector<RecordRow> read_rows_after(SiteIndex site, RecordKey key, size_t count) override {
    Statement query(connection_, fmt::format(R"sql(
{} WHERE site_id = ?1
AND (epoch, first_sequence) >= (?2, coalesce(
  (SELECT max(first_sequence) FROM runs WHERE site_id = ?1 AND epoch = ?2 AND first_sequence <= ?3), 0))
AND (epoch > ?2 OR first_sequence + row_id - first_row_id > ?3)
ORDER BY epoch, first_sequence LIMIT ?4)sql",
                                             fmt::format(kSelectRecords, "")));
    return read_rows(query.bind(site, key.epoch, key.sequence, count));
  }

  void scan_rows(const RecordFilter& filter, const RowVisitor& visit) override {
    // The rows of a run come in order without being sorted, since CROSS JOIN fixes the order of the loops.
    Statement query(
        connection_,
        fmt::format("{} WHERE site_id BETWEEN ? AND ? AND (? >> {}) & 1 ORDER BY {}",
                    fmt::format(kSelectRecords, filter.is_by_arrival ? "NOT INDEXED" : ""), kKindOfCode,
                    filter.is_by_arrival ? "first_row_id" : "site_id, epoch, first_sequence"));
    for (query.bind(filter.first_site, filter.last_site,
                    filter.kind ? get_kind_bit(*filter.kind) : kAllRecordKindBits);
         query.step();) {
      visit(read_row(query));
    }
  }

  std::vector<RecordRow> read_newest_rows(SiteIndex site, size_t count, RecordKindBits kind_bits) override {
    Statement query(connection_, fmt::format("{} WHERE site_id = ? AND (? >> {}) & 1 "
                                             "ORDER BY epoch DESC, first_sequence DESC, row_id DESC LIMIT ?",
                                             fmt::format(kSelectRecords, ""), kKindOfCode));
    return read_rows(query.bind(site, kind_bits, count));
  }

  uint64_t count_records() override { return query_integer(connection_, "SELECT sum(row_count) FROM runs"); }

 private:
  void insert_runs(std::span<const RecordRun> runs) {
    insert_runs_.insert_rows(runs, [](const auto& bind_values, const RecordRun& run) {
      bind_values(run.first_row_id, run.row_count, run.site, run.first_key.epoch, run.first_key.sequence,
                  run.is_gap);
    });
  }

  // From the row of `key` to the end of its run, or no rows. Without the index, it searches back from the
  // newest run, which is quick for the few recent keys that a run without faults asks for.
  RecordRun find_rows(SiteIndex site, RecordKey key) {
    Statement query(connection_,
                    fmt::format("SELECT first_row_id + ?3 - first_sequence, first_sequence + row_count - ?3, "
                                "(SELECT max(row_id) FROM record_rows) "
                                "FROM runs WHERE site_id = ?1 AND epoch = ?2 AND first_sequence <= ?3 AND ?3 "
                                "< first_sequence + row_count "
                                "ORDER BY {} DESC LIMIT 1",
                                connection_.has_key_index() ? "first_sequence" : "first_row_id"));
    if (!query.bind(site, key.epoch, key.sequence).step()) {
      return {};
    }
    const RecordRun rows{query.get(0), query.get<uint32_t>(1)};
    const int64_t last_row_id = query.get(2);
    query.step();
    scanned_row_count_ += last_row_id - rows.first_row_id;
    if (!connection_.has_key_index() && scanned_row_count_ > kMaxScanCount * last_row_id) {
      connection_.create_key_index();
    }
    return rows;
  }

  SqliteConnection& connection_;
  BulkInsert insert_rows_;
  BulkInsert insert_runs_;
  Statement select_rows_{connection_, kSelectRun};
  int64_t scanned_row_count_ = 0;
};

// Whether `run` overlaps no other one, and the checksum of each of its rows confirms the key that it gives.
bool is_run_intact(SqliteConnection& connection, const RecordRun& run) {
  if (Statement(connection,
                "SELECT 1 FROM runs NOT INDEXED WHERE first_row_id > ?1 AND first_row_id < ?1 + ?2 AND "
                "(site_id, epoch, first_sequence) != (?3, ?4, ?5)")
          .bind(run.first_row_id, run.row_count, run.site, run.first_key.epoch, run.first_key.sequence)
          .step()) {
    return false;
  }
  Statement query(connection, kSelectRun);
  query.bind(run.site, run.first_key.epoch, run.first_key.sequence, run.first_row_id, run.row_count);
  return run.row_count > 0 &&
         std::ranges::count(read_rows(query), RowState::kIntact, &RecordRow::state) == run.row_count;
}

// The entries of `runs_by_key` that differ from the table, and that the records confirm.
std::vector<RecordRun> find_original_runs(SqliteConnection& connection) {
  std::vector<RecordRun> runs;
  try {
    Statement query(connection, R"sql(
SELECT entry.first_row_id, entry.row_count, entry.site_id, entry.epoch, entry.first_sequence,
       run.row_count, run.site_id, run.epoch, run.first_sequence
FROM runs AS entry INDEXED BY runs_by_key LEFT JOIN runs AS run NOT INDEXED USING (first_row_id)
WHERE (entry.row_count, entry.site_id, entry.epoch, entry.first_sequence)
      IS NOT (run.row_count, run.site_id, run.epoch, run.first_sequence))sql");
    const auto read_run = [&](int column) {
      return RecordRun{query.get(0),
                       query.get<uint32_t>(column),
                       query.get<SiteIndex>(column + 1),
                       {query.get<uint32_t>(column + 2), query.get<uint32_t>(column + 3)}};
    };
    while (query.step()) {
      RecordRun entry = read_run(1);
      const RecordRun stored = read_run(5);
      if (is_run_intact(connection, entry) &&
          (entry.row_count >= stored.row_count || !is_run_intact(connection, stored))) {
        runs.push_back(entry);
      }
    }
  } catch (const std::runtime_error&) {
    return runs;  // The index is damaged or absent.
  }
  return runs;
}

}  // namespace

void repair_runs_and_indexes(SqliteConnection& connection) {
  const std::vector<RecordRun> originals = find_original_runs(connection);
  connection.begin_transaction();
  try {
    // SQLite cannot replace a row that differs from its index.
    connection.execute("REINDEX runs; REINDEX sites; REINDEX status_history");
    // The damage may be in `first_row_id`.
    Statement remove(connection, "DELETE FROM runs WHERE (site_id, epoch, first_sequence) = (?, ?, ?)");
    Statement replace(
        connection,
        fmt::format("REPLACE INTO runs SELECT ?1, ?2, ?3, ?4, ?5, {} = ?6 FROM record_rows WHERE row_id = ?1",
                    kKindOfCode));
    for (const RecordRun& run : originals) {
      remove.run(run.site, run.first_key.epoch, run.first_key.sequence);
      replace.run(run.first_row_id, run.row_count, run.site, run.first_key.epoch, run.first_key.sequence,
                  RecordKind::kGap);
    }
    connection.commit_transaction();
  } catch (...) {
    connection.abort_transaction();
    throw;
  }
}

std::unique_ptr<RecordTable> make_record_table(SqliteConnection& connection) {
  return std::make_unique<SqliteRecords>(connection);
}

}  // namespace stormmesh::sqlite

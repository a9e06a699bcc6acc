#include "services/historian/sqlite/sqlite_records.h"

#include <fmt/format.h>

#include <map>
#include <utility>

#include "services/historian/sqlite/run_packer.h"
#include "services/historian/sqlite/run_repair.h"
#include "services/historian/sqlite/sqlite_schema.h"

namespace stormmesh::sqlite {
namespace {

// Look-ups without the index may scan the table this many times over, which costs about as much as the index.
constexpr int64_t kMaxScanCount = 16;

constexpr const char* kSelectRecords =
    "SELECT site_id, epoch, first_sequence + row_id - first_row_id, time_ms, code, value, amount, volume_ml, "
    "checksum FROM runs {} CROSS JOIN record_rows ON row_id >= first_row_id AND row_id < "
    "first_row_id + row_count";
// The parameters are a site, a key and a row count.
constexpr const char* kSelectRowsAfter = R"sql(
SELECT site_id, epoch, first_sequence + row_id - first_row_id, time_ms, code, value, amount, volume_ml, checksum
FROM runs CROSS JOIN record_rows ON row_id < first_row_id + row_count
AND row_id >= first_row_id + iif(epoch = ?2, max(0, ?3 + 1 - first_sequence), 0)
WHERE site_id = ?1 AND (epoch, first_sequence) >= (?2, coalesce(
  (SELECT max(first_sequence) FROM runs WHERE site_id = ?1 AND epoch = ?2 AND first_sequence <= ?3), 0))
ORDER BY epoch, first_sequence LIMIT ?4)sql";

// The parameters are a site and a key. The argument is the column by which the newest run is first.
constexpr const char* kFindRun = R"sql(
SELECT first_row_id + ?3 - first_sequence, first_sequence + row_count - ?3, (SELECT max(row_id) FROM record_rows)
FROM runs WHERE site_id = ?1 AND epoch = ?2 AND first_sequence <= ?3 AND ?3 < first_sequence + row_count
ORDER BY {} DESC LIMIT 1)sql";

class SqliteRecords final : public RecordTable {
 public:
  explicit SqliteRecords(SqliteConnection& connection) : connection_(connection), writer_(connection) {}

  void insert_records(std::span<const StoredRecord> records) override {
    writer_.append_records(records, false);
  }

  bool pack_records(SiteIndex site, int64_t now_ms) override {
    return pack_runs(connection_, writer_, site, now_ms);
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

  void delete_damaged_rows(SiteIndex site, KeyRange keys) override {
    remove_damaged_rows_from_runs(connection_, writer_, site, keys);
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
    return read_rows(select_after_.bind(site, key.epoch, key.sequence, count));
  }

  void scan_rows(const RecordFilter& filter, const RowVisitor& visit) override {
    if (filter.period != TimeRange{}) {
      enlarge_cache();
    }
    const RecordKindBits kind_bits = filter.kind ? get_kind_bit(*filter.kind) : kAllRecordKindBits;
    // The rows of a run come in order without being sorted, since CROSS JOIN fixes the order of the loops.
    const auto scan_runs = [&](std::string_view index_clause, std::string_view condition,
                               std::string_view order) {
      for (Statement query(connection_, fmt::format("{} WHERE {} AND {} AND ({} >> {}) & 1 ORDER BY {}",
                                                    fmt::format(kSelectRecords, index_clause), condition,
                                                    format_summary_condition(kind_bits, filter.period),
                                                    static_cast<int64_t>(kind_bits), kKindOfCode, order));
           query.step();) {
        // The time of a damaged row is unknown.
        const RecordRow row = read_row(query);
        const Record& record = row.stored.record;
        if (record.key >= filter.keys.first && record.key <= filter.keys.last &&
            (row.is_damaged() || filter.period.contains(record.time_ms))) {
          visit(row);
        }
      }
    };
    const std::string sites = fmt::format("site_id BETWEEN {} AND {}", filter.first_site, filter.last_site);
    if (filter.is_by_arrival) {
      // The packed rows are the older ones. This statement keeps both scans in one read transaction.
      Statement snapshot(connection_, "SELECT 1 FROM sqlite_schema");
      snapshot.step();
      for (const char* comparison : {">=", "<"}) {
        scan_runs("NOT INDEXED",
                  fmt::format("{} AND first_row_id {} {}", sites, comparison, kFirstPackedRowId),
                  "first_row_id");
      }
    } else if (filter.first_site == filter.last_site) {
      scan_runs("",
                fmt::format("site_id = {} AND {}", filter.first_site,
                            format_key_condition(filter.first_site, filter.keys)),
                "epoch, first_sequence");
    } else {
      scan_runs("", sites, "site_id, epoch, first_sequence");
    }
  }

  std::vector<RecordRow> read_newest_rows(SiteIndex site, size_t count, RecordKindBits kind_bits) override {
    // A reader asks for the permit of each site. One that has none takes a scan of its unpacked rows.
    if (kind_bits == get_kind_bit(RecordKind::kPermit)) {
      enlarge_cache();
    }
    auto query = select_newest_.find(kind_bits);
    if (query == select_newest_.end()) {
      query = select_newest_
                  .try_emplace(kind_bits, connection_,
                               fmt::format("{} WHERE site_id = ? AND {} AND (? >> {}) & 1 ORDER BY epoch "
                                           "DESC, first_sequence DESC, "
                                           "row_count DESC, first_row_id DESC, row_id DESC LIMIT ?",
                                           fmt::format(kSelectRecords, ""),
                                           format_summary_condition(kind_bits, {}), kKindOfCode))
                  .first;
    }
    return read_rows(query->second.bind(site, kind_bits, count));
  }

  uint64_t count_records() override { return query_integer(connection_, "SELECT sum(row_count) FROM runs"); }

 private:
  void enlarge_cache() {
    if (!std::exchange(has_period_cache_, true)) {
      connection_.enlarge_cache();
    }
  }

  // From the row of `key` to the end of its run, or no rows. Without the index, it searches back from the
  // newest run, which is quick for the few recent keys that a run without faults asks for.
  RecordRun find_rows(SiteIndex site, RecordKey key) {
    const bool has_index = connection_.has_key_index();
    auto entry = find_run_.find(has_index);
    if (entry == find_run_.end()) {
      entry = find_run_
                  .try_emplace(has_index, connection_,
                               fmt::format(kFindRun, has_index ? "first_sequence" : "first_row_id"))
                  .first;
    }
    Statement& query = entry->second;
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
  RunWriter writer_;
  Statement select_rows_{connection_, kSelectRun};
  Statement select_after_{connection_, kSelectRowsAfter};
  std::map<RecordKindBits, Statement> select_newest_;
  std::map<bool, Statement> find_run_;  // By has_key_index.
  int64_t scanned_row_count_ = 0;
  bool has_period_cache_ = false;
};

}  // namespace

std::unique_ptr<RecordTable> make_record_table(SqliteConnection& connection) {
  return std::make_unique<SqliteRecords>(connection);
}

}  // namespace stormmesh::sqlite

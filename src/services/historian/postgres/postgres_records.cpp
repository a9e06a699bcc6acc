#include "services/historian/postgres/postgres_records.h"

#include <fmt/format.h>

#include <array>
#include <bit>
#include <map>
#include <ranges>

namespace stormmesh::postgres {
namespace {

constexpr int kGapKind = static_cast<int>(RecordKind::kGap);

// The arguments are a condition on `site_id`, the kinds, and the ends of the period. OFFSET keeps the outer
// conditions from the subquery, which then reads one range of `record_rows_by_period` for each site and kind.
constexpr const char* kRowsInPeriod = R"sql(
period.* FROM (SELECT site_id FROM sites WHERE {} ORDER BY 1) AS selected, LATERAL (
  SELECT *, ctid FROM record_rows
  WHERE site_id = selected.site_id AND kind_id IN ({}) AND time_ms >= {} AND time_ms < {} OFFSET 0) AS period)sql";

// The rows that kRowsInPeriod misses, since their kind or site is damaged beyond its range. The arguments are
// the number of kinds, a condition, and the ends of the period. Each part is one probe of an index.
constexpr const char* kRowsOutOfRange = R"sql(
SELECT * FROM (
  SELECT *, ctid FROM record_rows WHERE kind_id < 0
  UNION ALL SELECT *, ctid FROM record_rows WHERE kind_id >= {}
  UNION ALL SELECT *, ctid FROM record_rows WHERE site_id < 0
  UNION ALL SELECT *, ctid FROM record_rows WHERE site_id > (SELECT max(site_id) FROM sites) OFFSET 0) AS damaged
WHERE {} AND time_ms >= {} AND time_ms < {})sql";

// The records before and after each range of keys, by the primary key. The parameters are a JSON array of the
// ranges, and the ends of the period.
constexpr const char* kAdjacentRows = R"sql(
SELECT adjacent.* FROM (
  SELECT (item -> 0)::INTEGER, (item -> 1)::BIGINT, (item -> 2)::BIGINT, (item -> 3)::BIGINT
  FROM jsonb_array_elements($1::TEXT::JSONB) AS item) AS ranges(site, range_epoch, first_sequence, last_sequence),
LATERAL (
  (SELECT * FROM record_rows WHERE site_id = site AND (epoch, sequence) < (range_epoch, first_sequence)
   ORDER BY epoch DESC, sequence DESC LIMIT 1)
  UNION ALL
  (SELECT * FROM record_rows WHERE site_id = site AND (epoch, sequence) > (range_epoch, last_sequence)
   ORDER BY epoch, sequence LIMIT 1)) AS adjacent
WHERE time_ms >= $2 AND time_ms < $3)sql";

// COPY's binary format: a signature, no flags and no header extension; for each row its field count, and the
// size and the bytes of each field; and a field count of -1. All numbers are big-endian.
constexpr std::array<uint8_t, 19> kCopyHeader{'P', 'G', 'C', 'O', 'P', 'Y', '\n', 0xFF, '\r', '\n'};

void append_integer(std::vector<uint8_t>& data, std::signed_integral auto value) {
  for (size_t index = sizeof value; index-- > 0;) {
    data.push_back(static_cast<uint8_t>(value >> 8 * index));
  }
}

template <std::signed_integral... Fields>
void append_row(std::vector<uint8_t>& data, Fields... fields) {
  append_integer(data, int16_t{sizeof...(fields)});
  ((append_integer(data, int32_t{sizeof(Fields)}), append_integer(data, fields)), ...);
}

// This and append_record follow the columns of `record_rows`.
RecordRow read_row(const Row& row) {
  const auto get = [&](int column) { return row.get_integer(column); };
  return verify_row({get(5), get(0), get(1), get(2), get(7), get(8), get(9), row.get_real(6), get(3), get(4)},
                    row.is_null(10) ? std::nullopt : std::optional(get(10)));
}

std::vector<RecordRow> read_rows(const Result& result) {
  std::vector<RecordRow> rows;
  rows.reserve(result.get_row_count());
  for (int row = 0; row < result.get_row_count(); ++row) {
    rows.push_back(read_row(ResultRow(result, row)));
  }
  return rows;
}

void append_record(std::vector<uint8_t>& data, const StoredRecord& stored) {
  const Record& record = stored.record;
  append_row(data, int64_t{record.key.epoch}, int64_t{record.key.sequence}, record.time_ms, record.amount,
             stored.volume_ml, int32_t{stored.site}, std::bit_cast<int32_t>(record.value),
             static_cast<int16_t>(record.kind), int16_t{record.detail}, static_cast<int16_t>(record.asset),
             compute_row_checksum(stored));
}

auto make_parameters(std::integral auto... values) {
  return std::array{Parameter(static_cast<int64_t>(values))...};
}

class PostgresRecords final : public RecordTable {
 public:
  explicit PostgresRecords(Session& session) : session_(session) {}

  void insert_records(std::span<const StoredRecord> records) override {
    std::vector<uint8_t> data(kCopyHeader.begin(), kCopyHeader.end());
    for (const StoredRecord& stored : records) {
      append_record(data, stored);
    }
    append_integer(data, int16_t{-1});
    session_.copy_rows("COPY record_rows FROM STDIN (FORMAT binary)", data);
  }

  void delete_gaps(SiteIndex site) override {
    query("DELETE FROM record_rows WHERE kind_id = $1 AND site_id = $2", kGapKind, site);
  }

  // By `ctid`, since the damage may be in the key.
  void delete_damaged_rows(SiteIndex site, KeyRange keys) override {
    std::vector<std::string> tuple_ids;
    scan_result_rows({.first_site = site, .last_site = site, .keys = keys}, [&](const Row& columns) {
      if (const RecordRow row = read_row(columns);
          row.is_damaged() || row.stored.record.kind == RecordKind::kGap) {
        const int64_t tuple_id = columns.get_integer(11);
        tuple_ids.push_back(fmt::format("({},{})", tuple_id >> 16, tuple_id & 0xFFFF));
      }
    });
    for (const std::string& tuple_id : tuple_ids) {
      session_.execute(fmt::format("DELETE FROM record_rows WHERE ctid = '{}'", tuple_id));
    }
  }

  void update_row(const StoredRecord& stored) override {
    session_.queue_statement(
        "UPDATE record_rows SET volume_ml = $4, checksum = $5 WHERE site_id = $1 AND epoch = $2 AND sequence "
        "= $3",
        make_parameters(stored.site, stored.record.key.epoch, stored.record.key.sequence, stored.volume_ml,
                        compute_row_checksum(stored)));
  }

  // A range of keys ends with its epoch or at a gap record, so each takes three index probes, however long it
  // is.
  std::vector<KeySet> read_key_sets(size_t site_count) override {
    const Result ranges = query(R"sql(
WITH RECURSIVE ranges(site_id, epoch, first_sequence, last_sequence) AS (
  SELECT -1, 0::BIGINT, 0::BIGINT, 0::BIGINT
  UNION ALL
  SELECT head.*, coalesce(
    (SELECT sequence - 1 FROM (
       SELECT * FROM record_rows
       WHERE (kind_id, site_id, epoch, sequence) > ($1, head.site_id, head.epoch, head.sequence)
       ORDER BY kind_id, site_id, epoch, sequence LIMIT 1) AS gap
     WHERE (kind_id, site_id, epoch) = ($1, head.site_id, head.epoch)),
    (SELECT sequence FROM record_rows WHERE (site_id, epoch) <= (head.site_id, head.epoch)
     ORDER BY site_id DESC, epoch DESC, sequence DESC LIMIT 1))
  FROM ranges, LATERAL (
    SELECT site_id, epoch, sequence FROM record_rows
    WHERE (site_id, epoch, sequence) > (ranges.site_id, ranges.epoch, last_sequence) AND kind_id != $1
    ORDER BY site_id, epoch, sequence LIMIT 1) AS head)
SELECT * FROM ranges WHERE site_id >= 0)sql",
                                kGapKind);
    std::vector<KeySet> keys(site_count);
    for (int row = 0; row < ranges.get_row_count(); ++row) {
      const auto get = [&](int column) { return static_cast<uint32_t>(ranges.get_integer(row, column)); };
      if (get(0) < site_count && get(2) <= get(3)) {
        keys[get(0)].insert({{get(1), get(2)}, {get(1), get(3)}});
      }
    }
    return keys;
  }

  std::vector<RecordRow> read_rows_from(SiteIndex site, RecordKey key) override {
    return read_rows(query(
        "SELECT * FROM record_rows WHERE site_id = $1 AND epoch = $2 AND sequence >= $3 AND sequence < $4 "
        "ORDER BY sequence",
        site, key.epoch, key.sequence, int64_t{key.sequence} + kReadAheadCount));
  }

  std::vector<RecordRow> read_rows_after(SiteIndex site, RecordKey key, size_t count) override {
    return read_rows(
        query("SELECT * FROM record_rows WHERE site_id = $1 AND (epoch, sequence) > ($2, $3) "
              "ORDER BY epoch, sequence LIMIT $4",
              site, key.epoch, key.sequence, count));
  }

  void scan_rows(const RecordFilter& filter, const RowVisitor& visit) override {
    const bool needs_check = filter.period != TimeRange{} && !filter.kind;
    std::map<SiteIndex, KeySet> found_keys;
    scan_result_rows(filter, [&](const Row& columns) {
      const RecordRow row = read_row(columns);
      if (needs_check && !row.is_damaged()) {
        found_keys[row.stored.site].insert(row.stored.record.key);
      }
      visit(row);
    });
    if (!found_keys.empty()) {
      check_period_index(filter, found_keys);
    }
  }

  // The row comparison rules out the primary key, with which a rare kind would take a scan of the site's
  // history.
  std::vector<RecordRow> read_newest_rows(SiteIndex site, size_t count, RecordKindBits kind_bits) override {
    const Result rows = query(R"sql(
SELECT newest.* FROM (SELECT kind_id FROM kinds WHERE ($2::BIGINT >> kind_id) & 1 = 1) AS kind, LATERAL (
  SELECT * FROM record_rows
  WHERE (kind_id, site_id) <= (kind.kind_id, $1)
  ORDER BY kind_id DESC, site_id DESC, epoch DESC, sequence DESC LIMIT $3) AS newest
WHERE site_id = $1 AND newest.kind_id = kind.kind_id ORDER BY epoch DESC, sequence DESC LIMIT $3)sql",
                              site, kind_bits, count);
    return read_rows(rows);
  }

  // count(*) would read every row.
  uint64_t count_records() override {
    const Result counts =
        query("SELECT (SELECT count(*) FROM sites), count(*) FROM record_rows WHERE kind_id = $1", kGapKind);
    uint64_t count = counts.get_integer(0, 1);
    for (const KeySet& keys : read_key_sets(counts.get_integer(0, 0))) {
      count += keys.count_keys();
    }
    return count;
  }

 private:
  Result query(const std::string& sql, std::integral auto... values) {
    return session_.query(sql, make_parameters(values...));
  }

  // No checksum covers `record_rows_by_period`, and one damaged entry can end a scan. So this throws if the
  // primary key has a record of the period next to `found_keys` that the index does not find.
  void check_period_index(const RecordFilter& filter, const std::map<SiteIndex, KeySet>& found_keys) {
    std::string ranges;
    for (const auto& [site, keys] : found_keys) {
      for (const auto& [first, last] : keys.get_ranges()) {
        ranges += fmt::format("{}[{}, {}, {}, {}]", ranges.empty() ? "" : ",", site, first.epoch,
                              first.sequence, last.sequence);
      }
    }
    const int64_t from_ms = filter.period.from_ms;
    const int64_t to_ms = filter.period.to_ms;
    const std::array parameters{Parameter(std::string_view("[" + ranges + "]")), Parameter(from_ms),
                                Parameter(to_ms)};
    for (const RecordRow& row : read_rows(session_.query(kAdjacentRows, parameters))) {
      const SiteIndex site = row.stored.site;
      const RecordKey key = row.stored.record.key;
      if (row.is_damaged() || key < filter.keys.first || key > filter.keys.last ||
          found_keys.at(site).contains(key)) {
        continue;
      }
      // Outside a snapshot, the record may have been stored since the scan.
      const std::string indexed_rows = fmt::format(kRowsInPeriod, fmt::format("site_id = {}", site),
                                                   static_cast<int>(row.stored.record.kind), from_ms, to_ms);
      if (query(fmt::format(
                    "SELECT FROM record_rows WHERE (site_id, epoch, sequence) = ($1, $2, $3) AND ctid NOT IN "
                    "(SELECT ctid FROM (SELECT {}) AS indexed)",
                    indexed_rows),
                site, key.epoch, key.sequence)
              .get_row_count() > 0) {
        throw std::runtime_error(
            fmt::format("{}: an index is damaged, and lacks the record with site_id {}, epoch {} and "
                        "sequence {}; run `REINDEX "
                        "INDEX CONCURRENTLY record_rows_by_period`",
                        session_.get_name(), site, key.epoch, key.sequence));
      }
    }
  }

  // The rows have `ctid` after the table's columns.
  void scan_result_rows(const RecordFilter& filter, const RowHandler& handle_row) {
    const std::string sites =
        filter.first_site == filter.last_site
            ? fmt::format("site_id = {}", filter.first_site)
            : fmt::format("site_id BETWEEN {} AND {}", filter.first_site, filter.last_site);
    const std::string kinds =
        filter.kind ? fmt::to_string(static_cast<int>(*filter.kind))
                    : fmt::to_string(fmt::join(std::views::iota(0, int{kMaxRecordKindCount}), ", "));
    const bool has_period = filter.period != TimeRange{};
    std::string condition = has_period    ? "TRUE"
                            : filter.kind ? fmt::format("{} AND kind_id = {}", sites, kinds)
                                          : sites;
    // An open end also selects the rows whose key is damaged beyond the range of RecordKey.
    if (const RecordKey first = filter.keys.first; first != RecordKey{}) {
      condition += fmt::format(" AND (epoch, sequence) >= ({}, {})", first.epoch, first.sequence);
    }
    if (const RecordKey last = filter.keys.last; last != kMaxRecordKey) {
      condition += fmt::format(" AND (epoch, sequence) <= ({}, {})", last.epoch, last.sequence);
    }
    const std::string source =
        has_period ? fmt::format(kRowsInPeriod, sites, kinds, filter.period.from_ms, filter.period.to_ms)
                   : "*, ctid FROM record_rows";
    session_.scan_query(
        fmt::format("SELECT {} WHERE {} ORDER BY {}{}.site_id, epoch, sequence", source, condition,
                    filter.is_by_arrival ? "time_ms, " : "", has_period ? "selected" : "record_rows"),
        handle_row);
    if (has_period && !filter.kind) {
      const bool has_all_sites = filter.first_site == 0 && filter.last_site == kNoSite;
      session_.scan_query(fmt::format(kRowsOutOfRange, kMaxRecordKindCount,
                                      has_all_sites ? condition : fmt::format("{} AND {}", sites, condition),
                                      filter.period.from_ms, filter.period.to_ms),
                          handle_row);
    }
  }

  Session& session_;
};

}  // namespace

std::unique_ptr<RecordTable> make_record_table(Session& session) {
  return std::make_unique<PostgresRecords>(session);
}

}  // namespace stormmesh::postgres

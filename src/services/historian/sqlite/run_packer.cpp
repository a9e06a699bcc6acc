#include "services/historian/sqlite/run_packer.h"

#include <fmt/format.h>

#include <algorithm>

namespace stormmesh::sqlite {
namespace {

// About one page. `runs` then takes 0.2% of the space of the packed rows.
constexpr uint32_t kMinPackedRowCount = 512;
constexpr uint32_t kMaxPackedRowCount = 2048;
// Recent rows stay in order of arrival, in which the audit of a cluster reads them.
constexpr int64_t kMinAgeMs = 2 * kDayLengthMs;

// Without gap records, which are deleted and written again.
std::vector<RecordRun> list_unpacked_runs(SqliteConnection& connection, SiteIndex site) {
  Statement query(connection, fmt::format("SELECT {} FROM runs INDEXED BY runs_by_key WHERE site_id = ? AND "
                                          "first_row_id < ? AND NOT is_gap ORDER BY epoch, first_sequence",
                                          kRunColumns));
  std::vector<RecordRun> runs;
  query.bind(site, kFirstPackedRowId);
  for (uint64_t row_count = 0; row_count < kMaxPackedRowCount && query.step();
       row_count += runs.back().row_count) {
    runs.push_back(read_run(query));
  }
  return runs;
}

uint64_t count_rows(std::span<const RecordRun> runs) {
  uint64_t count = 0;
  for (const RecordRun& run : runs) {
    count += run.row_count;
  }
  return count;
}

void insert_summaries(SqliteConnection& connection, std::span<const RecordRun> runs,
                      std::span<const StoredRecord> records) {
  Statement insert(connection, "REPLACE INTO run_summaries VALUES(?, ?, ?, ?, ?)");
  for (const RecordRun& run : runs) {
    int64_t min_time_ms = INT64_MAX;
    int64_t max_time_ms = INT64_MIN;
    RecordKindBits kind_bits = 0;
    for (const StoredRecord& stored : records.first(run.row_count)) {
      min_time_ms = std::min(min_time_ms, stored.record.time_ms);
      max_time_ms = std::max(max_time_ms, stored.record.time_ms);
      kind_bits |= get_kind_bit(stored.record.kind);
    }
    // The checksum covers the run too, so a summary lapses when a repair changes its run.
    insert.run(run.first_row_id, min_time_ms, max_time_ms, kind_bits,
               Statement::compute_checksum(run.first_row_id, run.row_count, run.site, run.first_key.epoch,
                                           run.first_key.sequence, min_time_ms, max_time_ms, kind_bits));
    records = records.subspan(run.row_count);
  }
}

}  // namespace

std::string format_summary_condition(RecordKindBits kind_bits, TimeRange period) {
  if (kind_bits == kAllRecordKindBits && period == TimeRange{}) {
    return "TRUE";
  }
  return fmt::format(R"sql((first_row_id < {} OR NOT EXISTS (
  SELECT * FROM run_summaries AS summary WHERE summary.run_id = first_row_id
  AND (max_time_ms < {} OR min_time_ms >= {} OR kind_bits & {} = 0)
  AND summary.checksum = compute_checksum({}, min_time_ms, max_time_ms, kind_bits))))sql",
                     kFirstPackedRowId, period.from_ms, period.to_ms, static_cast<int64_t>(kind_bits),
                     kRunColumns);
}

bool pack_runs(SqliteConnection& connection, RunWriter& writer, SiteIndex site, int64_t now_ms) {
  const std::vector<RecordRun> runs = list_unpacked_runs(connection, site);
  if (count_rows(runs) < kMinPackedRowCount) {
    return false;
  }
  // A row that is damaged or has no checksum waits for the RecordScrubber. One with a wrong date must not
  // wait for that date.
  const auto is_movable = [&](const RecordRow& row) {
    return row.state == RowState::kIntact && row.stored.record.kind != RecordKind::kGap &&
           !TimeRange{now_ms - kMinAgeMs, now_ms + kMinAgeMs}.contains(row.stored.record.time_ms);
  };
  Statement select_rows(connection, kSelectRun);
  std::vector<StoredRecord> records;
  std::vector<RecordRun> moved_runs;
  std::vector<RecordRun> remainders;
  for (const RecordRun& run : runs) {
    const RecordRun part =
        run.select_rows(0, std::min<uint32_t>(run.row_count, kMaxPackedRowCount - records.size()));
    const std::vector<RecordRow> rows = read_run_rows(select_rows, part);
    if (rows.empty() || rows.size() != part.row_count || !std::ranges::all_of(rows, is_movable)) {
      continue;
    }
    std::ranges::transform(rows, std::back_inserter(records), &RecordRow::stored);
    moved_runs.push_back(part);
    if (part.row_count < run.row_count) {
      remainders.push_back(run.select_rows(part.row_count, run.row_count));
    }
  }
  if (records.size() >= kMinPackedRowCount) {
    Statement delete_rows(connection, "DELETE FROM record_rows WHERE row_id >= ?1 AND row_id < ?1 + ?2");
    for (const RecordRun& run : moved_runs) {
      delete_rows.run(run.first_row_id, run.row_count);
      writer.delete_run(run);
    }
    writer.insert_runs(remainders);
    insert_summaries(connection, writer.append_records(records, true), records);
  }
  return true;
}

}  // namespace stormmesh::sqlite

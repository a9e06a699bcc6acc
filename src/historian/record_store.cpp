#include "historian/record_store.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

namespace stormmesh {
namespace {

// Bounds the buffer, and keeps it in the cache.
constexpr size_t kMaxBufferedCount = 16'384;

// One column for the three narrow fields; the `records` view unpacks it.
int64_t pack_code(const Record& record) {
  return int64_t{record.asset} << 12 | record.detail << 4 | static_cast<int>(record.kind);
}

// The columns are time_ms, code, value and amount.
Record read_record(const Statement& row, RecordKey key) {
  const int64_t code = row.get(1);
  return {key,
          row.get(0),
          static_cast<RecordKind>(code & 15),
          static_cast<uint8_t>(code >> 4),
          static_cast<uint16_t>(code >> 12),
          row.get_float(2),
          row.get(3)};
}

RecordRun read_run(const Statement& row) {
  return {row.get(0),
          row.get<uint32_t>(1),
          row.get<SiteIndex>(2),
          row.get<bool>(5),
          {row.get<uint32_t>(3), row.get<uint32_t>(4)}};
}

std::array<uint8_t, kLogSlotSize> encode_slot(const Record& record) {
  std::array<uint8_t, kLogSlotSize> slot{};
  encode_log_slot({record}, slot);
  return slot;
}

bool is_same_run(const StoredRecord& previous, const StoredRecord& next) {
  return next.site == previous.site && next.record.key == get_next_key(previous.record.key) &&
         previous.record.kind != RecordKind::kGap && next.record.kind != RecordKind::kGap;
}

}  // namespace

RecordStore::RecordStore(Database& database, size_t site_count)
    : database_(database),
      runs_(site_count),
      insert_rows_(database, "record_rows", "(NULL, ?, ?, ?, ?, ?)"),
      insert_runs_(database, "runs", "(?, ?, ?, ?, ?, ?)"),
      select_row_(database, "SELECT time_ms, code, value, amount FROM record_rows WHERE row_id = ?"),
      insert_held_(database, "INSERT OR REPLACE INTO held_records VALUES(?, ?, ?, ?)"),
      delete_held_(database, "DELETE FROM held_records WHERE site_id = ? AND (epoch, sequence) <= (?, ?)"),
      select_held_(database, "SELECT slot FROM held_records WHERE site_id = ? ORDER BY epoch, sequence") {
  for (Statement query(database, "SELECT * FROM runs"); query.step();) {
    index_run(read_run(query));
  }
}

void RecordStore::index_run(const RecordRun& run) {
  std::vector<RecordRun>& runs = runs_.at(run.site);
  const bool is_last = runs.empty() || runs.back().first_key < run.first_key;
  runs.insert(is_last ? runs.end() : std::ranges::upper_bound(runs, run.first_key, {}, &RecordRun::first_key),
              run);
}

void RecordStore::append(const StoredRecord& record) {
  buffer_.push_back(record);
  if (buffer_.size() == kMaxBufferedCount) {
    flush();
  }
}

void RecordStore::flush() {
  insert_rows_.insert_rows<StoredRecord>(buffer_, [](Statement& statement, const StoredRecord& stored) {
    const Record& record = stored.record;
    statement.bind_more(record.time_ms, pack_code(record), record.value, record.amount, stored.volume_ml);
  });
  // SQLite numbers appended rows consecutively.
  const int64_t end_row_id = sqlite3_last_insert_rowid(database_.get_handle()) + 1;
  std::vector<RecordRun> new_runs;
  for (size_t index = 0; index < buffer_.size(); ++index) {
    const StoredRecord& stored = buffer_[index];
    if (index == 0 || !is_same_run(buffer_[index - 1], stored)) {
      new_runs.push_back({end_row_id - static_cast<int64_t>(buffer_.size() - index), 0, stored.site,
                          stored.record.kind == RecordKind::kGap, stored.record.key});
    }
    ++new_runs.back().row_count;
  }
  insert_runs_.insert_rows<RecordRun>(new_runs, [this](Statement& statement, const RecordRun& run) {
    statement.bind_more(run.first_row_id, run.row_count, run.site, run.first_key.epoch,
                        run.first_key.sequence, run.is_gap);
    index_run(run);
  });
  buffer_.clear();
}

std::optional<int64_t> RecordStore::find_row_id(SiteIndex site, RecordKey key) const {
  const auto after = std::ranges::upper_bound(runs_[site], key, {}, &RecordRun::first_key);
  if (after == runs_[site].begin()) {
    return std::nullopt;
  }
  const RecordRun& run = *std::prev(after);
  return !run.is_gap && key <= run.get_last_key()
             ? std::optional(run.first_row_id + (key.sequence - run.first_key.sequence))
             : std::nullopt;
}

std::optional<Record> RecordStore::find_record(SiteIndex site, RecordKey key) {
  const std::optional<int64_t> row_id = find_row_id(site, key);
  if (!row_id || !select_row_.bind(*row_id).step()) {
    return std::nullopt;
  }
  const Record record = read_record(select_row_, key);
  select_row_.finish();
  return record;
}

void RecordStore::delete_gaps(SiteIndex site) {
  std::erase_if(runs_[site], [this](const RecordRun& run) {
    if (run.is_gap) {
      Statement(database_, "DELETE FROM record_rows WHERE row_id = ?").run(run.first_row_id);
      Statement(database_, "DELETE FROM runs WHERE first_row_id = ?").run(run.first_row_id);
    }
    return run.is_gap;
  });
}

void RecordStore::update_volume(SiteIndex site, RecordKey key, int64_t volume_ml) {
  Statement(database_, "UPDATE record_rows SET volume_ml = ? WHERE row_id = ?")
      .run(volume_ml, find_row_id(site, key));
}

void RecordStore::insert_conflict(SiteIndex site, const Record& record) {
  Statement(database_, "INSERT OR IGNORE INTO conflicts VALUES(?, ?, ?, ?)")
      .run(site, record.key.epoch, record.key.sequence, encode_slot(record));
}

void RecordStore::insert_held_record(SiteIndex site, const Record& record) {
  insert_held_.run(site, record.key.epoch, record.key.sequence, encode_slot(record));
}

void RecordStore::delete_held_records(SiteIndex site, RecordKey last_key) {
  delete_held_.run(site, last_key.epoch, last_key.sequence);
}

std::vector<Record> RecordStore::read_held_records(SiteIndex site) {
  std::vector<Record> records;
  for (select_held_.bind(site); select_held_.step();) {
    const std::span<const uint8_t> bytes = select_held_.get_bytes(0);
    const std::optional<LogSlot> slot =
        bytes.size() == kLogSlotSize ? decode_log_slot(bytes.first<kLogSlotSize>()) : std::nullopt;
    // A damaged one leaves a hole, which the site's next status makes the historian ask for.
    if (slot) {
      records.push_back(slot->record);
    }
  }
  return records;
}

// Most runs hold two or three rows, so a scan in key order would spend its time on B-tree seeks. This reads
// both tables in order of arrival, which is nearly key order within a site, and groups the records in memory.
void scan_stored_records(Database& database, const RecordFilter& filter, const RecordVisitor& visit) {
  Statement rows(
      database,
      fmt::format("SELECT time_ms, code, value, amount, volume_ml, site_id, epoch, first_sequence + row_id - "
                  "first_row_id "
                  "FROM runs NOT INDEXED CROSS JOIN record_rows "
                  "ON row_id >= first_row_id AND row_id < first_row_id + row_count "
                  "WHERE site_id BETWEEN {} AND {} AND {}",
                  filter.first_site, filter.last_site,
                  filter.kind ? fmt::format("code & 15 = {}", static_cast<int>(*filter.kind)) : "1"));
  std::vector<std::vector<StoredRecord>> site_records;
  while (rows.step()) {
    const auto site = rows.get<SiteIndex>(5);
    site_records.resize(std::max<size_t>(site_records.size(), site + 1));
    site_records[site].push_back(
        {site, read_record(rows, {rows.get<uint32_t>(6), rows.get<uint32_t>(7)}), rows.get(4)});
  }
  const auto get_key = [](const StoredRecord& stored) { return stored.record.key; };
  for (std::vector<StoredRecord>& records : site_records) {
    if (!std::ranges::is_sorted(records, {}, get_key)) {
      std::ranges::stable_sort(records, {}, get_key);
    }
    std::ranges::for_each(records, std::cref(visit));
  }
}

}  // namespace stormmesh

#include "historian/record_store.h"

#include <fmt/format.h>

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

// The columns are epoch, first_sequence, row_count and first_row_id.
RecordRun read_run(const Statement& row) {
  return {{row.get<uint32_t>(0), row.get<uint32_t>(1)}, row.get<uint32_t>(2), row.get(3)};
}

constexpr std::string_view kSelectRuns =
    "SELECT epoch, first_sequence, row_count, first_row_id FROM runs WHERE site_id = ?1";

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

RecordStore::RecordStore(Database& database)
    : database_(database),
      next_row_id_(query_integer(database, "SELECT max(row_id) FROM record_rows") + 1),
      insert_row_(database, "INSERT INTO record_rows VALUES(?, ?, ?, ?, ?, ?)"),
      insert_run_(database, "INSERT INTO runs VALUES(?, ?, ?, ?, ?)"),
      select_run_(database, fmt::format("{} AND epoch = ?2 AND first_sequence <= ?3 "
                                        "ORDER BY first_sequence DESC LIMIT 1",
                                        kSelectRuns)),
      select_row_(database, "SELECT time_ms, code, value, amount FROM record_rows WHERE row_id = ?"),
      select_last_run_(database,
                       fmt::format("{} ORDER BY epoch DESC, first_sequence DESC LIMIT 1", kSelectRuns)),
      insert_held_(database, "INSERT OR REPLACE INTO held_records VALUES(?, ?, ?, ?)"),
      delete_held_(database, "DELETE FROM held_records WHERE site_id = ? AND (epoch, sequence) <= (?, ?)"),
      select_held_(database, "SELECT slot FROM held_records WHERE site_id = ? ORDER BY epoch, sequence") {}

void RecordStore::append(const StoredRecord& record) {
  buffer_.push_back(record);
  if (buffer_.size() == kMaxBufferedCount) {
    flush();
  }
}

void RecordStore::flush() {
  for (size_t index = 0; index < buffer_.size(); ++index) {
    const Record& record = buffer_[index].record;
    insert_row_.run(next_row_id_ + index, record.time_ms, pack_code(record), record.value, record.amount,
                    buffer_[index].volume_ml);
  }
  for (size_t begin = 0, end = 1; begin < buffer_.size(); ++end) {
    if (end == buffer_.size() || !is_same_run(buffer_[end - 1], buffer_[end])) {
      const RecordKey key = buffer_[begin].record.key;
      insert_run_.run(buffer_[begin].site, key.epoch, key.sequence, next_row_id_ + begin, end - begin);
      begin = end;
    }
  }
  next_row_id_ += static_cast<int64_t>(buffer_.size());
  buffer_.clear();
}

std::optional<int64_t> RecordStore::find_row_id(SiteIndex site, RecordKey key) {
  if (!select_run_.bind(site, key.epoch, key.sequence).step()) {
    return std::nullopt;
  }
  const RecordRun run = read_run(select_run_);
  select_run_.finish();
  const uint32_t offset = key.sequence - run.first_key.sequence;
  return offset < run.row_count ? std::optional(run.first_row_id + offset) : std::nullopt;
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

RecordKey RecordStore::read_last_key(SiteIndex site) {
  const RecordKey key =
      select_last_run_.bind(site).step() ? read_run(select_last_run_).get_last_key() : RecordKey{};
  select_last_run_.finish();
  return key;
}

std::vector<RecordRun> RecordStore::read_runs(SiteIndex site) {
  std::vector<RecordRun> runs;
  Statement query(database_, fmt::format("{} ORDER BY epoch, first_sequence", kSelectRuns));
  for (query.bind(site); query.step();) {
    runs.push_back(read_run(query));
  }
  return runs;
}

void RecordStore::delete_gaps(SiteIndex site) {
  Statement(database_,
            "DELETE FROM record_rows WHERE code & 15 = ?2 "
            "AND row_id IN (SELECT first_row_id FROM runs WHERE site_id = ?1 AND row_count = 1)")
      .run(site, RecordKind::kGap);
  Statement(database_,
            "DELETE FROM runs WHERE site_id = ? AND row_count = 1 "
            "AND NOT EXISTS (SELECT 1 FROM record_rows WHERE row_id = first_row_id)")
      .run(site);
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

void scan_stored_records(Database& database, std::string_view condition, int64_t parameter,
                         const RecordVisitor& visit) {
  Statement query(database, fmt::format(R"sql(
      SELECT time_ms, code, value, amount, volume_ml, site_id, epoch, first_sequence + row_id - first_row_id
      FROM runs CROSS JOIN record_rows ON row_id >= first_row_id AND row_id < first_row_id + row_count
      WHERE {} ORDER BY site_id, epoch, first_sequence, row_id)sql",
                                        condition));
  for (query.bind(parameter); query.step();) {
    visit({query.get<SiteIndex>(5), read_record(query, {query.get<uint32_t>(6), query.get<uint32_t>(7)}),
           query.get(4)});
  }
}

}  // namespace stormmesh

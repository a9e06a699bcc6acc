#include "services/historian/store/record_store.h"

#include <array>

namespace stormmesh {
namespace {

// Bounds the buffer, and keeps it in the cache.
constexpr size_t kMaxBufferedCount = 16'384;

std::array<uint8_t, kLogSlotSize> encode_slot(const Record& record) {
  std::array<uint8_t, kLogSlotSize> slot{};
  encode_log_slot({record}, slot);
  return slot;
}

}  // namespace

RecordStore::RecordStore(Database& database, size_t site_count)
    : database_(database),
      table_(database.get_records()),
      keys_(table_.read_key_sets(site_count)),
      insert_conflict_(database, "INSERT INTO conflicts VALUES(?, ?, ?, ?) ON CONFLICT DO NOTHING"),
      insert_held_(database,
                   "INSERT INTO held_records VALUES(?, ?, ?, ?) ON CONFLICT(site_id, epoch, sequence) DO "
                   "UPDATE SET slot = excluded.slot"),
      delete_held_(database, "DELETE FROM held_records WHERE site_id = ? AND (epoch, sequence) <= (?, ?)"),
      select_held_(database, "SELECT slot FROM held_records WHERE site_id = ? ORDER BY epoch, sequence") {}

void RecordStore::append(const StoredRecord& record) {
  buffer_.push_back(record);
  if (record.record.kind != RecordKind::kGap) {
    keys_[record.site].insert(record.record.key);
  }
  if (buffer_.size() == kMaxBufferedCount) {
    flush();
  }
}

void RecordStore::flush() {
  if (!buffer_.empty()) {
    table_.insert_records(buffer_);
    buffer_.clear();
  }
}

std::optional<Record> RecordStore::find_record(SiteIndex site, RecordKey key) {
  if (!keys_[site].contains(key)) {
    return std::nullopt;
  }
  if (site != cached_site_ || key < cached_records_.at(0).key || key > cached_records_.back().key) {
    flush();
    std::vector<Record> records;
    for (const RecordRow& row : table_.read_rows_from(site, key)) {
      const Record& record = row.stored.record;
      if (row.is_damaged() || record.kind == RecordKind::kGap ||
          record.key.sequence != key.sequence + records.size()) {
        break;
      }
      records.push_back(record);
    }
    if (records.empty()) {
      throw DamagedRecordError(database_.get_connection().get_name(), site, key);
    }
    cached_records_ = std::move(records);
    cached_site_ = site;
  }
  return cached_records_.at(key.sequence - cached_records_.at(0).key.sequence);
}

RecordKey RecordStore::get_last_key(SiteIndex site) const {
  const std::vector<KeyRange>& ranges = keys_[site].get_ranges();
  return ranges.empty() ? RecordKey{} : ranges.back().last;
}

void RecordStore::scan_records(SiteIndex site, KeyRange keys, const RecordVisitor& visit) {
  flush();
  database_.scan_records({.first_site = site, .last_site = site, .keys = keys}, visit);
}

void RecordStore::delete_gaps(SiteIndex site) {
  flush();
  table_.delete_gaps(site);
}

void RecordStore::delete_damaged_rows(SiteIndex site, KeyRange keys) {
  flush();
  table_.delete_damaged_rows(site, keys);
  keys_[site] = keys_[site].subtract(keys_[site].select_keys(keys));
  scan_records(site, keys, [&](const StoredRecord& stored) { keys_[site].insert(stored.record.key); });
  cached_site_ = kNoSite;
}

void RecordStore::update_volume(SiteIndex site, RecordKey key, int64_t volume_ml) {
  const Record record = find_record(site, key).value();
  flush();
  table_.update_row({site, record, volume_ml});
}

void RecordStore::insert_conflict(SiteIndex site, const Record& record) {
  insert_conflict_.run(site, record.key.epoch, record.key.sequence, encode_slot(record));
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

}  // namespace stormmesh

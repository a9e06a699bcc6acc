#include "core/controller/event_log/event_log.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "core/controller/disk_reads.h"
#include "core/controller/event_log/disk_layout.h"
#include "core/controller/invariant.h"
#include "core/protocol/planted_bug.h"

namespace stormmesh {
namespace {

// A damaged 4 KiB page and one torn group.
constexpr uint32_t kMaxDamagedSlotCount = 160;
// Those, and the slots before the ring's end that are too few for a group.
constexpr uint32_t kMaxSkippedSlotCount = 192;

// The superblock's entry for hide_slots: the keys before and after the hidden records.
constexpr uint32_t kHiddenRangeSeed = 0x48494401;  // "HID", version 1.
using HiddenRangeEntry = std::array<uint8_t, kChecksumSize + 2 * sizeof(RecordKey)>;
static_assert(kHiddenRangeOffset + sizeof(HiddenRangeEntry) <= kPlcStartCountOffset);

}  // namespace

EventLog::Ring::Ring(const SiteConfig& config, Disk& site_disk, uint32_t epoch, RecordKey synced_key)
    : disk(site_disk),
      next_key{epoch, 1},
      synced_key_at_boot(synced_key),
      offset(get_log_offset(config.log)),
      capacity(config.log.record_capacity) {}

EventLog::EventLog(const SiteConfig& config, Arena& arena, Disk& disk, uint32_t epoch, RecordKey synced_key)
    : ring_(arena.create<Ring>(config, disk, epoch, synced_key)) {}

void EventLog::open(const Sample& sample) {
  is_recovered_ = is_recovered_ || recover();
  // The I/O module is not on the disk, so its keys expose a rollback. A command may have reached it from a
  // cycle that did not live to store the synced key.
  has_lost_records_ = ring_.has_skipped_slots || ring_.synced_key_at_boot > get_last_key() ||
                      std::ranges::any_of(sample.actuators, [&](const ActuatorReading& actuator) {
                        return actuator.last_key > get_last_key();
                      });
  std::optional<LogSlot> last_slot;
  if (!is_recovered_ || get_free_count() == 0 ||
      (closes_at_final_record_ && !read_slot(ring_.end_position - 1, last_slot))) {
    return;
  }
  is_open_ = true;
  if (!has_lost_records_ && last_slot && last_slot->record.kind == RecordKind::kFinal) {
    has_final_record_ = true;
    ring_.receipt_key = ring_.released_checkpoint.read_key(ring_.disk).value_or(ring_.receipt_key);
    return;
  }
  if (ring_.has_skipped_slots) {
    note_hidden_slots(ring_.end_position, ring_.next_key, get_last_key());
  }
  append({{}, sample.time_ms, RecordKind::kBoot, has_lost_records_, 0, 0, pack_key(get_last_key())});
  commit();
}

bool EventLog::recover() {
  // A killed process may have left unsynced records, and the boot record will assert that they are durable.
  if (!ring_.disk.reserve(ring_.offset + ring_.capacity * uint64_t{kLogSlotSize}) || !ring_.disk.sync()) {
    return false;
  }
  const std::optional<RecordKey> stored_released_key = ring_.released_checkpoint.read_key(ring_.disk);
  const std::optional<RecordKey> stored_acknowledged_key = ring_.acknowledged_checkpoint.read_key(ring_.disk);
  const RecordKey acknowledged_key = stored_acknowledged_key.value_or(RecordKey{});
  if (!find_end(acknowledged_key)) {
    return false;
  }
  has_bad_sector_ = !repair_superblock(ring_.disk, ring_.offset) || ring_.has_skipped_slots;
  ring_.lacks_checkpoint = !stored_released_key || !stored_acknowledged_key;
  const RecordKey released_key = std::min(stored_released_key.value_or(RecordKey{}), last_key_);
  ring_.acknowledged = find_cursor_after(std::clamp(acknowledged_key, released_key, last_key_));
  ring_.released_position = std::min(find_cursor_after(released_key).position, ring_.acknowledged.position);
  restore_hidden_slots();
  return true;
}

// The size of the group of slots from `first_index` on if all of it is zeros, and otherwise 0.
uint32_t EventLog::count_empty_slots(uint32_t first_index) {
  const uint32_t count = std::min(kMaxGroupCount, ring_.capacity - first_index);
  const std::span<uint8_t> bytes = std::span(ring_.buffer).first(count * kLogSlotSize);
  const bool is_empty = ring_.disk.read(get_slot_offset(first_index), bytes) && bytes[0] == 0 &&
                        std::memcmp(bytes.data(), &bytes[1], bytes.size() - 1) == 0;
  return is_empty ? count : 0;
}

// The newest lap starts at slot 0, and keys rise along it. Damage can have any length, so every slot is read.
// A record after a hole counts only if it starts a group or the I/O module shows it synced: otherwise it
// survived a torn write, and neither it nor the hole was ever reported durable.
//
// Unreadable slots that directly follow the last record may hold later ones. If they stay unreadable, the log
// continues after them, so that none is overwritten.
bool EventLog::find_end(RecordKey acknowledged_key) {
  uint32_t end_index = 0;
  uint32_t leading_unreadable_count = 0;   // From slot 0 on.
  uint32_t trailing_unreadable_count = 0;  // From `end_index` on.
  bool is_end_uncertain = false;
  last_key_ = {};
  for (uint32_t index = 0; index < ring_.capacity; ++index) {
    const bool is_near_end = index < end_index + kMaxDamagedSlotCount;
    // No boot has written before the first.
    if (!is_near_end && ring_.next_key.epoch == 1) {
      break;
    }
    if (const uint32_t empty_count = index % kMaxGroupCount == 0 ? count_empty_slots(index) : 0;
        empty_count > 0) {
      index += empty_count - 1;
      continue;
    }
    std::optional<LogSlot> slot;
    const bool is_contiguous = index == end_index + trailing_unreadable_count;
    if (!read_slot(index, slot)) {
      leading_unreadable_count += index == leading_unreadable_count ? 1 : 0;
      trailing_unreadable_count += is_contiguous ? 1 : 0;
      // A bad sector in the unused part of the ring must not delay the site.
      is_end_uncertain |= is_near_end || acknowledged_key > last_key_;
    }
    // A group whose write failed has its durable copy behind the bad slots.
    if (slot && slot->record.key == last_key_ && index < end_index + kMaxSkippedSlotCount + kMaxGroupCount) {
      end_index = index + 1;
      trailing_unreadable_count = 0;
    }
    if (!slot || slot->record.key <= last_key_) {
      continue;
    }
    const RecordKey key = slot->record.key;
    if (slot->record.kind == RecordKind::kBoot && slot->record.detail != 0 &&
        (trailing_unreadable_count > 0 || last_key_ > unpack_key(slot->record.amount))) {
      note_hidden_slots(uint64_t{ring_.capacity} + index, key, unpack_key(slot->record.amount));
    }
    const bool is_synced = key.epoch == ring_.synced_key_at_boot.epoch && key <= ring_.synced_key_at_boot;
    if (slot->starts_group || key == get_next_key(last_key_) || is_synced ||
        (is_contiguous && trailing_unreadable_count > 0)) {
      end_index = index + 1;
      last_key_ = key;
      trailing_unreadable_count = 0;
      is_end_uncertain = false;
    }
  }
  const bool has_wrapped = end_index + trailing_unreadable_count == ring_.capacity;
  const uint32_t skipped_count = trailing_unreadable_count + (has_wrapped ? leading_unreadable_count : 0);
  if (skipped_count > std::min(kMaxDamagedSlotCount, ring_.capacity / 2) ||
      ((is_end_uncertain || skipped_count > 0) && ++ring_.failed_scan_count < kMaxRingScanCount)) {
    return false;
  }
  ring_.has_skipped_slots = skipped_count > 0;
  // The boot record names this key, so the historian waits for the records up to it.
  if (ring_.has_skipped_slots) {
    last_key_ = std::max({last_key_, acknowledged_key, ring_.synced_key_at_boot});
  }
  ring_.end_position = uint64_t{ring_.capacity} + end_index + skipped_count;
  return true;
}

void EventLog::note_hidden_slots(uint64_t boot_position, RecordKey boot_key, RecordKey named_key) {
  ring_.hidden = {boot_position - std::min(kMaxDamagedSlotCount, ring_.capacity / 2), named_key};
  ring_.hidden_end = {boot_position + 1, boot_key};
  ring_.has_restored_range = false;
}

// The next commit syncs the entry.
void EventLog::hide_slots(const LogCursor& start, const LogCursor& end) {
  // Slots that a reboot has not made readable may never be.
  if (has_hidden_slots() && !ring_.has_restored_range) {
    return;
  }
  ring_.has_restored_range = false;
  ring_.hidden = start;
  ring_.hidden_end = end;
  HiddenRangeEntry entry;
  WireWriter writer{std::span(entry).subspan<kChecksumSize>()};
  writer.write(start.previous_key);
  writer.write(end.previous_key);
  write_superblock_entry(ring_.disk, kHiddenRangeOffset, entry, kHiddenRangeSeed);
}

// Once the ring has lapped the records, both keys give the same position, and the range is empty.
void EventLog::restore_hidden_slots() {
  if (HiddenRangeEntry entry;
      !has_hidden_slots() &&
      read_superblock_entry(ring_.disk, kHiddenRangeOffset, entry, kHiddenRangeSeed) == EntryState::kIntact) {
    WireReader reader{std::span(entry).subspan<kChecksumSize>()};
    ring_.hidden = find_cursor_after(reader.read<RecordKey>());
    ring_.hidden_end = find_cursor_after(reader.read<RecordKey>());
    ring_.has_restored_range = true;
  }
}

std::optional<Record> EventLog::read_hidden_record(LogCursor& cursor) const {
  // The writer may have lapped them.
  cursor.position = std::max(cursor.position, ring_.end_position - ring_.capacity);
  for (std::optional<LogSlot> slot;
       cursor.position < ring_.hidden_end.position && read_slot(cursor.position, slot);) {
    ++cursor.position;
    if (slot && slot->record.key > cursor.previous_key && slot->record.key < ring_.hidden_end.previous_key) {
      cursor.previous_key = slot->record.key;
      return slot->record;
    }
  }
  return std::nullopt;
}

// Whether the record with `key` at `position` is from an earlier lap, in a slot that the writer has skipped.
bool EventLog::is_slot_stale(uint64_t position, RecordKey key, const Record& later_record) const {
  if (is_next_record(key, later_record)) {
    return false;
  }
  const RecordKey previous_key =
      later_record.kind == RecordKind::kBoot ? unpack_key(later_record.amount) : later_record.key;
  for (uint32_t distance = 1; distance <= std::min(kMaxSkippedSlotCount, ring_.capacity / 2) &&
                              position >= ring_.end_position - ring_.capacity + distance;
       ++distance) {
    if (std::optional<LogSlot> slot; read_slot(position - distance, slot) && slot && slot->record.key > key &&
                                     slot->record.key <= previous_key) {
      return true;
    }
  }
  return false;
}

std::optional<RecordKey> EventLog::append(const Record& record) {
  if (is_bug_planted("overwrite_unacknowledged") && get_backlog_count() - buffered_count_ > 3) {
    ring_.acknowledged.position = ring_.end_position - 3;
  }
  // A group does not wrap, so slot 0 always starts one.
  const bool is_group_full =
      buffered_count_ == kMaxGroupCount ||
      (buffered_count_ > 0 && (ring_.end_position + buffered_count_) % ring_.capacity == 0);
  if (!is_open_ || is_full_ || !check_invariant(ring_.next_key.sequence <= kMaxRecordSequence) ||
      (closes_at_final_record_ && has_final_record_) || (is_group_full && !write_buffer())) {
    return std::nullopt;
  }
  LogSlot slot{record, buffered_count_ == 0};
  slot.record.key = ring_.next_key;
  encode_log_slot(slot,
                  std::span(ring_.buffer).subspan(buffered_count_ * kLogSlotSize).first<kLogSlotSize>());
  ++buffered_count_;
  has_final_record_ = has_final_record_ || record.kind == RecordKind::kFinal;
  is_full_ = get_free_count() == 0;
  ring_.next_key = get_next_key(ring_.next_key);
  return slot.record.key;
}

uint32_t EventLog::get_max_skipped_count() const {
  return std::min({kMaxSkippedSlotCount, ring_.capacity / 2, get_free_count()});
}

// Whether the slot is usable. The test writes the bytes that it already has, so it leaves nothing behind.
bool EventLog::probe_slot(uint64_t position, bool tests_write) {
  std::array<uint8_t, kLogSlotSize> bytes;
  return read_with_retries(ring_.disk, get_slot_offset(position), bytes) &&
         (!tests_write || (ring_.disk.write(get_slot_offset(position), bytes) && ring_.disk.sync()));
}

// Moves the end of the log to where the buffered group's slots are usable, and returns whether it has moved.
// A host cannot write to a part of a page that it cannot read, and a record that is unreadable would be lost.
bool EventLog::skip_bad_slots(bool tests_writes) {
  const uint32_t max_skipped_count = get_max_skipped_count();
  uint32_t skipped_count = 0;
  for (uint32_t usable_count = 0; usable_count < buffered_count_;) {
    const uint64_t position = ring_.end_position + skipped_count + usable_count;
    if (!probe_slot(position, tests_writes)) {
      skipped_count += std::exchange(usable_count, 0) + 1;
    } else if (usable_count > 0 && position % ring_.capacity == 0) {
      skipped_count += std::exchange(usable_count, 0);
    } else {
      ++usable_count;
    }
    if (skipped_count > max_skipped_count) {
      return false;
    }
  }
  if (skipped_count > 0) {
    ring_.end_position += skipped_count;
    has_bad_sector_ = true;
    is_full_ = get_free_count() == 0;
  }
  return skipped_count > 0;
}

// A failed sync may have dropped the written pages, so each attempt writes the whole group again.
bool EventLog::write_group() {
  return ring_.disk.write(get_slot_offset(ring_.end_position),
                          std::span(ring_.buffer).first(buffered_count_ * kLogSlotSize)) &&
         (is_bug_planted("skip_sync") || ring_.disk.sync());
}

bool EventLog::write_buffer() {
  // P2: no unacknowledged record is overwritten.
  if (!check_invariant(get_backlog_count() <= ring_.capacity, get_backlog_count(), ring_.capacity)) {
    return false;
  }
  skip_bad_slots(false);
  has_failed_ = !write_group();
  // If a slot beyond this page takes a write, the page has failed, and not the disk.
  if (has_failed_ && probe_slot(ring_.end_position + buffered_count_ + get_max_skipped_count() - 1, true) &&
      skip_bad_slots(true)) {
    has_failed_ = !write_group();
  }
  if (!has_failed_) {
    ring_.end_position += buffered_count_;
    last_key_ = {ring_.next_key.epoch, ring_.next_key.sequence - 1};
    buffered_count_ = 0;
  }
  return !has_failed_;
}

bool EventLog::load_sector(uint64_t offset, SectorBuffer& buffer) const {
  offset -= offset % kSectorSize;
  if (buffer.offset != offset) {
    buffer.offset = ring_.disk.read(offset, buffer.bytes) ? offset : UINT64_MAX;
  }
  return buffer.offset == offset;
}

bool EventLog::read_slot(uint64_t position, std::optional<LogSlot>& slot, SectorBuffer* buffer) const {
  const uint64_t offset = get_slot_offset(position);
  if (buffer != nullptr && load_sector(offset, *buffer)) {
    slot = repair_log_slot(std::span(buffer->bytes).subspan(offset % kSectorSize).first<kLogSlotSize>());
    return true;
  }
  std::array<uint8_t, kLogSlotSize> bytes;
  if (!read_with_retries(ring_.disk, offset, bytes)) {
    return false;
  }
  slot = repair_log_slot(bytes);
  return true;
}

std::optional<Record> EventLog::read_next(LogCursor& cursor, SectorBuffer* buffer) const {
  // A cursor that was moved back for a refill does not hold back the writer, which may have passed it.
  uint64_t position =
      std::max(cursor.position,
               std::min(ring_.released_position, ring_.end_position + kMaxGroupCount - ring_.capacity));
  if (is_bug_planted("overwrite_unacknowledged")) {
    position = std::max(position, ring_.acknowledged.position);
  }
  for (; position < ring_.end_position; ++position) {
    std::optional<LogSlot> slot;
    if (!read_slot(position, slot, buffer)) {
      cursor.position = position;
      return std::nullopt;
    }
    if (slot && slot->record.key > cursor.previous_key && slot->record.key <= get_last_key()) {
      cursor = {position + 1, slot->record.key};
      return slot->record;
    }
  }
  cursor.position = ring_.end_position;
  return std::nullopt;
}

bool EventLog::skip_unreadable_slots(LogCursor& cursor) const {
  LogCursor next = cursor;
  while (++next.position < ring_.end_position) {
    if (const std::optional<Record> record = read_next(next)) {
      cursor = {next.position - 1, {record->key.epoch, record->key.sequence - 1}};
      return true;
    }
  }
  return false;
}

LogCursor EventLog::find_cursor_after(RecordKey key) const {
  LogCursor cursor{ring_.end_position, key};
  if (key >= last_key_) {
    return cursor;
  }
  Record later_record{.key = get_next_key(get_last_key())};
  SectorBuffer buffer;
  for (uint64_t position = ring_.end_position; position > ring_.end_position - ring_.capacity;) {
    std::optional<LogSlot> slot;
    // An unreadable slot may hold a record, so the cursor must not be left after it.
    if (!read_slot(--position, slot, &buffer)) {
      cursor.position = position;
    } else if (!slot || is_slot_stale(position, slot->record.key, later_record)) {
      continue;
    } else if (slot->record.key <= key) {
      break;
    } else if (slot->record.key < later_record.key) {
      cursor.position = position;
      later_record = slot->record;
      if (is_next_record(key, slot->record)) {
        break;
      }
    }
  }
  return cursor;
}

// Skipping only the unreadable slot could make an outdated record the last of its kind.
LogCursor EventLog::find_replay_cursor() const {
  LogCursor cursor = find_cursor_after({});
  SectorBuffer buffer;
  for (uint64_t position = cursor.position; position + ring_.capacity / 2 < ring_.end_position; ++position) {
    if (std::optional<LogSlot> slot;
        !load_sector(get_slot_offset(position), buffer) && !read_slot(position, slot)) {
      cursor.position = position + 1;
    }
  }
  return cursor;
}

std::optional<Record> EventLog::read_required_record(LogCursor& cursor, SectorBuffer* buffer) const {
  const std::optional<Record> record = read_next(cursor, buffer);
  if (!record && has_read_failed(cursor)) {
    report_failed_read(get_slot_offset(cursor.position), kLogSlotSize);
  }
  return record;
}

void EventLog::acknowledge(const LogCursor& cursor) {
  if (cursor.position <= ring_.acknowledged.position ||
      !check_invariant(cursor.position <= ring_.end_position, cursor.position, ring_.end_position)) {
    return;
  }
  ring_.acknowledged = cursor;
  ring_.acknowledged_checkpoint.write_key(ring_.disk, cursor.previous_key);
}

void EventLog::release_records(RecordKey key) {
  ring_.receipt_key = std::max(ring_.receipt_key, key);
  if (ring_.lacks_checkpoint) {
    ring_.lacks_checkpoint = false;
    acknowledge(find_cursor_after(std::min(key, last_key_)));
  }
  const LogCursor cursor =
      key < ring_.acknowledged.previous_key ? find_cursor_after(key) : ring_.acknowledged;
  if (cursor.position > ring_.released_position && cursor.position <= ring_.acknowledged.position) {
    ring_.released_position = cursor.position;
    is_full_ = false;
    ring_.released_checkpoint.write_key(ring_.disk, cursor.previous_key);
  }
}

}  // namespace stormmesh

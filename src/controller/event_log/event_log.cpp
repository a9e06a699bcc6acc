#include "controller/event_log/event_log.h"

#include <algorithm>

#include "controller/event_log/disk_layout.h"
#include "protocol/checksum.h"
#include "protocol/planted_bug.h"
#include "protocol/wire.h"

namespace stormmesh {
namespace {

// Scans end after this many slots without a record: a damaged 4 KiB page and one torn group.
constexpr uint32_t kMaxDamagedSlotCount = 160;

// The header holds the acknowledged key twice, written in turn, so that a torn write leaves an older one.
constexpr uint32_t kCheckpointSeed = 0x41434B01;  // "ACK", version 1.
constexpr uint8_t kCheckpointCount = 2;
using Checkpoint = std::array<uint8_t, kChecksumSize + sizeof(RecordKey)>;

constexpr uint64_t get_checkpoint_offset(uint8_t index) {
  return kLogHeaderOffset + index * sizeof(Checkpoint);
}

}  // namespace

EventLog::EventLog(const SiteConfig& config, Disk& disk, uint32_t epoch, RecordKey synced_key)
    : capacity_(config.log.record_capacity),
      next_key_{epoch, 1},
      disk_(disk),
      offset_(get_log_offset(config.log)),
      synced_key_at_boot_(synced_key) {}

void EventLog::open(const Sample& sample) {
  is_recovered_ = is_recovered_ || recover();
  if (!is_recovered_ || get_free_count() == 0) {
    return;
  }
  // The I/O module is not on the disk, so its keys expose a rollback. A command may have reached it from a
  // cycle that did not live to store the synced key.
  const bool has_lost_records = synced_key_at_boot_ > get_last_key() ||
                                std::ranges::any_of(sample.actuators, [&](const ActuatorReading& actuator) {
                                  return actuator.last_key > get_last_key();
                                });
  is_open_ = true;
  append({{}, sample.time_ms, RecordKind::kBoot, has_lost_records, 0, 0, pack_key(get_last_key())});
  commit();
}

bool EventLog::recover() {
  // A killed process may have left unsynced records, and the boot record will assert that they are durable.
  if (!disk_.reserve(offset_ + capacity_ * uint64_t{kLogSlotSize}) || !disk_.sync() || !find_end()) {
    return false;
  }
  acknowledged_ = find_cursor_after(std::min(read_acknowledged_key(), get_last_key()));
  return true;
}

// The newest lap starts at slot 0, and keys rise along it. A record after a hole counts only if it starts a
// group: otherwise it survived a torn write, and neither it nor the hole was ever reported durable.
bool EventLog::find_end() {
  end_ = {capacity_, {}};
  const uint64_t lap_end = 2 * uint64_t{capacity_};
  for (uint64_t position = capacity_; position < std::min(lap_end, end_.position + kMaxDamagedSlotCount);
       ++position) {
    std::optional<LogSlot> slot;
    if (!read_slot(position, slot)) {
      return false;
    }
    if (slot && slot->record.key > end_.previous_key &&
        (slot->starts_group || slot->record.key == get_next_key(end_.previous_key))) {
      end_ = {position + 1, slot->record.key};
    }
  }
  return true;
}

RecordKey EventLog::read_acknowledged_key() const {
  RecordKey key;
  for (uint8_t index = 0; index < kCheckpointCount; ++index) {
    Checkpoint checkpoint;
    if (disk_.read(get_checkpoint_offset(index), checkpoint) &&
        is_block_intact(checkpoint, kCheckpointSeed)) {
      key = std::max(key, WireReader(std::span(checkpoint).subspan<kChecksumSize>()).read<RecordKey>());
    }
  }
  return key;
}

std::optional<RecordKey> EventLog::append(const Record& record) {
  if (is_bug_planted("overwrite_unacknowledged") && get_backlog_count() - buffered_count_ > 3) {
    acknowledged_.position = end_.position - 3;
  }
  // A group does not wrap, so slot 0 always starts one.
  const bool is_group_full = buffered_count_ == kMaxGroupCount ||
                             (buffered_count_ > 0 && (end_.position + buffered_count_) % capacity_ == 0);
  if (!is_open_ || get_free_count() == 0 || (is_group_full && !write_buffer())) {
    return std::nullopt;
  }
  LogSlot slot{record, buffered_count_ == 0};
  slot.record.key = next_key_;
  encode_log_slot(slot, std::span(buffer_).subspan(buffered_count_ * kLogSlotSize).first<kLogSlotSize>());
  ++buffered_count_;
  next_key_ = get_next_key(next_key_);
  return slot.record.key;
}

// A failed sync may have dropped the written pages, so each attempt writes the whole group again.
bool EventLog::write_buffer() {
  has_failed_ = !disk_.write(get_slot_offset(end_.position),
                             std::span(buffer_).first(buffered_count_ * kLogSlotSize)) ||
                !(is_bug_planted("skip_sync") || disk_.sync());
  if (!has_failed_) {
    end_ = {end_.position + buffered_count_, {next_key_.epoch, next_key_.sequence - 1}};
    buffered_count_ = 0;
  }
  return !has_failed_;
}

bool EventLog::read_slot(uint64_t position, std::optional<LogSlot>& slot) const {
  std::array<uint8_t, kLogSlotSize> bytes;
  if (!disk_.read(get_slot_offset(position), bytes)) {
    return false;
  }
  slot = repair_log_slot(bytes);
  return true;
}

std::optional<Record> EventLog::read_next(LogCursor& cursor) const {
  // A cursor that was moved back for a refill does not hold back the writer, which may have passed it.
  uint64_t position =
      std::max(cursor.position, std::min(acknowledged_.position, end_.position + kMaxGroupCount - capacity_));
  if (is_bug_planted("overwrite_unacknowledged")) {
    position = std::max(position, acknowledged_.position);
  }
  for (; position < end_.position; ++position) {
    std::optional<LogSlot> slot;
    if (!read_slot(position, slot)) {
      return std::nullopt;
    }
    if (slot && slot->record.key > cursor.previous_key && slot->record.key <= get_last_key()) {
      cursor = {position + 1, slot->record.key};
      return slot->record;
    }
  }
  cursor.position = end_.position;
  return std::nullopt;
}

LogCursor EventLog::find_cursor_after(RecordKey key) const {
  LogCursor cursor{end_.position, key};
  RecordKey later_key = get_next_key(get_last_key());
  for (uint64_t position = end_.position;
       position > end_.position - capacity_ && cursor.position - position < kMaxDamagedSlotCount;) {
    std::optional<LogSlot> slot;
    // An unreadable slot may hold a record, so the cursor must not be left after it.
    if (!read_slot(--position, slot)) {
      cursor.position = position;
    } else if (slot && slot->record.key <= key) {
      break;
    } else if (slot && slot->record.key < later_key) {
      cursor.position = position;
      later_key = slot->record.key;
    }
  }
  return cursor;
}

void EventLog::acknowledge(const LogCursor& cursor) {
  if (cursor.position <= acknowledged_.position) {
    return;
  }
  acknowledged_ = cursor;
  Checkpoint checkpoint;
  WireWriter{std::span(checkpoint).subspan<kChecksumSize>()}.write(cursor.previous_key);
  seal_block(checkpoint, kCheckpointSeed);
  // Neither a failure nor the missing sync matters: an older checkpoint only uploads some records twice.
  disk_.write(get_checkpoint_offset(checkpoint_index_), checkpoint);
  checkpoint_index_ = (checkpoint_index_ + 1) % kCheckpointCount;
}

}  // namespace stormmesh

// P2: a site's write-ahead log, a preallocated ring of checksummed records.
//
// Fault model: power loss drops, tears or reorders the writes since the last sync; the disk may come back
// empty or old; bits may flip; any call to the disk may fail.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>

#include "core/controller/arena.h"
#include "core/controller/event_log/disk_layout.h"
#include "core/controller/event_log/key_checkpoint.h"
#include "core/controller/platform.h"
#include "core/protocol/record.h"
#include "core/protocol/site_config.h"

namespace stormmesh {

// A point between two records. Positions count slots and do not wrap; they mean nothing after a reboot.
struct LogCursor {
  uint64_t position = 0;   // Of the record after the point.
  RecordKey previous_key;  // Of the record before it.
};

// The sector that a scan of the ring has read last. Nothing may be committed during that scan.
struct SectorBuffer {
  uint64_t offset = UINT64_MAX;
  std::array<uint8_t, kSectorSize> bytes;
};

class EventLog {
 public:
  // `epoch` comes from the hardware boot counter and starts at 1. `synced_key` is the last value of
  // get_last_key() that an earlier boot stored in the I/O module.
  EventLog(const SiteConfig& config, Arena& arena, Disk& disk, uint32_t epoch, RecordKey synced_key = {});

  // Call first in every cycle. The first call that succeeds recovers the ring and commits the boot record.
  void handle_sample(const Sample& sample) {
    if (!is_open_) {
      open(sample);
    }
  }

  // For a site that has been removed, and may be cut off for good once its log is delivered: nothing is
  // appended after a kFinal record, not even by a later boot. Call it before that boot's first sample.
  void close_at_final_record() { closes_at_final_record_ = true; }

  // Buffers `record` under the next key. nullopt if the ring is full, the disk has failed or the log is
  // closed.
  std::optional<RecordKey> append(const Record& record);

  // Makes every appended record durable with one write and one sync. After a failure the records stay
  // buffered and the next call tries again.
  bool commit() { return buffered_count_ == 0 ? is_open_ : write_buffer(); }

  // Ends this epoch with a durable kShutdown record, unless it has a kFinal one. Append nothing afterwards.
  // Its `amount` is `clock_step_ms`: by how much the wall clock was set during this boot.
  void log_shutdown(int64_t time_ms, int64_t clock_step_ms = 0) {
    if (!has_final_record_) {
      append({{}, time_ms, RecordKind::kShutdown, 0, 0, 0, clock_step_ms});
    }
    commit();
  }

  // False if a command could not be logged now. The controller then stops its heartbeat.
  bool is_healthy() const { return is_open_ && !has_failed_ && !is_full_; }
  // This boot has had to do without a part of the ring, or a copy of the superblock.
  bool has_bad_sector() const { return has_bad_sector_; }
  // The ring can be read. A full ring is recovered and uploaded before it has space for the boot record.
  bool is_recovered() const { return is_recovered_; }
  // The `detail` of this boot's kBoot record, from when the ring is_recovered.
  bool has_lost_records() const { return has_lost_records_; }
  // Every record is acknowledged.
  bool is_drained() const { return is_open_ && get_backlog_count() == 0; }
  uint32_t get_backlog_count() const {
    return ring_.end_position - ring_.acknowledged.position + buffered_count_;
  }
  uint32_t get_free_count() const {
    return ring_.capacity - (ring_.end_position - ring_.released_position + buffered_count_);
  }
  uint32_t get_capacity() const { return ring_.capacity; }
  // Of the last durable record.
  RecordKey get_last_key() const { return last_key_; }
  // Of the record that is appended next.
  RecordKey get_next_append_key() const { return ring_.next_key; }

  const LogCursor& get_acknowledged_cursor() const { return ring_.acknowledged; }
  uint32_t count_records_after(const LogCursor& cursor) const {
    return cursor.previous_key == last_key_ ? 0 : ring_.end_position - cursor.position;
  }
  // Reads the durable record after `cursor`, skipping damaged slots, and advances `cursor` past it.
  // After a failed read it returns nullopt, and leaves `cursor` at that slot for another attempt.
  std::optional<Record> read_next(LogCursor& cursor, SectorBuffer* buffer = nullptr) const;
  // The same for a boot that restores state from its log. A failed read calls report_failed_read.
  std::optional<Record> read_required_record(LogCursor& cursor, SectorBuffer* buffer = nullptr) const;
  // After a failed read at `cursor`: moves it to the next readable record, as if that record's predecessor
  // had been read. Returns false, and leaves `cursor`, if there is none.
  bool skip_unreadable_slots(LogCursor& cursor) const;
  // Whether the last read_next with `cursor`, which returned nullopt, failed before the end of the log.
  bool has_read_failed(const LogCursor& cursor) const { return cursor.position != ring_.end_position; }
  // The point before the oldest record, or after the last unreadable slot in the older half of the ring.
  LogCursor find_replay_cursor() const;
  // The point before the oldest record in the ring whose key exceeds `key`.
  LogCursor find_cursor_after(RecordKey key) const;
  // A boot that could not read the ring's last slots has continued behind them, and its boot record does not
  // name their records. These three functions give those records, of the last such boot.
  bool has_hidden_slots() const { return ring_.hidden.position < ring_.hidden_end.position; }
  // The next one after `cursor`, as read_next. `cursor` starts as get_hidden_cursor(), and may be stored
  // there.
  std::optional<Record> read_hidden_record(LogCursor& cursor) const;
  LogCursor& get_hidden_cursor() { return ring_.hidden; }
  // Makes them give the records after `start` and before the key of `end`, unless they have others to give.
  // Each later boot gives them again, until the ring has lapped them or its own call replaces them.
  void hide_slots(const LogCursor& start, const LogCursor& end);
  // Notes that the next hop has reported the records before `cursor` committed, so that a reboot does not
  // upload them again. A relay may lie, so this frees nothing.
  void acknowledge(const LogCursor& cursor);
  // For an authentic receipt: allows the acknowledged records up to `key` to be overwritten. They stay
  // readable until the ring wraps.
  void release_records(RecordKey key);
  // Enough acknowledged records wait for their release to be worth a receipt, or the last ones of a closed
  // log do, or only a receipt can tell which records are released.
  bool needs_receipt() const {
    return ring_.acknowledged.position - ring_.released_position >=
               std::min(kMaxUnreleasedCount, ring_.capacity / 16) ||
           (has_final_record_ && is_drained() && !is_delivered()) || ring_.lacks_checkpoint;
  }
  // The highest key of this boot's receipts.
  RecordKey get_receipt_key() const { return ring_.receipt_key; }
  // The log has its kFinal record, and the historian's own receipt covers every record.
  bool is_delivered() const { return has_final_record_ && is_drained() && ring_.receipt_key == last_key_; }

 private:
  // The most records in one write, and so the most that one power loss can tear.
  static constexpr uint32_t kMaxGroupCount = 32;
  // Half of the records that commissioning adds to every ring beyond its week.
  static constexpr uint32_t kMaxUnreleasedCount = 512;

  // What a cycle that logs nothing does not touch.
  struct Ring {
    Ring(const SiteConfig& config, Disk& site_disk, uint32_t epoch, RecordKey synced_key);

    Disk& disk;
    uint64_t end_position = 0;
    uint64_t released_position = 0;  // At most that of `acknowledged`.
    LogCursor acknowledged;
    LogCursor hidden;      // Before the first hidden record that has not been exported.
    LogCursor hidden_end;  // After the boot record that hides them.
    RecordKey next_key;
    RecordKey synced_key_at_boot;
    RecordKey receipt_key;
    uint32_t offset;
    uint32_t capacity;
    KeyCheckpoint released_checkpoint{0};
    KeyCheckpoint acknowledged_checkpoint{1};
    uint8_t failed_scan_count = 0;
    bool lacks_checkpoint : 1 = false;    // One was unreadable, and no receipt has replaced it.
    bool has_skipped_slots : 1 = false;   // This boot's records follow unreadable slots.
    bool has_restored_range : 1 = false;  // `hidden` is from an earlier boot's hide_slots.
    std::array<uint8_t, kMaxGroupCount * kLogSlotSize> buffer;
  };

  void open(const Sample& sample);
  bool recover();
  bool find_end(RecordKey acknowledged_key);
  bool is_slot_stale(uint64_t position, RecordKey key, const Record& later_record) const;
  uint32_t count_empty_slots(uint32_t first_index);
  void note_hidden_slots(uint64_t boot_position, RecordKey boot_key, RecordKey named_key);
  void restore_hidden_slots();
  uint32_t get_max_skipped_count() const;
  bool probe_slot(uint64_t position, bool tests_write);
  bool skip_bad_slots(bool tests_writes);
  bool write_group();
  bool write_buffer();
  uint64_t get_slot_offset(uint64_t position) const {
    return ring_.offset + position % ring_.capacity * kLogSlotSize;
  }
  // False if the disk fails. `slot` is empty if the bytes hold no record.
  bool read_slot(uint64_t position, std::optional<LogSlot>& slot, SectorBuffer* buffer = nullptr) const;
  // False if the sector of `offset` cannot be read whole, although some of its slots may be.
  bool load_sector(uint64_t offset, SectorBuffer& buffer) const;

  Ring& ring_;
  RecordKey last_key_;
  bool is_open_ = false;  // The boot record has been appended.
  bool is_recovered_ = false;
  bool has_lost_records_ = false;
  bool has_failed_ = false;
  bool is_full_ = false;
  bool has_bad_sector_ : 1 = false;
  bool has_final_record_ : 1 = false;
  bool closes_at_final_record_ : 1 = false;
  uint8_t buffered_count_ = 0;
};

}  // namespace stormmesh

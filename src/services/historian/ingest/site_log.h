// P2, P3: puts one site's records in order, stores each once, and derives spill volumes.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "core/protocol/upload_item.h"
#include "services/historian/meters/site_meters.h"
#include "services/historian/store/record_store.h"

namespace stormmesh {

// What one commit added to a site's log, for those who act on it.
struct LogChanges {
  std::vector<Record> order_records;  // Of kOrder, kOrderCopy and kOrderState.
  std::vector<uint16_t> read_totalisers;
  std::vector<KeyRange> stored_ranges;
  std::vector<RecordKey> outage_spill_keys;  // Of the readings that book water which no site saw spill.
  bool has_changed_gaps = false;
};

class SiteLog {
 public:
  // Resumes from `store`. `ledgers` has the stored state of each totaliser.
  SiteLog(SiteIndex site, RecordStore& store, std::vector<MeterLedger> ledgers, uint32_t final_epoch);

  void add_record(Record record);
  void add_absence(const Absence& absence);
  // A retired site sends nothing more, so gaps stand for its holes and for the end of a log that it did not
  // close. `has_end_gap` says whether the store has that last gap. Returns whether store_records has work.
  bool set_retired(bool is_retired, bool has_end_gap);
  // See CatalogueSite::is_log_open.
  void set_open(bool is_open) { is_open_ = is_open; }

  // Appends to `store` what has been added since the last call. The caller flushes it.
  LogChanges store_records(RecordStore& store);

  RecordKey get_last_key() const { return last_key_; }
  // Held records count too.
  uint32_t get_last_epoch() const { return held_.empty() ? last_key_.epoch : held_.back().key.epoch; }
  SiteMeters& get_meters() { return meters_; }
  const std::vector<MeterLedger>& get_ledgers() const { return meters_.get_ledgers(); }
  // The last epoch that has shown its kFinal record.
  uint32_t get_final_epoch() const { return final_epoch_; }
  bool is_complete() const {
    return !is_open_ && final_epoch_ != 0 && final_epoch_ == last_key_.epoch && held_.empty();
  }

  // Among the stored and the held records.
  std::optional<Record> find_record(RecordKey key, RecordStore& store) const;

  // These serve the Replicator, which seldom needs a record that is not among the recent ones in memory.
  // `key` is one of the stored keys.
  Record read_record(RecordKey key, RecordStore& store) const;
  // Forgets the records from before the last call.
  void rotate_recent_records();

 private:
  void remove_duplicates(RecordStore& store);
  void store_late_copies(RecordStore& store, LogChanges& changes);
  void store_in_order(RecordStore& store, LogChanges& changes);
  void invalidate_gaps(RecordStore& store);
  void store_record(const Record& record, int64_t volume_ml, RecordStore& store, LogChanges& changes);
  bool needs_end_gap() const;
  bool is_absent_before(RecordKey key) const;

  SiteIndex site_;
  RecordKey last_key_;
  uint32_t final_epoch_;
  bool is_retired_ = false;
  bool is_open_ = false;
  bool has_end_gap_ = false;
  bool has_stale_gaps_ = false;
  std::vector<Record> added_;
  std::vector<Record> held_;  // Durable, sorted, and after a hole that may yet be filled.
  std::vector<Absence> absences_;
  SiteMeters meters_;
  std::vector<Record> recent_;  // With consecutive keys.
  size_t new_count_ = 0;        // Of the records stored since the last rotation.
};

}  // namespace stormmesh

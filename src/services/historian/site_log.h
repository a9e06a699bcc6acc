// P2, P3: puts one site's records in order, stores each once, and derives spill volumes.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "core/protocol/meter_ledger.h"
#include "core/protocol/step_retractor.h"
#include "core/protocol/upload_item.h"
#include "services/historian/meter_fingerprints.h"
#include "services/historian/reading_spans.h"
#include "services/historian/record_store.h"

namespace stormmesh {

// What one commit added to a site's log, for those who act on it.
struct LogChanges {
  std::vector<Record> order_records;  // Of kOrder, kOrderCopy and kOrderState.
  std::vector<uint16_t> read_totalisers;
  std::vector<KeyRange> stored_ranges;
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
  // After a repair has removed or added rows.
  void invalidate_volumes() { has_stale_volumes_ = true; }
  // Those of all totalisers that are linked with `source`, which is of this site, if there are several.
  void set_reading_spans(const ReadingSource& source, const std::vector<ReadingSpan>& spans) {
    reading_spans_[source.index] = {source, spans};
  }

  // Appends to `store` what has been added since the last call. The caller flushes it.
  LogChanges store_records(RecordStore& store);
  // Call when the ledgers are final for a commit. What a later one takes off a total counts as retracted.
  void save_booked_totals();

  RecordKey get_last_key() const { return last_key_; }
  // Held records count too.
  uint32_t get_last_epoch() const { return held_.empty() ? last_key_.epoch : held_.back().key.epoch; }
  const std::vector<MeterLedger>& get_ledgers() const { return ledgers_; }
  // The last epoch that has shown its kFinal record.
  uint32_t get_final_epoch() const { return final_epoch_; }
  bool is_complete() const {
    return !is_open_ && final_epoch_ != 0 && final_epoch_ == last_key_.epoch && held_.empty();
  }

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
  void store_record(const Record& record, RecordStore& store, LogChanges& changes);
  bool needs_end_gap() const;
  bool is_absent_before(RecordKey key) const;
  bool has_suspect_meter() const;
  int64_t take_volume_ml(const Record& record);
  void derive_volumes(RecordStore& store, LogChanges& changes);

  SiteIndex site_;
  RecordKey last_key_;
  uint32_t final_epoch_;
  bool is_retired_ = false;
  bool is_open_ = false;
  bool has_end_gap_ = false;
  bool has_stale_gaps_ = false;
  bool has_stale_volumes_ = false;
  std::vector<Record> added_;
  std::vector<Record> held_;  // Durable, sorted, and after a hole that may yet be filled.
  std::vector<Absence> absences_;
  MeterFingerprints fingerprints_;
  std::vector<MeterLedger> ledgers_;
  std::vector<int64_t> booked_totals_ml_;  // `total_ml` plus `retracted_ml` of each, at the last commit.
  std::vector<StepRetractor> retractors_;  // Of each ledger.
  std::vector<RecordKey> retracted_keys_;  // Whose volumes the store still has.
  std::map<uint16_t, std::pair<ReadingSource, std::vector<ReadingSpan>>> reading_spans_;
  std::vector<Record> recent_;  // With consecutive keys.
  size_t new_count_ = 0;        // Of the records stored since the last rotation.
};

}  // namespace stormmesh

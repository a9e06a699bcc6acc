// P3: the ledgers of one site's totalisers, which take its records as they are stored.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <vector>

#include "services/historian/meters/meter_replay.h"
#include "services/historian/store/record_store.h"

namespace stormmesh {

// A site's ledgers have a checkpoint in each period of this length.
inline constexpr int64_t kCheckpointPeriodMs = 7 * 86'400'000LL;

// The earliest of the records that a commit has added to a site's log.
struct LogChange {
  RecordKey key = kMaxRecordKey;
  int64_t time_ms = INT64_MAX;
  bool needs_checkpoint = false;
};

class SiteMeters {
 public:
  // `ledgers` has the stored state of each totaliser.
  SiteMeters(SiteIndex site, RecordStore& store, std::vector<MeterLedger> ledgers);

  // Returns the stored volume of the record that follows the one with `previous_key`.
  int64_t add_record(RecordKey previous_key, const Record& record);
  // For a record that fills a hole. Its volume is 0 until the replay.
  void add_late_record(const Record& record);
  // After a repair has removed or added rows from `first_record` on, or at any key if it is empty.
  void invalidate_volumes(const std::optional<Record>& first_record);

  const std::vector<MeterLedger>& get_ledgers() const { return ledgers_; }
  const LogChange& get_change() const { return change_; }
  // The indices of the totalisers whose volumes need a replay. Forgets them.
  std::set<uint16_t> take_stale_indices() { return std::exchange(stale_indices_, {}); }
  // By totaliser index: their `records` and `checkpoints` from `first_key` on.
  std::vector<TotaliserLog> read_logs(RecordStore& store, RecordKey first_key) const;
  // What this takes off the total of the last commit counts as retracted.
  void replace_ledger(uint16_t index, MeterLedger ledger);
  // Call when the ledgers are final for a commit.
  void finish_commit();

 private:
  void add_change(const Record& record);
  void mark_all_stale();
  int64_t get_checkpoint_period(const Record& record) const;

  SiteIndex site_;
  Record boot_;                               // The last kBoot record.
  std::optional<int64_t> checkpoint_period_;  // Of the last record.
  LogChange change_;
  std::vector<MeterLedger> ledgers_;
  std::vector<int64_t> booked_totals_ml_;  // `total_ml` plus `retracted_ml` of each, at the last commit.
  std::set<uint16_t> stale_indices_;
  std::set<uint16_t> migrated_indices_;  // The state of these is replayed at their next record.
};

}  // namespace stormmesh

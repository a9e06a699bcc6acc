// P3: the ledgers of one site's totalisers, which take its records as they are stored.
#pragma once

#include <cstdint>
#include <set>
#include <vector>

#include "services/historian/meters/meter_replay.h"
#include "services/historian/record_store.h"

namespace stormmesh {

class SiteMeters {
 public:
  // `ledgers` has the stored state of each totaliser.
  SiteMeters(SiteIndex site, RecordStore& store, std::vector<MeterLedger> ledgers);

  // Returns the stored volume of the record that follows the one with `previous_key`.
  int64_t add_record(RecordKey previous_key, const Record& record);
  // For a record that fills a hole. Its volume is 0 until the replay.
  void add_late_record(const Record& record);
  // After a repair has removed or added rows.
  void invalidate_volumes();

  const std::vector<MeterLedger>& get_ledgers() const { return ledgers_; }
  // The indices of the totalisers whose volumes need a replay. Forgets them.
  std::set<uint16_t> take_stale_indices() { return std::exchange(stale_indices_, {}); }
  // By totaliser index, with the present ledgers. Scans the site's log.
  std::vector<TotaliserLog> read_logs(RecordStore& store) const;
  // What this takes off the total of the last commit counts as retracted.
  void replace_ledger(uint16_t index, MeterLedger ledger);
  // Call when the ledgers are final for a commit.
  void save_booked_totals();

 private:
  SiteIndex site_;
  Record boot_;  // The last kBoot record.
  std::vector<MeterLedger> ledgers_;
  std::vector<int64_t> booked_totals_ml_;  // `total_ml` plus `retracted_ml` of each, at the last commit.
  std::set<uint16_t> stale_indices_;
  std::set<uint16_t> migrated_indices_;  // The state of these is replayed at their next record.
};

}  // namespace stormmesh

// Each totaliser's MeterLedger in the store, so that a restart need not read the records again, and its
// checkpoints, so that a replay need not read them all.
#pragma once

#include <span>
#include <vector>

#include "services/historian/meters/meter_ledger.h"
#include "services/historian/store/catalogue.h"
#include "services/historian/store/database.h"

namespace stormmesh {

// By site and totaliser index.
std::vector<std::vector<MeterLedger>> read_meter_ledgers(Database& database);

class MeterTable {
 public:
  explicit MeterTable(Database& database);

  // Call in the transaction that stores the records behind `ledger`.
  void write_ledger(SiteIndex site, uint16_t totaliser_index, const MeterLedger& ledger);
  // The last intact one within both bounds, or the default.
  MeterCheckpoint find_checkpoint(TotaliserId id, RecordKey max_key, int64_t max_time_ms);
  // Of those after `start_key`.
  void replace_checkpoints(TotaliserId id, RecordKey start_key, std::span<const MeterCheckpoint> checkpoints);

 private:
  Database& database_;
  Catalogue catalogue_;  // As stored.
  Statement update_total_;
  Statement upsert_ledger_;
};

}  // namespace stormmesh

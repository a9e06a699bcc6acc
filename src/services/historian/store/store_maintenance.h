// The bounded work that each commit of a historian with readers does on the older history: it verifies rows,
// packs records, thins levels and ends misdated shelvings.
#pragma once

#include <cstdint>
#include <span>

#include "services/historian/integrity/record_repair.h"
#include "services/historian/integrity/record_scrubber.h"
#include "services/historian/integrity/row_scrubber.h"
#include "services/historian/store/alarm_actions.h"
#include "services/historian/store/level_thinner.h"

namespace stormmesh {

class StoreMaintenance {
 public:
  // `first_site` should differ between boots. The scrubber starts after the last of `repaired_sites`, if any
  // has changed, because more damage is likeliest there.
  StoreMaintenance(Database& database, LevelTable& levels, LevelRetention retention, size_t site_count,
                   SiteIndex first_site, std::span<const RepairedSite> repaired_sites);

  // In a transaction, after `store` has been flushed. Throws DamagedRecordError or DamagedRowError.
  void run_next_step(int64_t now_ms, const RecordStore& store);

 private:
  Database& database_;
  size_t site_count_;
  SiteIndex packed_site_;  // The next one.
  RecordScrubber record_scrubber_;
  RowScrubber small_table_scrubber_;
  RowScrubber level_scrubber_;
  LevelThinner level_thinner_;
  FutureShelvingMonitor shelving_monitor_;
};

}  // namespace stormmesh

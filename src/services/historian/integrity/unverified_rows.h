// The records and levels that a store has held without a checksum. One that is computed later guards against
// later damage only, so the views show such a row with `is_verified` = 0 for good, in every copy of the
// store.
#pragma once

#include <cstdint>

#include "services/historian/store/database.h"

namespace stormmesh {

// Writes belong in a transaction.
class UnverifiedRows {
 public:
  explicit UnverifiedRows(Database& database);

  void mark_record(SiteIndex site, RecordKey key) { insert_.run(site, key.epoch, key.sequence, "records"); }
  // The parameters are the key of `level_rows`.
  void mark_level(int64_t time_ms, int64_t site, int64_t asset_id) {
    insert_.run(site, time_ms, asset_id, "levels");
  }
  // Marks all that `source` has marked.
  void merge_marks(Database& source);
  // These mark all that `source` holds without a checksum.
  void mark_levels(Database& source);
  void mark_records(Database& source);

 private:
  Statement insert_;
};

}  // namespace stormmesh

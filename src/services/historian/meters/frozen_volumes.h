// P3: the volumes that a release before schema 7 booked, and that today's rules would not derive; see
// FrozenTotal. A migrated store lists them in a table, which passes to every other store. The records
// themselves pass without their volumes, before or after those rows.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "services/historian/meters/meter_replay.h"
#include "services/historian/store/database.h"
#include "services/historian/store/record_store.h"

namespace stormmesh {

class FrozenVolumes {
 public:
  explicit FrozenVolumes(Database& database);

  // Call when the table may have gained rows from a peer.
  void expect_new_rows() { has_new_rows_ = true; }

  // These belong in a commit's transaction.

  // A migrated site whose whole log has yet to be replayed, so that its volumes get listed. Forgets it.
  std::optional<SiteIndex> take_unlisted_site();
  // The stored records that do not have their listed volumes. Looks at each record once.
  std::vector<StoredRecord> take_differing_records(RecordStore& store);
  // Before a replay of `log`.
  void apply_volumes(TotaliserLog& log) const;
  // After it.
  void store_volumes(const TotaliserLog& log);

 private:
  using Key = std::pair<SiteIndex, RecordKey>;

  void read_new_rows();

  Database& database_;
  std::map<Key, int64_t> volumes_;  // As in stored_volume.h.
  std::set<Key> unchecked_keys_;
  std::vector<SiteIndex> unlisted_sites_;
  bool has_new_rows_ = true;
};

}  // namespace stormmesh

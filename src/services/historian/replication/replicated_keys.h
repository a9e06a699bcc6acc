// P2: publishes for each site the key up to which its stored records have replicas. A later record is
// provisional: readers see it, marked, but it may be lost together with this store.
#pragma once

#include <cstdint>
#include <functional>
#include <set>
#include <vector>

#include "services/historian/historian.h"
#include "services/historian/store/record_store.h"

namespace stormmesh {

// By site. The default key if no record is known to have a replica.
std::vector<RecordKey> read_replicated_keys(Database& database, size_t site_count);

class ReplicatedKeys {
 public:
  // The commit that stands for all those of earlier boots.
  static constexpr uint64_t kFirstCommit = 1;

  // `store` outlives this object.
  ReplicatedKeys(Database& database, const RecordStore& store, size_t site_count);

  // Call for the records that a transaction stores. One that fills a gap lowers its site's key.
  void add_stored_range(const SiteKeyRange& range);
  // Gives the number `commit` to the ranges since the last call.
  void finish_commit(uint64_t commit);
  // `get_replicated_commit` gives the last commit that all the replicas of a site hold.
  void advance_keys(const std::function<uint64_t(SiteIndex)>& get_replicated_commit);
  // Call at the end of each transaction.
  void write_changed_keys();

 private:
  struct PendingKey {
    uint64_t commit = 0;
    RecordKey key;  // The site's last at that commit.
  };

  const RecordStore& store_;
  std::vector<RecordKey> keys_;                        // By site.
  std::vector<std::vector<PendingKey>> pending_keys_;  // By site, oldest first.
  std::vector<SiteIndex> stored_sites_;                // Since the last finish_commit.
  std::set<SiteIndex> changed_sites_;
  Statement upsert_;
};

}  // namespace stormmesh

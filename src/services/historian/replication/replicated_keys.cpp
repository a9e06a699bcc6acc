#include "services/historian/replication/replicated_keys.h"

#include <utility>

namespace stormmesh {
namespace {

// While replication stalls, later commits share the last entry.
constexpr size_t kMaxPendingCount = 16;

}  // namespace

std::vector<RecordKey> read_replicated_keys(Database& database, size_t site_count) {
  std::vector<RecordKey> keys(site_count);
  for (Statement query(database, "SELECT site_id, last_epoch, last_sequence FROM replicated_keys");
       query.step();) {
    if (const auto site = query.get<size_t>(0); site < site_count) {
      keys[site] = {query.get<uint32_t>(1), query.get<uint32_t>(2)};
    }
  }
  return keys;
}

ReplicatedKeys::ReplicatedKeys(Database& database, const RecordStore& store, size_t site_count)
    : store_(store),
      keys_(read_replicated_keys(database, site_count)),
      pending_keys_(site_count),
      upsert_(database,
              "INSERT INTO replicated_keys VALUES(?, ?, ?) ON CONFLICT(site_id) DO UPDATE SET last_epoch = "
              "excluded.last_epoch, last_sequence = excluded.last_sequence") {
  for (size_t site = 0; site < site_count; ++site) {
    if (keys_[site] != store.get_last_key(site)) {
      pending_keys_[site].push_back({kFirstCommit, store.get_last_key(site)});
    }
  }
}

void ReplicatedKeys::add_stored_range(const SiteKeyRange& range) {
  const auto& [site, keys] = range;
  const RecordKey previous_key{keys.first.epoch, keys.first.sequence - 1};
  if (keys_[site] > previous_key) {
    keys_[site] = previous_key;
    changed_sites_.insert(site);
  }
  std::erase_if(pending_keys_[site], [&](const PendingKey& pending) { return pending.key > previous_key; });
  stored_sites_.push_back(site);
}

void ReplicatedKeys::finish_commit(uint64_t commit) {
  for (const SiteIndex site : stored_sites_) {
    std::vector<PendingKey>& pending = pending_keys_[site];
    if (pending.size() == kMaxPendingCount) {
      pending.pop_back();
    }
    pending.push_back({commit, store_.get_last_key(site)});
  }
  stored_sites_.clear();
}

void ReplicatedKeys::advance_keys(const std::function<uint64_t(SiteIndex)>& get_replicated_commit) {
  for (size_t site = 0; site < pending_keys_.size(); ++site) {
    for (std::vector<PendingKey>& pending = pending_keys_[site];
         !pending.empty() && pending.front().commit <= get_replicated_commit(site);
         pending.erase(pending.begin())) {
      keys_[site] = pending.front().key;
      changed_sites_.insert(changed_sites_.end(), site);
    }
  }
}

void ReplicatedKeys::write_changed_keys() {
  for (const SiteIndex site : std::exchange(changed_sites_, {})) {
    upsert_.run(site, keys_[site].epoch, keys_[site].sequence);
  }
}

}  // namespace stormmesh

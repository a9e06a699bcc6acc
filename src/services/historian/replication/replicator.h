// P2: keeps the newest records of every site on two gateways as well, and reads those replicas back at each
// boot. So a recent record never depends on the historian's disk alone, whatever became of its site's. Older
// ones need a standby or a backup, and StoreMonitor asks for one in time.
//
// The gateways are told of a commit only once the replicas hold it, so the spools keep their copies until
// then.
#pragma once

#include <cstdint>
#include <functional>
#include <list>
#include <map>
#include <set>
#include <span>
#include <vector>

#include "services/historian/ingest/gateway_links.h"
#include "services/historian/replication/gateway_replica.h"
#include "services/historian/replication/replica_window.h"

namespace stormmesh {

class Archive;
struct ReplicaState;

class Replicator {
 public:
  // A call blocks until the writer thread has finished its commit.
  using ArchiveGetter = std::function<Archive&()>;

  Replicator(const Catalogue& catalogue, const HistorianOptions& options, GatewayLinks& links);

  // Call once the store has committed the items that `links` has marked. `ranges` are its new records.
  // Returns the number of the commit.
  uint64_t add_commit(int64_t now_ms, std::span<const SiteKeyRange> ranges);
  // The last commit that two replicas of `site` hold, or that of the only gateway. 0 if there is none.
  uint64_t get_replicated_commit(SiteIndex site) const;
  void handle_reply(int64_t now_ms, SiteIndex gateway, std::span<const uint8_t> reply);

  // The gateways whose replica has stopped answering since the last call.
  std::vector<SiteIndex> take_silent_gateways(int64_t now_ms);

  // Whether advance has anything to do.
  bool has_work(int64_t now_ms) const;
  // Whether the read of a replica waits for the next commit.
  bool has_full_batch() const;
  // Passes each item of a replica that the archive lacks to `restore_item`, and sends what the replicas lack.
  // Does not call `get_archive` while it only waits for replies.
  void advance(int64_t now_ms, const ArchiveGetter& get_archive,
               const GatewayLinks::ItemHandler& restore_item);

  // Whether a gateway that answers has yet to be read for the first time since the boot.
  bool is_reading() const { return is_reading_; }
  // Whether a replica that has not been read since the boot may have records that no other had.
  bool may_hold_unread_records(int64_t now_ms) const;
  // Whether a replica has shown that the store is older than its last commit, or a new one.
  bool has_found_lost_records() const { return has_found_lost_records_; }
  // Whether each site's replicas hold what the store had at the boot, and what has been restored since.
  bool has_complete_replicas() const;
  // For a gateway that has lost its disk, and will serve no read until it has been given an epoch.
  void skip_replica(SiteIndex gateway);
  // The highest in any replica. nullopt until at least one has been read, and the others have too or timed
  // out.
  std::optional<uint32_t> find_last_epoch(int64_t now_ms, SiteIndex site) const;
  // For a site of which no epoch is known. Returns true at most once, and only when the replicas hold
  // a reservation that counts as epoch 1 at every later boot. nullopt until then.
  std::optional<bool> claim_first_epoch(int64_t now_ms, SiteIndex site);
  // Returns whether the replicas hold a reservation of `epoch`, which counts as a known one at every later
  // boot.
  bool reserve_granted_epoch(int64_t now_ms, SiteIndex site, uint32_t epoch);

 private:
  struct Replica {
    GatewayReplica blocks;
    ReplicaInventory inventory;
    uint32_t session = blocks.get_session();
    uint32_t link_epoch = 0;
    bool is_first_session = true;
    bool is_available = true;
    bool was_silent = false;     // At the last take_silent_gateways.
    bool has_been_read = false;  // Since the boot.
    bool was_empty = true;       // When it was read.
    uint32_t restart_count = 0;  // Of its session, since it was last in step with the store.
    int64_t restart_ms = 0;      // Of the last.
    std::vector<SiteIndex> sites;
    uint64_t site_limit = UINT64_MAX;     // The window of each of `sites`, in records.
    std::optional<uint32_t> spare_index;  // Of the first block of the segment that is overwritten next.
    uint32_t eviction_count = 0;          // In this round.
    // A batch writes what the store had at one commit, and ends before the next starts.
    uint64_t batch_commit = 0;
    uint64_t synced_commit = 0;  // Of the last batch that ended, for all of `sites`.
    int64_t next_batch_ms = INT64_MIN;
    std::set<SiteIndex> changed_sites;          // Since `batch_commit`.
    std::set<SiteIndex> pending_sites;          // They may have records that it should hold and lacks.
    std::set<SiteIndex> pending_reservations;   // It lacks these of `reserved_epochs_`,
    std::set<SiteIndex> unsynced_reservations;  // and has yet to confirm these.

    // Whether it has been silent for `timeout_ms`, or keeps losing its blocks.
    bool has_failed(int64_t now_ms, int64_t timeout_ms) const;
  };

  using ReplicaGroup = std::vector<size_t>;  // The indices of the replicas of one site.

  Replica* find_replica(SiteIndex gateway);
  bool has_gateway_booted(const Replica& replica) const;
  void follow_gateway(int64_t now_ms, Replica& replica);
  void start_round(int64_t now_ms, Archive& archive);
  void send_backhaul_notices(std::span<const SiteIndex> gateways);
  void assign_sites(const Archive& archive);
  ReplicaGroup assign_site(SiteIndex site);
  void advance_batch(int64_t now_ms, Replica& replica) const;
  void acknowledge_commits(int64_t now_ms);
  void update_window(Replica& replica, const Archive& archive, ReplicaState& state) const;
  void read_blocks(Replica& replica, const ArchiveGetter& get_archive,
                   const GatewayLinks::ItemHandler& restore_item);
  bool is_reservation_durable(int64_t now_ms, SiteIndex site) const;
  void reserve_epoch(SiteIndex site, uint32_t epoch);
  std::set<SiteIndex> list_reserved_sites() const;
  uint32_t evict_segment(Replica& replica, const Archive& archive) const;
  void write_blocks(int64_t now_ms, Replica& replica, const ArchiveGetter& get_archive,
                    size_t max_block_count) const;
  void write_reservations(Replica& replica) const;

  const Catalogue& catalogue_;
  GatewayLinks& links_;
  uint64_t window_record_count_;       // Of one replica.
  std::vector<uint32_t> last_epochs_;  // By site, from the blocks that have been read.
  std::vector<Replica> replicas_;      // In the order of their gateways.
  // Of former gateways, until they have been read. They may have no backhaul, so no commit or epoch waits for
  // them.
  std::list<Replica> former_replicas_;
  std::map<SiteIndex, uint32_t> reserved_epochs_;  // The store has no record of such an epoch.
  std::set<SiteIndex> unclaimed_sites_;            // Those that this boot has reserved and not yet answered.
  std::vector<ReplicaGroup> site_groups_;          // By site.
  std::set<ReplicaGroup> groups_;                  // The distinct ones.
  uint64_t last_commit_ = 1;       // Counts the store's commits. The first stands for all earlier boots'.
  uint64_t restoring_commit_ = 0;  // By this one, the store has every item that was restored so far.
  size_t restored_count_ = 0;      // Of records, in the last advance.
  size_t notice_count_ = 0;
  int64_t next_round_ms_ = INT64_MAX;
  bool is_reading_ = true;
  bool has_found_lost_records_ = false;
  bool needs_assignment_ = true;
};

}  // namespace stormmesh

// P2: raises and clears the alarms about the history itself.
#pragma once

#include <cstdint>
#include <set>
#include <utility>
#include <vector>

#include "services/historian/store/record_store.h"
#include "services/historian/store/store_alarms.h"

namespace stormmesh {

// What the Replicator has found in its last round.
struct ReplicaState {
  std::vector<SiteIndex> failed_gateways;
  std::vector<KeySet> expiring_keys;  // By site, or empty: those beyond the newer half of the window.
};

class StoreMonitor {
 public:
  StoreMonitor(Database& database, size_t site_count, bool has_unmerged_store);

  const KeySet& get_damaged_keys(SiteIndex site) const { return damaged_keys_[site]; }
  void set_replica_state(ReplicaState state) { replica_state_ = std::move(state); }
  void set_peer_state(uint8_t silent_peer_bits, bool has_stalled_refill) {
    has_silent_peer_ = silent_peer_bits != 0;
    has_new_silent_peer_ |= (silent_peer_bits & ~std::exchange(silent_peer_bits_, silent_peer_bits)) != 0;
    // The alarm must be stored by the transaction that ends the phase `catching_up`.
    if (std::exchange(has_stalled_refill_, has_stalled_refill) != has_stalled_refill) {
      next_update_ms_ = INT64_MIN;
    }
  }
  // In a transaction.
  void update_alarms(int64_t now_ms, const RecordStore& store);

 private:
  using AlarmId = std::pair<StoreAlarmKind, SiteIndex>;

  std::set<AlarmId> list_due_alarms(const RecordStore& store);
  bool has_hole_before_window(const RecordStore& store, std::span<const KeySet> backup_keys);
  bool is_backup_needed(std::span<const KeySet> backup_keys);

  Database& database_;
  size_t site_count_;
  bool has_unmerged_store_;
  bool has_stalled_refill_ = false;
  bool has_new_silent_peer_ = false;  // Since the last update.
  uint8_t silent_peer_bits_ = 0;
  std::optional<bool> has_silent_peer_;  // Empty without peers.
  std::vector<KeySet> damaged_keys_;     // By site.
  std::set<AlarmId> active_alarms_;
  int64_t next_update_ms_ = INT64_MIN;
  std::optional<ReplicaState> replica_state_;  // Empty until the first round of this boot.
};

}  // namespace stormmesh

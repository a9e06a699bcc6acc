// P2: what a historian still lacks after its boot, site by site. An old disk cannot be told from a current
// one, so every boot catches up. A site's stage depends on no other site; see CatchUpStage.
//
// Orders stop waiting for a silent gateway or peer. Readers are told that history is missing until it has
// been copied, also across boots.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "services/historian/historian.h"
#include "services/historian/historian_reader.h"
#include "services/historian/orders/order_queue.h"
#include "services/historian/store/catalogue.h"
#include "services/historian/store/database.h"
#include "services/historian/store/status_table.h"

namespace stormmesh {

// A site's stored log, after a commit that changed the site.
struct LogProgress {
  RecordKey last_key;
  bool has_changed_gaps = false;
};

// How far the other historians' records have been copied; see PeerCopier. The vectors are by site, and the
// bits by historian.
struct PeerCopies {
  explicit PeerCopies(size_t site_count)
      : lacks_records(site_count), has_uncopied_peer(site_count), has_order_copies(site_count) {}

  std::vector<bool> lacks_records;      // Of a peer that is not silent.
  std::vector<bool> has_uncopied_peer;  // Silent or not.
  // Of a gateway: a peer had read its log, and this historian has all that the peer had.
  std::vector<bool> has_order_copies;
  bool lacks_rows = false;       // Levels or alarm actions.
  uint8_t due_peer_bits = 0;     // They may have history that this store lacked at the boot.
  uint8_t copied_peer_bits = 0;  // It has been copied since.
  uint8_t silent_peer_bits = 0;
  uint8_t current_peer_bits = 0;  // Their levels have been copied since the boot and their last silence.
};

class CatchUp {
 public:
  // `statuses` stores each site's stage.
  CatchUp(Database& database, const Catalogue& catalogue, StatusTable& statuses)
      : database_(database), catalogue_(catalogue), statuses_(statuses), peer_copies_(catalogue.size()) {}

  // Stores `lacking_sites` in a transaction of its own. Only the replicas can add to the logs of
  // `retired_sites`.
  void start(const HistorianOptions& options, const std::vector<SiteIndex>& lacking_sites,
             std::vector<SiteIndex> retired_sites);
  // The replicas of the gateways that answer have been read, and the next transaction stores the last of
  // their records.
  void finish_replicas() { lacks_replicas_ = false; }
  // Likewise; see Replicator::may_hold_unread_records.
  void set_unread_replicas(bool has_unread_replicas) { has_unread_replicas_ = has_unread_replicas; }
  // The next transaction stores the last of the records that `copies` counts.
  void set_peer_copies(PeerCopies copies);
  // No site sends a level twice, so only a copy from the peers proves that the store has the levels of the
  // time before a boot, or of a partition. Readers do not wait for that proof.
  bool may_lack_levels() const { return uncopied_peer_bits_ != 0; }
  // Whether a peer that is or has been silent may have history that the store lacks.
  bool has_stalled_copy() const {
    return (awaited_peer_bits_ != 0 && peer_copies_.silent_peer_bits != 0) ||
           (may_lack_levels() && !peer_copies_.lacks_rows);
  }

  // For each record that arrives and is not stored yet.
  void record_progress(int64_t now_ms, SiteIndex site, RecordKey key);

  // These three belong in the transaction that stores the records, in this order. StatusTable::store_rows
  // precedes the last.
  void update_site(int64_t now_ms, SiteIndex site, const LogProgress& log);
  void update_stages(OrderQueue& orders);
  void write_heartbeat(int64_t now_ms);

  bool is_heartbeat_due(int64_t now_ms) const;
  int64_t get_heartbeat_ms() const { return heartbeat_ms_; }

  // For orders. Readers see a lower one while the site has an open gap.
  CatchUpStage get_stage(SiteIndex site) const;
  bool lacks_gateway_log(SiteIndex site) const {
    return catalogue_[site].is_gateway && sites_.contains(site);
  }
  // Unlike lacks_gateway_log, false once the gateway's own log is stored, whatever else its stage awaits.
  bool lacks_gateway_copies(SiteIndex site) const {
    return (catalogue_[site].is_gateway && peer_copies_.lacks_records[site]) ||
           (lacks_gateway_log(site) && sites_.at(site).stage != CatchUpStage::kComplete &&
            !peer_copies_.has_order_copies[site]);
  }
  // As of the last heartbeat: whether a site is lacking that is not known to be unreachable, or history
  // that a replica or a peer may have.
  bool is_catching_up() const { return is_catching_up_; }
  // Whether the site has not reached `stage`, and is not known to be unreachable or unable to upload.
  bool awaits_site(int64_t now_ms, SiteIndex site, CatchUpStage stage = CatchUpStage::kComplete) const;
  bool reaches_gateway() const;
  // As awaits_site, for the log of any gateway, which holds the copies of all orders.
  bool awaits_gateways(int64_t now_ms) const;

 private:
  struct LackingSite {
    CatchUpStage stage = CatchUpStage::kUnknown;  // Without regard to the replicas.
    bool has_gap = false;                         // It has lost records, which a replica may still hold.
  };

  bool is_awaited(int64_t now_ms, SiteIndex site, int64_t min_wait_ms) const;
  bool has_all_copies(SiteIndex site) const;
  void close_gaps();
  void delete_site_row(std::string_view table, SiteIndex site);

  Database& database_;
  const Catalogue& catalogue_;
  StatusTable& statuses_;
  PeerCopies peer_copies_;
  std::map<SiteIndex, LackingSite> sites_;
  std::vector<SiteIndex> gateways_;
  std::vector<SiteIndex> retired_sites_;  // Until the replicas have been read.
  std::set<SiteIndex> open_gap_sites_;    // Each got a gap while it was lacking, until has_all_copies.
  bool lacks_replicas_ = true;
  bool has_unread_replicas_ = true;
  uint8_t peer_bits_ = 0;
  uint8_t awaited_peer_bits_ = 0;   // A copy of missing history has yet to end, also across boots.
  uint8_t uncopied_peer_bits_ = 0;  // See may_lack_levels.
  bool is_catching_up_ = false;
  int64_t heartbeat_ms_ = 0;
  int64_t progress_ms_ = 0;                 // When an awaited record last arrived, or a site first answered.
  std::optional<int64_t> first_status_ms_;  // When the first site answered this boot.
};

Completeness read_stored_completeness(Database& database);

}  // namespace stormmesh

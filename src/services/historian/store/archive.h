// The half of the historian that owns the database: it decodes items and stores them, a batch at a time.
#pragma once

#include <algorithm>
#include <cstdint>
#include <future>
#include <set>
#include <span>
#include <vector>

#include "services/historian/ingest/catch_up.h"
#include "services/historian/ingest/receipt_scheduler.h"
#include "services/historian/ingest/site_log.h"
#include "services/historian/integrity/store_monitor.h"
#include "services/historian/meters/meter_registry.h"
#include "services/historian/meters/meter_table.h"
#include "services/historian/orders/order_queue.h"
#include "services/historian/replication/replicated_keys.h"
#include "services/historian/store/catalogue.h"
#include "services/historian/store/level_horizon.h"
#include "services/historian/store/level_table.h"
#include "services/historian/store/status_table.h"
#include "services/historian/store/store_maintenance.h"

namespace stormmesh {

// Authentic, and without its tag.
struct ReceivedItem {
  uint8_t size = 0;
  ItemBuffer bytes{};
};

inline ReceivedItem make_received_item(std::span<const uint8_t> bytes) {
  ReceivedItem item{static_cast<uint8_t>(bytes.size())};
  std::ranges::copy(bytes, item.bytes.begin());
  return item;
}

class Archive {
 public:
  // Creates the database or resumes it.
  Archive(const StoreLocation& location, const Catalogue& catalogue, const HistorianOptions& options);

  // This and read_record throw DamagedRecordError or DamagedRowError. The next boot repairs the rows.
  // Makes `items` and `statuses` durable in one transaction. Ignores malformed ones.
  void store_items(int64_t now_ms, std::span<const ReceivedItem> items, const StatusBatch& statuses);

  // Brings back the orders whose rows were left out, as a refill of the records of `sites` would.
  void replay_order_records(int64_t now_ms, std::span<const SiteIndex> sites);

  // What store_items has stored since the last call.
  std::vector<SiteKeyRange> take_stored_ranges() { return std::exchange(stored_ranges_, {}); }
  const SiteLog& get_log(SiteIndex site) const { return sites_.at(site).log; }
  const KeySet& get_stored_keys(SiteIndex site) const { return store_.get_keys(site); }
  Record read_record(int64_t now_ms, SiteIndex site, RecordKey key);
  void rotate_recent_records(SiteIndex site) { sites_[site].log.rotate_recent_records(); }
  // That the site routes through, or kNoSite.
  const StatusTable& get_statuses() const { return statuses_; }
  ClockVote& get_clock_vote() { return statuses_.get_clock_vote(); }
  OrderQueue& get_orders() { return orders_; }
  CatchUp& get_catch_up() { return catch_up_; }
  ReceiptScheduler& get_receipts() { return receipts_; }
  ReplicatedKeys& get_replicated_keys() { return replicated_keys_; }
  StoreMonitor& get_monitor() { return monitor_; }
  FrozenVolumes& get_frozen_volumes() { return frozen_volumes_; }
  const std::optional<LevelHorizon>& get_level_horizon() const { return level_horizon_; }
  Database& get_database() { return database_; }

 private:
  struct SiteState {
    SiteLog log;
    std::optional<UploadProgress> progress;  // From a status in the batch.
    bool is_changed = false;
    std::set<RecordKey> urgent_copy_keys;  // The last key of each copy of which the batch has an urgent part.
    std::vector<int64_t> fault_times_ms;   // Of each ledger, before this commit.
  };

  struct DatedStatus {
    SiteIndex site = 0;
    int64_t site_ms = 0;  // Its own date.
    int64_t corrected_ms = 0;
    Status status;
  };

  void store_levels();
  void commit_items(int64_t now_ms, std::span<const ReceivedItem> items, const StatusBatch& statuses);
  SiteState& edit_site(SiteIndex index);
  void add_entry(int64_t now_ms, const ReceivedEntry& received);
  void decode_item(int64_t now_ms, const ReceivedItem& item);
  void decode_records(int64_t now_ms, const ItemHeader& header, WireReader& reader);
  void handle_held_copies(int64_t now_ms, SiteIndex index);
  RecordKey get_receipt_key(int64_t now_ms, SiteIndex site) const;
  void report_meter_steps(int64_t now_ms, SiteIndex index);
  void store_site(int64_t now_ms, SiteIndex index);

  std::future<std::map<ActuatorId, ActuatorOrders>> prefetched_orders_;  // Until `orders_` exists.
  Database database_;
  std::vector<RepairedSite> repaired_sites_;  // Until the first commit.
  int64_t repair_end_ms_;
  RecordStore store_;
  ReplicatedKeys replicated_keys_;
  StoreMonitor monitor_;
  // A simulation has none of these three: it ends within hours, and keeps a time series of its own.
  std::optional<LevelTable> levels_;
  std::optional<LevelHorizon> level_horizon_;
  std::optional<StoreMaintenance> maintenance_;
  StatusTable statuses_;
  MeterTable meters_;
  FrozenVolumes frozen_volumes_;
  MeterRegistry meter_registry_;
  OrderQueue orders_;
  CatchUp catch_up_;
  ReceiptScheduler receipts_;
  std::vector<SiteState> sites_;
  std::vector<DatedStatus> unstored_levels_;  // A corrected one waits while a peer's time is due.
  std::vector<SiteIndex> changed_sites_;
  std::vector<SiteKeyRange> stored_ranges_;
};

}  // namespace stormmesh

// Read-only queries on a historian's database, which may be in use by another process. Each call sees one
// committed state. Calls throw std::runtime_error when the database fails.
#pragma once

#include <array>
#include <cmath>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "core/protocol/status_entry.h"
#include "core/protocol/status_frame.h"
#include "services/historian/meters/meter_ledger.h"
#include "services/historian/orders/active_orders.h"
#include "services/historian/orders/stored_order.h"
#include "services/historian/store/alarm_actions.h"
#include "services/historian/store/catalogue.h"
#include "services/historian/store/record_table.h"
#include "services/historian/store/store_alarms.h"
#include "services/historian/store/store_location.h"

namespace stormmesh {

// The `detail` of a kGap record. Its key is the first missing one, and its `amount` the number of missing
// records, or 0 if it is open-ended and covers the rest of its epoch.
enum class GapCause : uint8_t {
  kLost,
  // A whole epoch is missing and nothing shows that it held a record. A controller that is killed before
  // its first sync leaves one with no damage to its disk.
  kEmptyEpoch,
};

// Two records with one key and different content: a violation of P2.
struct RecordConflict {
  SiteIndex site = 0;
  RecordKey key;
};

enum class Reachability : uint8_t {
  kReachable,
  kDown,    // It does not answer a reachable neighbour's polls: its controller or its radio has failed.
  kCutOff,  // A site on its route is down, so nothing is known of it.
  kSilent,  // Its readings are overdue, and no neighbour has reported a cause.
};

// What the historian knows of a site since its last boot. Each stage includes the earlier ones.
enum class CatchUpStage : uint8_t {
  kUnknown,      // All that is stored may be out of date.
  kReporting,    // A status that the site made after the boot has arrived: its level, positions and alarms.
  kOrdersKnown,  // So have its orders in force.
  kComplete,     // So has its log up to that status. Until then its totals are lower bounds.
};

// The last occurrence of an alarm that has ended.
struct ClearedAlarm {
  std::string alarm;
  int64_t raised_ms = 0;
  int64_t cleared_ms = 0;
};

struct SiteStatus {
  std::optional<int64_t> last_received_ms;  // When anything from the site last arrived. Empty if never.
  std::optional<int64_t> time_ms;           // When the site sampled the fields below. Empty if never.
  uint32_t epoch = 0;                       // Of its last status that has named one.
  float depth_m = 0;                        // NaN if the site rejected the reading.
  OperatingMode mode = OperatingMode::kMesh;
  AlarmBits alarm_bits = 0;
  SpillDoubts spill_doubts{};
  uint32_t backlog_count = 0;  // Records that the site held unacknowledged.
  std::vector<float> positions;
  uint8_t left_to_model_bits = 0;  // By actuator.
  bool is_complete = false;        // Its log has arrived up to the end of the run.
  // By AlarmCode, for those that are raised: the first sample that showed it.
  std::array<std::optional<int64_t>, kAlarmCodeCount> alarm_raised_ms;
  // By AlarmCode, for those that are raised at the end of the stored log: the record that raised it.
  std::array<std::optional<int64_t>, kAlarmCodeCount> logged_start_ms;
  int64_t clock_lead_ms = 0;  // The site's own date of the sample, as its records have it, less `time_ms`.
  Reachability reachability = Reachability::kReachable;
  std::optional<int64_t> unreachable_since_ms;  // Constant during one outage.
  std::optional<int64_t> returned_ms;           // The end of the last one.
  std::vector<SiteIndex> witnesses;   // kDown: the neighbours that report it. The historian polls gateways.
  SiteIndex blocking_site = kNoSite;  // kCutOff: the kDown site on its route.
  std::optional<int64_t> backlog_since_ms;   // Set while `backlog_count` is high enough for an alarm.
  std::vector<ClearedAlarm> cleared_alarms;  // Also of `down`, `silent` and `log_backlog`.
  CatchUpStage catch_up_stage = CatchUpStage::kComplete;
  RecordKey replicated_key;  // Its later records are provisional; see ReplicatedKeys.
  bool is_retired = false;   // Removed from its deployment, or revoked. Only the dashboard sets it.

  // A relay's report ends an outage before any status does, also for a dead site behind that relay.
  bool predates_return() const {
    return !is_complete && returned_ms > time_ms.value_or(0) + 2 * kFastStatusPeriodMs;
  }
};

struct StatusSample {
  int64_t time_ms = 0;
  float depth_m = 0;
  std::vector<float> positions;
  bool is_fast = false;  // It arrived in the fast reporting mode.
  bool has_suspect_depth = false;

  std::optional<int64_t> get_depth_mm() const {
    return has_suspect_depth ? std::nullopt : std::optional<int64_t>(std::lround(1000 * depth_m));
  }
};

// What the historian lacks since its last boot; see CatchUp.
struct Completeness {
  int64_t heartbeat_ms = 0;  // Of the last commit. The fields below were true then.
  bool is_catching_up = false;
  std::vector<SiteIndex> lacking_sites;  // Ascending. Unreachable ones stay after the catching up ends.
};

struct CurrentOrders {
  std::vector<StoredOrder> orders;  // Without the older ones that have ended; see OrderSelection.
  std::vector<ActiveOrderStatus> active_orders;
  std::map<OrderState, int64_t> counts;  // Of all orders.
};

class HistorianReader {
 public:
  // Throws InputError if `location` cannot be opened, or is not a historian's store of a known version.
  explicit HistorianReader(const StoreLocation& location);
  ~HistorianReader();

  // All later reads see one commit: the last before the first of them. Otherwise each query sees the newest.
  // A stopped historian cannot start on its SQLite file until this object is destroyed.
  void begin_snapshot();
  Database& get_database() const { return *database_; }

  Catalogue read_catalogue() const;

  // Visit the rows of the `records` view in its order: by site index, epoch and sequence.
  void scan_records(const RecordVisitor& visit) const;
  void scan_records_of_kind(RecordKind kind, const RecordVisitor& visit) const;
  void scan_site_records(SiteIndex first_site, SiteIndex last_site, const RecordVisitor& visit) const;
  // In about the order of time: on SQLite, in the order in which they were stored.
  void scan_records_by_arrival(SiteIndex first_site, SiteIndex last_site, const RecordVisitor& visit) const;

  // The site's last `count` records of `kinds`, in key order.
  std::vector<StoredRecord> read_newest_records(SiteIndex site, size_t count,
                                                std::span<const RecordKind> kinds) const;

  Completeness read_completeness() const;
  uint64_t count_records() const;
  std::vector<RecordConflict> read_conflicts() const;
  // The sum of each totaliser's known volumes in ml, and its whole state, by site and totaliser index.
  std::vector<std::vector<int64_t>> read_spill_totals() const;
  std::vector<std::vector<MeterLedger>> read_ledgers() const;
  // Indexed by SiteIndex.
  std::vector<SiteStatus> read_statuses() const;
  // The site's readings that were sampled at or after `from_ms`, oldest first. They are kept for two days.
  std::vector<StatusSample> read_status_history(SiteIndex site, int64_t from_ms) const;
  // In order of id.
  std::vector<StoredOrder> read_orders() const;
  CurrentOrders read_current_orders(int64_t now_ms) const;
  // By site and actuator.
  std::vector<ActiveOrderStatus> read_active_orders(int64_t now_ms) const;
  std::vector<AlarmAction> read_alarm_actions(std::string_view condition = "TRUE") const {
    return read_latest_alarm_actions(*database_, condition);
  }
  std::vector<StoreAlarm> read_store_alarms() const { return read_latest_store_alarms(*database_); }

 private:
  std::vector<ActiveOrderStatus> describe_active_orders(
      int64_t now_ms, const std::map<ActuatorId, ActuatorOrders>& actuators) const;

  std::unique_ptr<class Database> database_;
};

}  // namespace stormmesh

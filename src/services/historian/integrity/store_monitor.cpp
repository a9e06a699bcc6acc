#include "services/historian/integrity/store_monitor.h"

#include "services/historian/store/key_table.h"

namespace stormmesh {
namespace {

constexpr int64_t kUpdatePeriodMs = 10'000;

}  // namespace

StoreMonitor::StoreMonitor(Database& database, size_t site_count, bool has_unmerged_store)
    : database_(database),
      site_count_(site_count),
      has_unmerged_store_(has_unmerged_store),
      damaged_keys_(read_key_table(database, kDamagedKeyTable, site_count)) {
  for (const StoreAlarm& alarm : read_store_alarms(database)) {
    active_alarms_.emplace(alarm.kind, alarm.site);
  }
}

void StoreMonitor::update_alarms(int64_t now_ms, const RecordStore& store) {
  if (now_ms < next_update_ms_) {
    return;
  }
  next_update_ms_ = now_ms + kUpdatePeriodMs;
  std::set<AlarmId> due_alarms = list_due_alarms(store);
  // A further failure is a new occurrence, which no earlier acknowledgement covers.
  if (std::exchange(has_new_silent_peer_, false) &&
      active_alarms_.erase({StoreAlarmKind::kHistorianDown, kNoSite}) > 0) {
    clear_store_alarm(database_, StoreAlarmKind::kHistorianDown, kNoSite, now_ms);
  }
  for (const auto& [kind, site] : active_alarms_) {
    if (!due_alarms.contains({kind, site})) {
      clear_store_alarm(database_, kind, site, now_ms);
    }
  }
  for (const auto& [kind, site] : due_alarms) {
    if (!active_alarms_.contains({kind, site})) {
      insert_store_alarm(database_, {kind, site, now_ms});
    }
  }
  active_alarms_ = std::move(due_alarms);
}

std::set<StoreMonitor::AlarmId> StoreMonitor::list_due_alarms(const RecordStore& store) {
  std::set<AlarmId> alarms;
  const StandbyState standby = database_.get_connection().update_standby_state();
  if (standby == StandbyState::kAbsent) {
    alarms.emplace(StoreAlarmKind::kNoStandby, kNoSite);
  }
  if (has_silent_peer_.value_or(false)) {
    alarms.emplace(StoreAlarmKind::kHistorianDown, kNoSite);
  }
  if (has_unmerged_store_ || has_stalled_refill_ || database_.get_connection().has_malformed_predecessor()) {
    alarms.emplace(StoreAlarmKind::kMissingHistory, kNoSite);
  }
  for (size_t site = 0; site < site_count_; ++site) {
    const KeySet& keys = store.get_keys(site);
    if (keys.find_missing_keys(damaged_keys_[site])) {
      alarms.emplace(StoreAlarmKind::kDamagedRecords, site);
    }
    // A site that loses its own disk resumes with the first record of an epoch.
    if (keys.find_key_after({}).value_or(RecordKey{}).sequence > 1) {
      alarms.emplace(StoreAlarmKind::kMissingHistory, kNoSite);
    }
  }
  if (!replica_state_) {
    std::ranges::copy_if(active_alarms_, std::inserter(alarms, alarms.end()), [](const AlarmId& alarm) {
      return alarm.first == StoreAlarmKind::kReplicaFailed || alarm.first == StoreAlarmKind::kBackupNeeded;
    });
    return alarms;
  }
  for (const SiteIndex gateway : replica_state_->failed_gateways) {
    alarms.emplace(StoreAlarmKind::kReplicaFailed, gateway);
  }
  const std::vector<KeySet> backup_keys = read_key_table(database_, kBackupKeyTable, site_count_);
  if (standby != StandbyState::kSynchronous && has_silent_peer_.value_or(true) &&
      is_backup_needed(backup_keys)) {
    alarms.emplace(StoreAlarmKind::kBackupNeeded, kNoSite);
  }
  if (has_hole_before_window(store, backup_keys)) {
    alarms.emplace(StoreAlarmKind::kMissingHistory, kNoSite);
  }
  return alarms;
}

// What a refill leaves if the replicas have evicted records. A backup with the same hole shows that it is
// accepted.
bool StoreMonitor::has_hole_before_window(const RecordStore& store, std::span<const KeySet> backup_keys) {
  const std::vector<KeySet>& expiring_keys = replica_state_.value().expiring_keys;
  for (size_t site = 0; site < expiring_keys.size(); ++site) {
    for (const auto& [first, last] : expiring_keys[site].get_ranges()) {
      const RecordKey previous{first.epoch, first.sequence - 1};
      if (previous.sequence > 0 && !store.get_keys(site).contains(previous) &&
          !damaged_keys_[site].contains(previous) && !backup_keys[site].contains(first)) {
        return true;
      }
    }
  }
  return false;
}

bool StoreMonitor::is_backup_needed(std::span<const KeySet> backup_keys) {
  const std::vector<KeySet>& expiring_keys = replica_state_.value().expiring_keys;
  const auto has_all = [](const KeySet& keys, const KeySet& part) { return !keys.find_missing_keys(part); };
  return !expiring_keys.empty() && !std::ranges::equal(backup_keys, expiring_keys, has_all);
}

}  // namespace stormmesh

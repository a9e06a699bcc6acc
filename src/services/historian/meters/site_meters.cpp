#include "services/historian/meters/site_meters.h"

#include <algorithm>
#include <utility>

#include "core/protocol/planted_bug.h"

namespace stormmesh {
namespace {

MeterRecord make_meter_record(const Record& record, const Record& boot) {
  constexpr float kMaxMeterId = 1 << 24;
  const bool has_boot = boot.kind == RecordKind::kBoot && boot.key.epoch == record.key.epoch &&
                        boot.value >= 0 && boot.value <= kMaxMeterId;
  return {record, has_boot ? static_cast<int32_t>(boot.value) : kLostMeterId};
}

bool follows_hole(RecordKey previous_key, const Record& record) {
  return record.key.epoch == previous_key.epoch && record.key != get_next_key(previous_key);
}

}  // namespace

SiteMeters::SiteMeters(SiteIndex site, RecordStore& store, std::vector<MeterLedger> ledgers)
    : site_(site), ledgers_(std::move(ledgers)) {
  finish_commit();
  const RecordKey last_key = store.get_last_key(site);
  for (uint16_t index = 0; MeterLedger & ledger : ledgers_) {
    if (ledger.frozen.last_key == FrozenTotal::kUnsetKey) {
      ledger.frozen = {pack_key(last_key), ledger.total_ml};
      migrated_indices_.insert(index);
    }
    ++index;
  }
  try {
    if (!ledgers_.empty() && last_key != RecordKey{}) {
      boot_ = store.find_record(site, {last_key.epoch, 1}).value_or(Record{});
      checkpoint_period_ = get_checkpoint_period(store.find_record(site, last_key).value());
    }
  } catch (const DamagedRecordError&) {
    boot_ = {};  // Until its repair, which derives the volumes again.
  }
}

// The sites' periods start at different times, so that their replays do not fall into one commit.
int64_t SiteMeters::get_checkpoint_period(const Record& record) const {
  constexpr int64_t kStaggerMs = 240'000;
  return (record.time_ms + site_ * kStaggerMs) / kCheckpointPeriodMs;
}

void SiteMeters::add_change(const Record& record) {
  change_.key = std::min(change_.key, record.key);
  change_.time_ms = std::min(change_.time_ms, record.time_ms);
}

int64_t SiteMeters::add_record(RecordKey previous_key, const Record& record) {
  add_change(record);
  const int64_t period = get_checkpoint_period(record);
  change_.needs_checkpoint |= std::exchange(checkpoint_period_, period).value_or(period) != period;
  if (record.kind == RecordKind::kBoot) {
    boot_ = record;
    if (is_bug_planted("log_spill_increments")) {
      std::ranges::fill(ledgers_, MeterLedger{});
    }
  } else if (follows_hole(previous_key, record)) {
    for (MeterLedger& ledger : ledgers_) {
      ledger.state.has_log_gap = true;
    }
    mark_all_stale();  // Which also stores the ledgers.
  }
  if (!is_meter_record(record) || record.asset >= ledgers_.size()) {
    return 0;
  }
  const auto [stored_ml, needs_replay] = ledgers_[record.asset].add_record(make_meter_record(record, boot_));
  if (migrated_indices_.erase(record.asset) > 0 || needs_replay) {
    stale_indices_.insert(record.asset);
  }
  return stored_ml;
}

void SiteMeters::add_late_record(const Record& record) {
  add_change(record);
  if (is_meter_record(record) && record.asset < ledgers_.size()) {
    ledgers_[record.asset].first_epoch = std::min(ledgers_[record.asset].first_epoch, record.key.epoch);
  }
  boot_ = record.kind == RecordKind::kBoot && record.key > boot_.key ? record : boot_;
  const auto depends_on_holes = [](const MeterLedger& ledger) {
    return ledger.has_unknown_volume || ledger.state.has_log_gap;
  };
  if (is_meter_record(record) || record.kind == RecordKind::kBoot ||
      std::ranges::any_of(ledgers_, depends_on_holes)) {
    mark_all_stale();
  }
}

void SiteMeters::invalidate_volumes(const std::optional<Record>& first_record) {
  // Only a whole log can show that a repair has changed the frozen volumes.
  const auto is_frozen = [&](const MeterLedger& ledger) {
    return pack_key(first_record->key) <= ledger.frozen.last_key;
  };
  if (!first_record || std::ranges::any_of(ledgers_, is_frozen)) {
    change_ = {{}, kNeverMs};
  } else {
    add_change(*first_record);
    for (MeterLedger& ledger : ledgers_) {
      ledger.first_epoch = std::min(ledger.first_epoch, first_record->key.epoch);
    }
  }
  mark_all_stale();
}

void SiteMeters::mark_all_stale() {
  for (size_t index = stale_indices_.size() == ledgers_.size() ? ledgers_.size() : 0; index < ledgers_.size();
       ++index) {
    stale_indices_.insert(index);
  }
}

std::vector<TotaliserLog> SiteMeters::read_logs(RecordStore& store, RecordKey first_key) const {
  std::vector<TotaliserLog> logs(ledgers_.size());
  Record boot = store.find_record(site_, {first_key.epoch, 1}).value_or(Record{});
  RecordKey previous_key;
  std::optional<int64_t> period;
  store.scan_records(site_, {first_key, kMaxRecordKey}, [&](const StoredRecord& stored) {
    const Record& record = stored.record;
    if (record.kind == RecordKind::kGap) {
      return;
    }
    boot = record.kind == RecordKind::kBoot ? record : boot;
    if (follows_hole(std::exchange(previous_key, record.key), record)) {
      std::ranges::for_each(logs, [](TotaliserLog& log) { log.ends_with_log_gap = true; });
    }
    if (const int64_t next = get_checkpoint_period(record);
        std::exchange(period, next).value_or(next) != next) {
      for (TotaliserLog& log : logs) {
        log.checkpoints.push_back(
            {record.key, record.time_ms, {.state = {.has_log_gap = log.ends_with_log_gap}}});
      }
    }
    if (is_meter_record(record) && record.asset < logs.size()) {
      TotaliserLog& log = logs[record.asset];
      log.records.push_back(
          {make_meter_record(record, boot), std::exchange(log.ends_with_log_gap, false), stored.volume_ml});
    }
  });
  return logs;
}

void SiteMeters::replace_ledger(uint16_t index, MeterLedger ledger) {
  ledger.retracted_ml = std::max(ledger.retracted_ml, booked_totals_ml_[index] - ledger.total_ml);
  ledgers_[index] = ledger;
  migrated_indices_.erase(index);
}

void SiteMeters::finish_commit() {
  change_ = {};
  booked_totals_ml_.resize(ledgers_.size());
  std::ranges::transform(ledgers_, booked_totals_ml_.begin(),
                         [](const MeterLedger& ledger) { return ledger.total_ml + ledger.retracted_ml; });
}

}  // namespace stormmesh

#include "services/historian/meters/site_meters.h"

#include <algorithm>
#include <utility>

#include "core/protocol/planted_bug.h"

namespace stormmesh {
namespace {

MeterRecord make_meter_record(const Record& record, const Record& boot) {
  constexpr float kMaxFingerprint = 1 << 24;
  const bool has_boot = boot.kind == RecordKind::kBoot && boot.key.epoch == record.key.epoch &&
                        boot.value >= 0 && boot.value <= kMaxFingerprint;
  return {record, has_boot ? static_cast<int32_t>(boot.value) : kLostFingerprint};
}

bool follows_hole(RecordKey previous_key, const Record& record) {
  return record.key.epoch == previous_key.epoch && record.key != get_next_key(previous_key);
}

}  // namespace

SiteMeters::SiteMeters(SiteIndex site, RecordStore& store, std::vector<MeterLedger> ledgers)
    : site_(site), ledgers_(std::move(ledgers)) {
  save_booked_totals();
  const RecordKey last_key = store.get_last_key(site);
  for (uint16_t index = 0; MeterLedger & ledger : ledgers_) {
    if (ledger.frozen.last_key == FrozenTotal::kUnsetKey) {
      ledger.frozen = {pack_key(last_key), ledger.total_ml};
      migrated_indices_.insert(index);
    }
    ++index;
  }
  try {
    boot_ = ledgers_.empty() ? Record{} : store.find_record(site, {last_key.epoch, 1}).value_or(Record{});
  } catch (const DamagedRecordError&) {
    boot_ = {};  // Until its repair, which derives the volumes again.
  }
}

int64_t SiteMeters::add_record(RecordKey previous_key, const Record& record) {
  if (record.kind == RecordKind::kBoot) {
    boot_ = record;
    if (is_bug_planted("log_spill_increments")) {
      std::ranges::fill(ledgers_, MeterLedger{});
    }
  } else if (follows_hole(previous_key, record)) {
    for (MeterLedger& ledger : ledgers_) {
      ledger.state.has_log_gap = true;
    }
    invalidate_volumes();  // Which also stores the ledgers.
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
  boot_ = record.kind == RecordKind::kBoot && record.key > boot_.key ? record : boot_;
  const auto depends_on_holes = [](const MeterLedger& ledger) {
    return ledger.has_unknown_volume || ledger.state.has_log_gap;
  };
  if (is_meter_record(record) || record.kind == RecordKind::kBoot ||
      std::ranges::any_of(ledgers_, depends_on_holes)) {
    invalidate_volumes();
  }
}

void SiteMeters::invalidate_volumes() {
  for (size_t index = stale_indices_.size() == ledgers_.size() ? ledgers_.size() : 0; index < ledgers_.size();
       ++index) {
    stale_indices_.insert(index);
  }
}

std::vector<TotaliserLog> SiteMeters::read_logs(RecordStore& store) const {
  std::vector<TotaliserLog> logs;
  logs.reserve(ledgers_.size());
  for (const MeterLedger& ledger : ledgers_) {
    logs.push_back({.site = site_, .ledger = ledger});
  }
  Record boot;
  RecordKey previous_key;
  store.scan_records(site_, [&](const StoredRecord& stored) {
    const Record& record = stored.record;
    if (record.kind == RecordKind::kGap) {
      return;
    }
    boot = record.kind == RecordKind::kBoot ? record : boot;
    if (follows_hole(std::exchange(previous_key, record.key), record)) {
      std::ranges::for_each(logs, [](TotaliserLog& log) { log.ends_with_log_gap = true; });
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

void SiteMeters::save_booked_totals() {
  booked_totals_ml_.resize(ledgers_.size());
  std::ranges::transform(ledgers_, booked_totals_ml_.begin(),
                         [](const MeterLedger& ledger) { return ledger.total_ml + ledger.retracted_ml; });
}

}  // namespace stormmesh

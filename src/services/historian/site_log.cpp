#include "services/historian/site_log.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>
#include <utility>

#include "core/protocol/planted_bug.h"
#include "services/historian/gaps.h"
#include "services/historian/orders/order_records.h"

namespace stormmesh {

SiteLog::SiteLog(SiteIndex site, RecordStore& store, std::vector<MeterLedger> ledgers, uint32_t final_epoch)
    : site_(site),
      last_key_(store.get_last_key(site)),
      final_epoch_(final_epoch),
      held_(store.read_held_records(site)),
      ledgers_(std::move(ledgers)),
      retractors_(ledgers_.size()) {
  save_booked_totals();
  for (const MeterLedger& ledger : ledgers_) {
    for (const uint32_t epoch : {ledger.epoch, last_key_.epoch}) {
      fingerprints_.read_boot(store, site, epoch);
    }
  }
  for (const Record& record : held_) {
    if (record.kind == RecordKind::kBoot) {
      add_absence({unpack_key(record.amount), record.key});
    }
  }
}

void SiteLog::add_record(Record record) {
  // SQLite keeps neither a NaN's payload nor a zero's sign, and a copy must equal the stored record.
  record.value = std::isnan(record.value) ? std::numeric_limits<float>::quiet_NaN() : record.value + 0.0F;
  added_.push_back(record);
  if (record.kind == RecordKind::kBoot) {
    add_absence({unpack_key(record.amount), record.key});
  }
}

void SiteLog::add_absence(const Absence& absence) {
  if (absence.before > last_key_ && std::ranges::find(absences_, absence) == absences_.end()) {
    absences_.push_back(absence);
  }
}

bool SiteLog::set_retired(bool is_retired, bool has_end_gap) {
  is_retired_ = is_retired;
  has_end_gap_ = has_end_gap;
  return has_end_gap_ != needs_end_gap() || (is_retired_ && !held_.empty());
}

bool SiteLog::needs_end_gap() const {
  return is_retired_ && last_key_.epoch != 0 && last_key_.sequence != UINT32_MAX && !is_complete();
}

LogChanges SiteLog::store_records(RecordStore& store) {
  LogChanges changes;
  remove_duplicates(store);
  if (has_end_gap_) {
    invalidate_gaps(store);
  }
  store_late_copies(store, changes);
  store_in_order(store, changes);
  has_end_gap_ = needs_end_gap();
  if (has_end_gap_) {
    invalidate_gaps(store);
    insert_end_gap(store, site_, read_record(last_key_, store));
  }
  if (has_stale_gaps_) {
    changes.has_changed_gaps = true;
    insert_gaps(store, site_);
  }
  if (has_stale_volumes_) {
    derive_volumes(store, changes);
  }
  for (const RecordKey key : std::exchange(retracted_keys_, {})) {
    store.update_volume(site_, key, encode_lower_bound(0));
  }
  has_stale_gaps_ = has_stale_volumes_ = false;
  return changes;
}

// Leaves `added_` sorted, with only the keys that are new.
void SiteLog::remove_duplicates(RecordStore& store) {
  if (!std::ranges::is_sorted(added_, {}, &Record::key)) {
    std::ranges::stable_sort(added_, {}, &Record::key);
  }
  size_t kept_count = 0;
  for (const Record& record : added_) {
    std::optional<Record> original;
    if (kept_count > 0 && added_[kept_count - 1].key == record.key) {
      original = added_[kept_count - 1];
    } else if (record.key <= last_key_) {
      original = store.find_record(site_, record.key);
    } else if (const auto held = std::ranges::lower_bound(held_, record.key, {}, &Record::key);
               held != held_.end() && held->key == record.key) {
      original = *held;
    }
    if (!original) {
      added_[kept_count++] = record;
    } else if (*original != record) {
      store.insert_conflict(site_, record);
    }
  }
  added_.resize(kept_count);
}

void SiteLog::store_late_copies(RecordStore& store, LogChanges& changes) {
  const auto late_end = std::ranges::upper_bound(added_, last_key_, {}, &Record::key);
  for (const Record& record : std::span(added_.begin(), late_end)) {
    invalidate_gaps(store);
    has_stale_volumes_ = has_stale_volumes_ || is_meter_record(record) || record.kind == RecordKind::kBoot ||
                         has_suspect_meter();
    store_record(record, store, changes);
  }
  added_.erase(added_.begin(), late_end);
}

void SiteLog::store_in_order(RecordStore& store, LogChanges& changes) {
  auto added = added_.begin();
  auto held = held_.begin();
  while (added != added_.end() || held != held_.end()) {
    auto& next = held == held_.end() || (added != added_.end() && added->key < held->key) ? added : held;
    if (next->key != get_next_key(last_key_)) {
      if (!is_absent_before(next->key)) {
        break;
      }
      const bool is_boot = next->kind == RecordKind::kBoot;
      const bool has_lost_records = !is_boot || shows_lost_records(*next, last_key_);
      if (has_lost_records || next->key != RecordKey{last_key_.epoch + 1, 1}) {
        invalidate_gaps(store);
      }
      has_stale_volumes_ = has_stale_volumes_ || (next->key.epoch == last_key_.epoch && has_suspect_meter());
    }
    store_record(*next, store, changes);
    last_key_ = next->key;
    ++next;
  }
  if (held != held_.begin()) {
    store.delete_held_records(site_, last_key_);
    held_.erase(held_.begin(), held);
  }
  for (const Record& record : std::span(added, added_.end())) {
    store.insert_held_record(site_, record);
  }
  std::ranges::inplace_merge(held_, held_.insert(held_.end(), added, added_.end()), {}, &Record::key);
  added_.clear();
  std::erase_if(absences_, [&](const Absence& absence) { return absence.before <= last_key_; });
}

void SiteLog::invalidate_gaps(RecordStore& store) {
  if (!has_stale_gaps_) {
    store.delete_gaps(site_);
    has_stale_gaps_ = true;
  }
}

void SiteLog::store_record(const Record& record, RecordStore& store, LogChanges& changes) {
  const int64_t volume_ml = take_volume_ml(record);
  store.append({site_, record, volume_ml});
  if (changes.stored_ranges.empty() || record.key != get_next_key(changes.stored_ranges.back().last)) {
    changes.stored_ranges.push_back({record.key});
  }
  changes.stored_ranges.back().last = record.key;
  if (!recent_.empty() && record.key != get_next_key(recent_.back().key)) {
    recent_.clear();
  }
  recent_.push_back(record);
  ++new_count_;
  if (is_meter_record(record) && record.asset < ledgers_.size() &&
      std::ranges::find(changes.read_totalisers, record.asset) == changes.read_totalisers.end()) {
    changes.read_totalisers.push_back(record.asset);
  } else if (is_order_record(record)) {
    changes.order_records.push_back(record);
  } else if (record.kind == RecordKind::kFinal) {
    final_epoch_ = std::max(final_epoch_, record.key.epoch);
  }
}

Record SiteLog::read_record(RecordKey key, RecordStore& store) const {
  if (!recent_.empty() && key >= recent_.front().key && key <= recent_.back().key) {
    return recent_[key.sequence - recent_.front().key.sequence];
  }
  return store.find_record(site_, key).value();
}

void SiteLog::save_booked_totals() {
  booked_totals_ml_.resize(ledgers_.size());
  std::ranges::transform(ledgers_, booked_totals_ml_.begin(),
                         [](const MeterLedger& ledger) { return ledger.total_ml + ledger.retracted_ml; });
}

void SiteLog::rotate_recent_records() {
  recent_.erase(recent_.begin(),
                recent_.end() - static_cast<ptrdiff_t>(std::min(new_count_, recent_.size())));
  new_count_ = 0;
}

// Whether the site has said that it holds nothing between the last stored record and `key`.
bool SiteLog::is_absent_before(RecordKey key) const {
  return is_retired_ || std::ranges::any_of(absences_, [&](const Absence& absence) {
           return absence.after <= last_key_ && key <= absence.before;
         });
}

// The volumes of such a meter depend on the holes in the log.
bool SiteLog::has_suspect_meter() const { return std::ranges::any_of(ledgers_, &MeterLedger::is_suspect); }

int64_t SiteLog::take_volume_ml(const Record& record) {
  if (is_bug_planted("log_spill_increments") && record.kind == RecordKind::kBoot) {
    std::ranges::fill(ledgers_, MeterLedger{});
  }
  fingerprints_.add_record(record);
  if (!is_meter_record(record) || record.asset >= ledgers_.size()) {
    return 0;
  }
  const auto spans = reading_spans_.find(record.asset);
  MeterLedger& ledger = ledgers_[record.asset];
  const MeterLedger before = ledger;
  const Record marked = fingerprints_.mark_rescaled_reading(record, ledger);
  const bool has_offset = fingerprints_.has_configured_offset(record);
  const int64_t volume_ml =
      spans == reading_spans_.end()
          ? add_shared_record({}, marked, has_offset, {}, ledger)
          : add_shared_record(spans->second.first, marked, has_offset, spans->second.second, ledger);
  StepRetractor& retractor = retractors_[record.asset];
  if (const std::optional<RecordKey> key = retractor.add_record(record, volume_ml, before, ledger)) {
    retracted_keys_.push_back(*key);
  }
  has_stale_volumes_ |= retractor.needs_replay();
  return volume_ml;
}

// A late reading takes its volume from the reading after it.
void SiteLog::derive_volumes(RecordStore& store, LogChanges& changes) {
  const std::vector<MeterLedger> old_ledgers = ledgers_;
  std::ranges::fill(ledgers_, MeterLedger{});
  std::ranges::fill(retractors_, StepRetractor{});
  retracted_keys_.clear();
  std::vector<StoredRecord> corrected;
  store.scan_records(site_, [&](const StoredRecord& stored) {
    if (stored.record.kind == RecordKind::kGap) {
      for (MeterLedger& ledger : ledgers_) {
        ledger.add_log_gap(stored.record);
      }
    }
    if (const int64_t volume_ml = take_volume_ml(stored.record); volume_ml != stored.volume_ml) {
      corrected.push_back({site_, stored.record, volume_ml});
    }
  });
  for (const StoredRecord& stored : corrected) {
    store.update_volume(site_, stored.record.key, stored.volume_ml);
  }
  for (size_t index = 0; MeterLedger & ledger : ledgers_) {
    ledger.retracted_ml = std::max(
        {ledger.retracted_ml, old_ledgers[index].retracted_ml, booked_totals_ml_[index] - ledger.total_ml});
    ++index;
  }
  changes.read_totalisers.resize(ledgers_.size());
  std::iota(changes.read_totalisers.begin(), changes.read_totalisers.end(), 0);
}

}  // namespace stormmesh

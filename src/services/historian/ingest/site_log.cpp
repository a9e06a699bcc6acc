#include "services/historian/ingest/site_log.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

#include "core/protocol/reading_context.h"
#include "services/historian/ingest/gaps.h"
#include "services/historian/meters/stored_volume.h"
#include "services/historian/orders/order_records.h"

namespace stormmesh {

SiteLog::SiteLog(SiteIndex site, RecordStore& store, std::vector<MeterLedger> ledgers, uint32_t final_epoch)
    : site_(site),
      last_key_(store.get_last_key(site)),
      final_epoch_(final_epoch),
      held_(store.read_held_records(site)),
      meters_(site, store, std::move(ledgers)) {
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
  has_stale_gaps_ = false;
  return changes;
}

// Leaves `added_` sorted, with only the keys that are new.
void SiteLog::remove_duplicates(RecordStore& store) {
  if (!std::ranges::is_sorted(added_, {}, &Record::key)) {
    std::ranges::stable_sort(added_, {}, &Record::key);
  }
  size_t kept_count = 0;
  for (const Record& record : added_) {
    const std::optional<Record> original = kept_count > 0 && added_[kept_count - 1].key == record.key
                                               ? added_[kept_count - 1]
                                               : find_record(record.key, store);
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
    meters_.add_late_record(record);
    store_record(record, 0, store, changes);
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
    }
    store_record(*next, meters_.add_record(last_key_, *next), store, changes);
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

void SiteLog::store_record(const Record& record, int64_t volume_ml, RecordStore& store, LogChanges& changes) {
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
  if (const SpillPhase phase{record.detail};
      record.kind == RecordKind::kOverflow && (phase == SpillPhase::kIdle || phase == SpillPhase::kAtCrest) &&
      get_booked_volume_ml(volume_ml) > 0 && has_flag(record, ReadingFlag::kFollowsOutage)) {
    changes.outage_spill_keys.push_back(record.key);
  }
  if (is_meter_record(record) && record.asset < get_ledgers().size() &&
      std::ranges::find(changes.read_totalisers, record.asset) == changes.read_totalisers.end()) {
    changes.read_totalisers.push_back(record.asset);
  } else if (is_order_record(record)) {
    changes.order_records.push_back(record);
  } else if (record.kind == RecordKind::kFinal) {
    final_epoch_ = std::max(final_epoch_, record.key.epoch);
  }
}

std::optional<Record> SiteLog::find_record(RecordKey key, RecordStore& store) const {
  if (key <= last_key_) {
    return store.find_record(site_, key);
  }
  const auto held = std::ranges::lower_bound(held_, key, {}, &Record::key);
  return held != held_.end() && held->key == key ? std::optional(*held) : std::nullopt;
}

Record SiteLog::read_record(RecordKey key, RecordStore& store) const {
  if (!recent_.empty() && key >= recent_.front().key && key <= recent_.back().key) {
    return recent_[key.sequence - recent_.front().key.sequence];
  }
  return store.find_record(site_, key).value();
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

}  // namespace stormmesh

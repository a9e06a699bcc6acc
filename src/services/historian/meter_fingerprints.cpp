#include "services/historian/meter_fingerprints.h"

#include <algorithm>
#include <utility>

#include "services/historian/record_row.h"

namespace stormmesh {
namespace {

// Of a boot whose kBoot record is lost. It differs from every logged one.
constexpr float kLostFingerprint = -1;

}  // namespace

void MeterFingerprints::add_record(const Record& record) {
  if (record.kind == RecordKind::kBoot) {
    fingerprints_[record.key.epoch] = record.value;
  }
}

void MeterFingerprints::read_boot(RecordStore& store, SiteIndex site, uint32_t epoch) {
  if (fingerprints_.contains(epoch)) {
    return;
  }
  try {
    add_record(store.find_record(site, {epoch, 1}).value_or(Record{}));
  } catch (const DamagedRecordError&) {
    fingerprints_[epoch] = kLostFingerprint;  // Until its repair, which derives the volumes again.
  }
}

Record MeterFingerprints::mark_rescaled_reading(Record record, const MeterLedger& ledger) {
  if (record.kind != RecordKind::kOverflow) {
    return record;
  }
  // After a gap in the log, `ledger` has no epoch.
  const uint32_t previous_epoch =
      std::exchange(reading_epochs_.try_emplace(record.asset, ledger.epoch).first->second, record.key.epoch);
  if (ledger.has_reading() && record.key.epoch != previous_epoch) {
    const float previous = previous_epoch == 0 ? 0 : get_fingerprint(previous_epoch);
    const float current = get_fingerprint(record.key.epoch);
    // A simulated site logs 0, and so did earlier releases.
    if (previous != current && std::max(previous, current) > 0) {
      record.detail = static_cast<uint8_t>(SpillPhase::kJump);
    }
  }
  return record;
}

float MeterFingerprints::get_fingerprint(uint32_t epoch) const {
  const auto entry = fingerprints_.find(epoch);
  return entry == fingerprints_.end() ? kLostFingerprint : entry->second;
}

}  // namespace stormmesh

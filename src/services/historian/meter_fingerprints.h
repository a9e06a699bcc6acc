// P3: finds the readings that a site decoded differently from the reading before.
//
// Fault model: between two boots, anyone may change a meter's point or the PLC's address, at the site or with
// `apply`, and the site may lose its disk. Each kBoot record has a fingerprint of those settings.
#pragma once

#include <cstdint>
#include <map>

#include "core/protocol/meter_ledger.h"
#include "services/historian/record_store.h"

namespace stormmesh {

// Of one site's boots.
class MeterFingerprints {
 public:
  // Ignores every kind but kBoot.
  void add_record(const Record& record);
  // Adds the kBoot record of `epoch`, if `store` has an intact one.
  void read_boot(RecordStore& store, SiteIndex site, uint32_t epoch);

  // `record`, as SpillPhase::kJump if it may have another scale than the last reading of `ledger`.
  // Call it for each record that `ledger` takes.
  Record mark_rescaled_reading(Record record, const MeterLedger& ledger);
  // Whether the boot of `record` read real meters, whose `offset` may be wrong.
  bool has_configured_offset(const Record& record) const { return get_fingerprint(record.key.epoch) > 0; }

 private:
  float get_fingerprint(uint32_t epoch) const;

  std::map<uint32_t, float> fingerprints_;       // By epoch.
  std::map<uint16_t, uint32_t> reading_epochs_;  // Of the last reading, by totaliser.
};

}  // namespace stormmesh

// P3: derives the volumes of one meter from its records, at every totaliser that has read it.
//
// Fault model: the meter moves to another site and back, or its node gets another name, or its point another
// scale. Both sites may read it for a while, or neither. Their clocks differ by up to kMaxClockOffsetMs.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "services/historian/meters/meter_ledger.h"
#include "services/historian/store/record_table.h"

namespace stormmesh {

// The largest offset between two sites' clocks under which no water is booked twice. It covers any time zone.
inline constexpr int64_t kMaxClockOffsetMs = 86'400'000;

struct LoggedMeterRecord {
  MeterRecord entry;
  bool follows_log_gap = false;  // Records of its boot are missing since the totaliser's previous one.
  int64_t stored_ml = 0;
  bool is_frozen = false;  // `stored_ml` overrules the derived volume; see FrozenVolumes.
};

struct TotaliserLog {
  SiteIndex site = 0;
  uint32_t revision = 0;                     // See TotaliserMeter.
  uint32_t generation = 0;                   // The same.
  bool replaces_meter = false;               // Its node had another meter before.
  MeterCheckpoint start;                     // By default, that of the whole log.
  std::vector<LoggedMeterRecord> records;    // From `start` on, in key order.
  RecordKey first_open_key;                  // The volumes of earlier records are final.
  std::vector<MeterCheckpoint> checkpoints;  // Those after `start`. Each ledger has only its `has_log_gap`.
  bool ends_with_log_gap = false;
  MeterLedger ledger;
};

// Whether the starts of `logs` lie clear of every handover between two totalisers, as replay_meter requires.
bool have_common_start(std::span<const TotaliserLog> logs);

// After a replay, MeterLedger::add_record can continue only one totaliser's ledger.
struct ReplayEnd {
  size_t log_index = 0;               // The number of logs if none has a reading.
  int64_t overlap_end_ms = kNeverMs;  // Until then, another site may have booked its counts.
};

// Rewrites each `stored_ml`, each checkpoint, and each `ledger` except for its `retracted_ml` and `frozen`.
ReplayEnd replay_meter(std::span<TotaliserLog> logs);

}  // namespace stormmesh

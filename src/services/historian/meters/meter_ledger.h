// P3: the sums of one totaliser's intervals, and the state of its meter after the last one.
#pragma once

#include <cstdint>

#include "services/historian/meters/fall_matching.h"
#include "services/historian/meters/interval.h"

namespace stormmesh {

struct TotaliserId {
  SiteIndex site = 0;
  uint16_t index = 0;

  auto operator<=>(const TotaliserId&) const = default;
};

// The spills of an outfall without a meter.
struct LevelSpills {
  int64_t duration_ms = 0;
  int64_t count_12_24 = 0;
  int64_t counted_until_ms = kNeverMs;  // See SpillCounter.
};

// The volumes that a release before schema 7 booked. They stay while their records still add up to them.
struct FrozenTotal {
  static constexpr int64_t kUnsetKey = -1;  // The store has been migrated, and has had no reading since.

  int64_t last_key = 0;  // See pack_key.
  int64_t total_ml = 0;
};

struct MeterLedger {
  int64_t total_ml = 0;  // The sum of the booked volumes.
  int64_t suspect_ml = 0;
  int64_t retracted_ml = 0;         // What replays have taken off `total_ml`.
  bool has_unknown_volume = false;  // So `total_ml` is a lower bound.
  int64_t fault_time_ms = -1;       // Of the last record for which shows_meter_fault holds, or negative.
  MeterState state;
  LevelSpills level_spills;
  FrozenTotal frozen;
  RiseRange open_range;               // See match_falls.
  int64_t volume_key = 0;             // Of the last record whose volume is not exactly 0. See pack_key.
  uint32_t first_epoch = UINT32_MAX;  // No earlier one has a record of this totaliser.

  struct Booking {
    int64_t stored_ml = 0;
    bool needs_replay = false;  // Only replay_meter can tell this volume, or an earlier one may change.
  };

  bool has_reading() const { return state.has_reading(); }
  // Takes the totaliser's next record.
  Booking add_record(const MeterRecord& next);
  // Adds to the sums the interval from the reading of `previous` to `reading`.
  void add_interval(const MeterState& previous, const Record& reading, int64_t stored_ml);
};

// A ledger as it was before a record of its site, from which a replay can start.
struct MeterCheckpoint {
  RecordKey key;
  int64_t time_ms = kNeverMs;  // Of that record.
  MeterLedger ledger;
};

}  // namespace stormmesh

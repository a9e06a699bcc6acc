// P3: the sums of one totaliser's intervals, and the state of its meter after the last one.
#pragma once

#include <cstdint>

#include "services/historian/meters/interval.h"

namespace stormmesh {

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
  // These two tell when match_falls can change a volume.
  int64_t rise_time_ms = kNeverMs;  // Of the last rise that classify_interval booked.
  int64_t open_fall_ml = 0;         // At most the smallest fall that a rise may yet reverse. 0 if none may.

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

}  // namespace stormmesh

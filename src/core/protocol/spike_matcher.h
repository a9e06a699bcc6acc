// P3: finds the step at which a meter's error began or ended within a spill. It is a spike among the steps
// around it, and equals a fall of the reading, plus no more water than those steps have.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>

#include "core/protocol/meter_ledger.h"

namespace stormmesh {

// The longest time between a spike and its fall.
inline constexpr int64_t kMaxErrorDurationMs = 86'400'000;

class SpikeMatcher {
 public:
  struct Spike {
    RecordKey key;
    int64_t time_ms = 0;
    int64_t booked_ml = 0;
    int64_t minute_ml = 0;     // `booked_ml` per minute.
    int64_t neighbour_ml = 0;  // The largest volume per minute of the two steps on either side.
    int later_step_count = 0;
  };

  // Takes an overflow record, as StepRetractor::add_record does. Returns a spike that matches a fall.
  std::optional<Spike> add_reading(const Record& record, int64_t stored_ml, const MeterLedger& before,
                                   const MeterLedger& ledger);
  // The step with `key` is never returned.
  void discard_step(RecordKey key);

 private:
  int64_t get_recent_ml() const { return std::max(recent_ml_[0], recent_ml_[1]); }
  void add_step(const Record& record, int64_t booked_ml, int64_t duration_ms);
  bool matches_fall(const Spike& spike) const;

  std::array<int64_t, 2> recent_ml_{};  // The volumes per minute of the last steps that are no spikes.
  int64_t step_time_ms_ = 0;
  std::optional<Spike> candidate_;  // It awaits its later steps.
  std::optional<Spike> spike_;      // The largest one since the last fall.
  int64_t fall_ml_ = 0;             // The last fall, until it is matched or reversed.
  int64_t fall_time_ms_ = 0;
  int64_t fall_water_ml_ = 0;  // The most water that it may have hidden.
};

}  // namespace stormmesh

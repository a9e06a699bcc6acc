// P3: a count that falls may have been wrong before the fall, or may be wrong after it. Then one rise of at
// least the fall's size was no water. Which one is uncertain, but without any one of them the sum of the
// measured volumes is a lower bound again. So each fall makes the rise that is nearest to it in size suspect.
#pragma once

#include <cstdint>
#include <span>

namespace stormmesh {

// The longest time between a wrong value's start and its end, if the meter counts in between.
inline constexpr int64_t kMaxErrorDurationMs = 86'400'000;

// Whether a rise can end a fall. A PLC that showed 0 may return to a saved count, which lacks up to a
// quarter.
constexpr bool can_reverse_fall(int64_t rise_ml, int64_t fall_ml) {
  return fall_ml > 0 && rise_ml >= fall_ml - fall_ml / 4;
}

struct MeterInterval {
  int64_t end_ms = 0;
  int64_t step_ml = 0;               // See compute_step_ml.
  int64_t stored_ml = 0;             // From classify_interval.
  int64_t wrap_ml = 0;               // Of a SpillPhase::kWrap: the meter's range.
  bool ends_on_placeholder = false;  // On 0 or a sentinel, which faults give too.
};

// Makes the volumes of those rises suspect. Returns the smallest fall that a later rise may yet reverse, or
// 0.
int64_t match_falls(std::span<MeterInterval> intervals);

}  // namespace stormmesh

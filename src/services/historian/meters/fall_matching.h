// P3: a count that falls may have been wrong before the fall, or may be wrong after it. Then one rise of at
// least the fall's size was no water. Which one is uncertain, but without any one of them the sum of the
// measured volumes is a lower bound again. So each fall makes the rise that is nearest to it in size suspect.
#pragma once

#include <cstdint>
#include <span>

namespace stormmesh {

// The longest time between a wrong value's start and its end, if the meter counts in between.
inline constexpr int64_t kMaxErrorDurationMs = 86'400'000;

// The sizes of the rises that may yet be matched with a fall. Empty by default.
struct RiseRange {
  int64_t min_ml = 0;
  int64_t max_ml = 0;

  bool contains(int64_t rise_ml) const { return rise_ml > 0 && rise_ml >= min_ml && rise_ml <= max_ml; }
};

struct MeterInterval {
  int64_t end_ms = 0;
  int64_t step_ml = 0;               // See compute_step_ml.
  int64_t stored_ml = 0;             // From classify_interval.
  int64_t wrap_ml = 0;               // Of a SpillPhase::kWrap: the meter's range.
  bool ends_on_placeholder = false;  // On 0 or a sentinel, which faults give too.
  bool is_reset = false;             // The device says so, so a fall to 0 ends no wrong value.
};

// Makes the volumes of those rises suspect. `open_range` is that of the falls before `intervals` that no rise
// has followed. Returns the range after them.
RiseRange match_falls(std::span<MeterInterval> intervals, RiseRange open_range = {});

}  // namespace stormmesh

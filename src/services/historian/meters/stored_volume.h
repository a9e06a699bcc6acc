// P3: the volume of the interval that an overflow record ends, as its row stores it. One integer holds the
// volume and its class:
//
//   v >= 0           measured: v ml spilled.
//   -1 - v           unknown, but at least v ml. A total with such an interval is a lower bound.
//   kSuspectBase - v suspect: the count rose by v ml, which may not be water. No total includes it.
//
// The `records` view of each store decodes the same three forms.
#pragma once

#include <cstdint>

namespace stormmesh {

// No controller logs a reading beyond this. The bound keeps a forged one from overflowing the sums.
inline constexpr int64_t kMaxReadingMl = int64_t{1} << 53;
inline constexpr int64_t kSuspectBase = -4'000'000'000'000'000'000;

constexpr int64_t encode_lower_bound(int64_t volume_ml) { return -1 - volume_ml; }
constexpr int64_t encode_suspect(int64_t volume_ml) { return kSuspectBase - volume_ml; }
inline constexpr int64_t kUnknownVolume = encode_lower_bound(0);

// Whether more than get_booked_volume_ml may have spilled. That includes every suspect interval.
constexpr bool is_lower_bound(int64_t stored_ml) { return stored_ml < 0; }
constexpr int64_t get_suspect_volume_ml(int64_t stored_ml) {
  return stored_ml <= kSuspectBase ? kSuspectBase - stored_ml : 0;
}
constexpr int64_t get_booked_volume_ml(int64_t stored_ml) {
  return stored_ml <= kSuspectBase ? 0 : is_lower_bound(stored_ml) ? -1 - stored_ml : stored_ml;
}

}  // namespace stormmesh

// Dates a status without its origin's wall clock. A status with progress ends in a stamp, after its tag. On
// the radio the stamp is the status's age, to which each relay adds its wait. In a queue it is the time of
// the sample on the holder's clock. On the backhaul it is a lower bound of that time on the historian's
// clock.
#pragma once

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <optional>
#include <span>

#include "core/protocol/status_entry.h"

namespace stormmesh {

// A stamp counts ticks, and wraps after 19 days.
inline constexpr int64_t kStampTickMs = 100;
inline constexpr uint32_t kStampMask = (1U << (8 * kStatusStampSize)) - 1;
// From a gateway that has not received the historian's time.
inline constexpr uint32_t kUnknownStamp = 0;

constexpr uint32_t convert_to_stamp(int64_t time_ms) {
  return static_cast<uint32_t>(time_ms / kStampTickMs) & kStampMask;
}

inline uint32_t read_stamp(std::span<const uint8_t> entry) {
  uint32_t stamp = 0;
  std::memcpy(&stamp, entry.last(kStatusStampSize).data(), kStatusStampSize);
  return stamp;
}

// Replaces the stamp of each of `entries` that has one with the result of `convert` for it.
void convert_stamps(std::span<uint8_t> entries, const auto& convert) {
  std::span<const uint8_t> rest = entries;
  for (auto entry = take_status_entry(rest); !entry.empty(); entry = take_status_entry(rest)) {
    if (has_stamp(entry)) {
      const uint32_t stamp = convert(read_stamp(entry));
      std::memcpy(&entries[entries.size() - rest.size() - kStatusStampSize], &stamp, kStatusStampSize);
    }
  }
}

// Turns ages at `time_ms` into times on that clock, and such times into ages.
inline void swap_ages_and_times(std::span<uint8_t> entries, int64_t time_ms) {
  convert_stamps(entries, [=](uint32_t stamp) { return convert_to_stamp(time_ms) - stamp; });
}

// The time nearest to `received_ms` that has `stamp`.
constexpr std::optional<int64_t> resolve_stamp_ms(uint32_t stamp, int64_t received_ms) {
  constexpr uint32_t kHalfRange = kStampMask / 2;
  const int64_t age_ticks =
      int64_t{(convert_to_stamp(received_ms) - stamp + kHalfRange) & kStampMask} - kHalfRange;
  return stamp == kUnknownStamp ? std::nullopt
                                : std::optional((received_ms / kStampTickMs - age_ticks) * kStampTickMs);
}

}  // namespace stormmesh

// P2: the epoch of a site whose boot count is lost or may be old. Its last boots may be known to no one but a
// relay's spool. The clock skips those too, but only ever raises an epoch that is above the last known one.
#pragma once

#include <algorithm>
#include <cstdint>

#include "core/protocol/record.h"

namespace stormmesh {

// No site counts this far from 1. The seconds of 136 years fit above it.
inline constexpr uint32_t kFirstClockEpoch = 1'000'000;
// The boots after the last known one that are allowed for when the clock cannot be used, and shown as gaps.
inline constexpr uint32_t kUnseenEpochCount = 4;

// No site or clock counts this far. A site that followed such a value could use up its epochs for good.
constexpr uint32_t discard_impossible_epoch(uint32_t epoch) { return epoch <= INT32_MAX ? epoch : 0; }

// Above every epoch of a site that boots less than once a second, unless the clock has been set back.
constexpr uint32_t choose_clock_epoch(int64_t now_ms, uint32_t last_known_epoch) {
  const uint32_t epoch = std::max(
      kFirstClockEpoch + static_cast<uint32_t>(std::clamp<int64_t>(now_ms, 0, kMaxRecordTimeMs) / 1000),
      last_known_epoch + kUnseenEpochCount + 1);
  // Control frames tell two boots apart by the low byte.
  const bool can_repeat_low_byte = static_cast<uint8_t>(epoch - last_known_epoch) <= kUnseenEpochCount;
  return can_repeat_low_byte ? epoch + kUnseenEpochCount + 1 : epoch;
}

// The historian's epoch for a site that has lost every count. A clock that is behind `last_known_epoch` says
// nothing about the boots since then, so a number that no site reaches is skipped.
constexpr uint32_t choose_installation_epoch(int64_t now_ms, uint32_t last_known_epoch) {
  constexpr uint32_t kMaxClockLag = 60;  // Quick boots get ahead of a true clock by their skipped epochs.
  constexpr uint32_t kSkippedEpochCount = 1U << 16;
  const bool is_clock_behind = last_known_epoch > choose_clock_epoch(now_ms, 0) + kMaxClockLag;
  return choose_clock_epoch(now_ms, last_known_epoch + (is_clock_behind ? kSkippedEpochCount : 0));
}

}  // namespace stormmesh

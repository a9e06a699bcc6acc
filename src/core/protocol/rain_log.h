// The record of a site's rain gauge. docs/log.md describes it.
#pragma once

#include <cstdint>

#include "core/protocol/record.h"

namespace stormmesh {

// Of the time since the site's previous kRain record. Stored, so never renumbered.
enum class RainCoverage : uint8_t {
  kComplete,
  kPartial,    // Tips may be missing: the site has booted, or the counter was silent, fell or jumped.
  kNoReading,  // The same, and the gauge is dead now.
};

// A gauge logs at the full minute after a tip.
inline constexpr int64_t kRainReadingPeriodMs = 60'000;

// Whether the rain that `record` adds may have fallen at any time since the gauge's last reading, which is
// the last record of that boot whose coverage is not kNoReading.
constexpr bool is_rain_counted_late(const Record& record, int64_t last_reading_ms) {
  return RainCoverage{record.detail} != RainCoverage::kComplete &&
         last_reading_ms < record.time_ms - 2 * kRainReadingPeriodMs;
}

// `counted_um` is the rain since the boot, which never falls. `reading_um` is Sample::rain_um.
constexpr Record make_rain_reading_record(int64_t time_ms, RainCoverage coverage, int64_t counted_um,
                                          int64_t reading_um) {
  return {.time_ms = time_ms,
          .kind = RecordKind::kRain,
          .detail = static_cast<uint8_t>(coverage),
          .value = reading_um == kNoRainReading ? 0 : static_cast<float>(reading_um) / 1000,
          .amount = counted_um};
}

}  // namespace stormmesh

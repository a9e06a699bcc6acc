// The totals of one outfall's spills, as the page and the return show them.
#pragma once

#include <algorithm>

#include "analysis/report/spills.h"
#include "core/protocol/meter_config.h"

namespace stormmesh {

struct SpillSummary {
  int64_t volume_ml = 0;
  int64_t suspect_ml = 0;
  int64_t duration_ms = 0;
  int spill_count =
      0;  // Two rows with only unknown time between them may be one discharge, and count as one.
  int count_12_24 = 0;
  int dry_weather_count = 0;
  int unknown_weather_count = 0;
  bool has_every_volume = true;
  bool is_complete = true;  // No interval is unknown.
  bool is_provisional = false;
};

// Whether one unknown interval covers the time between two spills, but for the time that a site takes to
// notice a fault.
inline bool is_gap_unknown(const OutfallSpills& outfall, int64_t start_ms, int64_t end_ms) {
  constexpr int64_t kPauseMs = 3 * kDefaultMeterRefresh.count();
  return std::ranges::any_of(outfall.unknown_intervals, [&](const UnknownInterval& interval) {
    return interval.start_ms <= std::min(start_ms + kPauseMs, end_ms) &&
           interval.end_ms >= std::max(end_ms - kPauseMs, start_ms);
  });
}

inline SpillSummary summarise_spills(const OutfallSpills& outfall) {
  SpillSummary summary{.is_complete = !outfall.unknown_from_ms && outfall.unknown_intervals.empty()};
  for (const UnknownInterval& interval : outfall.unknown_intervals) {
    summary.suspect_ml += interval.suspect_ml;
    summary.is_provisional |= interval.end_ms >= outfall.provisional_from_ms;
  }
  // Rows that count as one discharge are in dry weather if any is, and otherwise unknown if any is.
  bool has_dry_row = false;
  bool has_unknown_row = false;
  const auto count_weather = [&] {
    summary.dry_weather_count += has_dry_row ? 1 : 0;
    summary.unknown_weather_count += has_unknown_row && !has_dry_row ? 1 : 0;
    has_dry_row = has_unknown_row = false;
  };
  for (const Spill& spill : outfall.spills) {
    summary.volume_ml += spill.volume_ml;
    summary.duration_ms += spill.get_duration_ms();
    summary.count_12_24 += spill.count_12_24;
    if (&spill == outfall.spills.data() || !is_gap_unknown(outfall, (&spill - 1)->end_ms, spill.start_ms)) {
      ++summary.spill_count;
      count_weather();
    }
    has_dry_row |= spill.is_dry_weather.value_or(false);
    has_unknown_row |= !spill.is_dry_weather.has_value();
    summary.has_every_volume &= spill.has_volume;
    summary.is_provisional |= spill.end_ms >= outfall.provisional_from_ms;
  }
  count_weather();
  return summary;
}

}  // namespace stormmesh

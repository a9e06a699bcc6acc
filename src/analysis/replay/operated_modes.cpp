#include "analysis/replay/operated_modes.h"

#include <algorithm>
#include <map>

namespace stormmesh {
namespace {

// A mode that lasts for less does not change a storm's spill.
constexpr int64_t kMinModeDurationMs = 5 * 60'000;

int64_t sum_overlap_ms(std::span<const RainInterval> intervals, int64_t start_ms, int64_t end_ms) {
  int64_t overlap_ms = 0;
  for (auto interval = std::ranges::upper_bound(intervals, start_ms, {}, &RainInterval::end_ms);
       interval != intervals.end() && interval->start_ms < end_ms; ++interval) {
    overlap_ms +=
        std::max<int64_t>(std::min(interval->end_ms, end_ms) - std::max(interval->start_ms, start_ms), 0);
  }
  return overlap_ms;
}

}  // namespace

OperatedMode find_operated_mode(const RecordedSite& site, std::span<const RainInterval> wet_intervals) {
  const std::vector<ModeChange>& changes = site.modes;
  std::map<SiteMode, int64_t> durations_ms;
  int64_t ordered_ms = 0;
  int64_t fallback_ms = 0;
  std::optional<SiteMode> mode;
  for (size_t index = 0; index < changes.size(); ++index) {
    const ModeChange& change = changes[index];
    const int64_t wet_ms = sum_overlap_ms(
        wet_intervals, change.time_ms, index + 1 < changes.size() ? changes[index + 1].time_ms : INT64_MAX);
    if (const std::optional<SiteMode> commissioned_mode = find_commissioned_mode(change.mode)) {
      mode = commissioned_mode;
    }
    if (mode) {
      durations_ms[*mode] += wet_ms;
    }
    ordered_ms +=
        change.mode == OperatingMode::kOverride || change.mode == OperatingMode::kLockout ? wet_ms : 0;
    fallback_ms +=
        change.mode == OperatingMode::kFallback || change.mode == OperatingMode::kSafety ? wet_ms : 0;
  }
  const auto is_wet = [&](int64_t time_ms) {
    return sum_overlap_ms(wet_intervals, time_ms, time_ms + 1) > 0;
  };
  const auto get_duration_ms = [](const auto& entry) { return entry.second; };
  return {.mode = mode ? std::optional(std::ranges::max_element(durations_ms, {}, get_duration_ms)->first)
                       : std::nullopt,
          .has_changed =
              std::ranges::count_if(durations_ms,
                                    [](const auto& entry) { return entry.second >= kMinModeDurationMs; }) > 1,
          .has_order = ordered_ms >= kMinModeDurationMs,
          .has_interruption =
              fallback_ms >= kMinModeDurationMs || std::ranges::any_of(site.trip_times_ms, is_wet)};
}

}  // namespace stormmesh

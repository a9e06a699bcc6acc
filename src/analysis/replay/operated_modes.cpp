#include "analysis/replay/operated_modes.h"

#include <algorithm>
#include <map>

namespace stormmesh {
namespace {

// A fallback that lasts for less does not change a storm's spill.
constexpr int64_t kMinFallbackMs = 5 * 60'000;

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
    fallback_ms +=
        change.mode == OperatingMode::kFallback || change.mode == OperatingMode::kSafety ? wet_ms : 0;
  }
  const auto is_wet = [&](TimeRange range) {
    return sum_overlap_ms(wet_intervals, range.from_ms, range.to_ms) > 0;
  };
  if (mode) {
    const auto get_duration_ms = [](const auto& entry) { return entry.second; };
    mode = std::ranges::max_element(durations_ms, {}, get_duration_ms)->first;
  }
  return {.mode = durations_ms[SiteMode::kMesh] > 0 ? SiteMode::kMesh : mode,
          .has_interruption =
              fallback_ms >= kMinFallbackMs || std::ranges::any_of(site.history.interruptions, is_wet)};
}

}  // namespace stormmesh

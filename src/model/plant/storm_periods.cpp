#include "model/plant/storm_periods.h"

#include <algorithm>
#include <cmath>

#include "model/plant/wet_record.h"

namespace stormmesh {
namespace {

constexpr int64_t kMinuteMs = 60'000;
constexpr int64_t kHourMs = 60 * kMinuteMs;
// The limits on harm are fractions of the inflow of a day with a storm.
constexpr int64_t kMinInflowMs = 24 * kHourMs;
// Less only wets the ground, and stays in the period of the storm before it.
constexpr double kMinStormDepthMm = 2;
// Sewage peaks at about twice its median.
constexpr double kMinStormFlowRatio = 3;

// Over the run. A series is 0 outside its points.
double compute_median_flow(const std::vector<CurvePoint>& points, double duration_s) {
  std::vector<std::pair<double, double>> segments;  // Each has its mean flow and its duration.
  for (size_t index = 0; index + 1 < points.size(); ++index) {
    segments.emplace_back(
        (points[index].y + points[index + 1].y) / 2,
        std::clamp(points[index + 1].x, 0.0, duration_s) - std::clamp(points[index].x, 0.0, duration_s));
  }
  std::ranges::sort(segments, std::greater());
  double time_s = 0;
  for (const auto& [flow, segment_s] : segments) {
    time_s += segment_s;
    if (time_s > duration_s / 2) {
      return flow;
    }
  }
  return 0;
}

// For a model whose storms are in its inflow series.
RainRecord find_inflow_peaks(const Model& model) {
  const double duration_s = model.options.duration_s;
  std::vector<bool> is_inflow(model.series.size());
  std::vector<RainInterval> peaks;
  for (const ExternalInflow& inflow : model.external_inflows) {
    if (inflow.series == kNoIndex || is_inflow[inflow.series]) {
      continue;
    }
    is_inflow[inflow.series] = true;
    const std::vector<CurvePoint>& points = model.series[inflow.series].points;
    const double max_dry_flow = kMinStormFlowRatio * std::max(compute_median_flow(points, duration_s), 0.0);
    for (size_t index = 0; index + 1 < points.size(); ++index) {
      if (std::max(points[index].y, points[index + 1].y) > max_dry_flow) {
        peaks.push_back(make_wet_interval(points[index].x, points[index + 1].x, duration_s));
      }
    }
  }
  return unite_intervals(std::move(peaks));
}

std::vector<RainInterval> list_storms(const Model& model) {
  const std::optional<RainRecord> rain = make_wet_record(model);
  return split_storms(rain ? *rain : find_inflow_peaks(model));
}

}  // namespace

std::vector<RainInterval> split_storms(const RainRecord& rain) {
  std::vector<RainInterval> storms;
  const std::vector<RainInterval>& intervals = rain.intervals;
  for (size_t first = 0, last = 0; first < intervals.size(); first = ++last) {
    while (last + 1 < intervals.size() &&
           intervals[last + 1].start_ms - intervals[last].end_ms < kStormDrainMs) {
      ++last;
    }
    const int64_t start_ms = intervals[first].start_ms;
    const int64_t end_ms = intervals[last].end_ms;
    if (const double depth_mm = rain.compute_depth_mm(start_ms, end_ms); depth_mm >= kMinStormDepthMm) {
      storms.push_back({start_ms, end_ms, depth_mm * kHourMs / static_cast<double>(end_ms - start_ms)});
    }
  }
  return storms;
}

std::vector<StormPeriod> list_storm_periods(const Model& model) {
  if (model.record_weather) {
    return model.record_weather->storm_periods;
  }
  std::vector<StormPeriod> periods{{0, kMinInflowMs}};
  for (const RainInterval& storm : list_storms(model)) {
    if (const int64_t start_ms = storm.start_ms / kMinuteMs * kMinuteMs; start_ms >= kStormDrainMs) {
      periods.back().inflow_end_ms = std::min(periods.back().inflow_end_ms, start_ms);
      periods.push_back({start_ms, start_ms + kMinInflowMs});
    }
    periods.back().inflow_end_ms =
        std::max(periods.back().inflow_end_ms, (storm.end_ms + kStormDrainMs) / kMinuteMs * kMinuteMs);
  }
  return periods;
}

bool has_dry_start(const Model& model) {
  const std::vector<RainInterval> storms = list_storms(model);
  return storms.empty() || storms.front().start_ms >= kStormDrainMs;
}

}  // namespace stormmesh

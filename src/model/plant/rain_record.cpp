#include "model/plant/rain_record.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <queue>
#include <set>
#include <span>
#include <tuple>
#include <utility>

#include "model/city/unit_conversions.h"
#include "model/plant/native/calendar.h"

namespace stormmesh {
namespace {

constexpr double kMsPerHour = 3.6e6;
constexpr double kMmPerHourPerMps = 3.6e6;

// The gauges' rain within the run, multiplied by the monthly factors of [ADJUSTMENTS].
std::vector<RainGauge> scale_gauges(const Model& model) {
  std::vector<RainGauge> gauges = model.gauges;
  if (!model.climate.has_rain_factors()) {
    return gauges;
  }
  for (RainGauge& gauge : gauges) {
    const std::vector<CurvePoint> points = std::exchange(gauge.intensities, {});
    double time_s = 0;
    for (size_t index = 0; index + 1 < points.size(); ++index) {
      const double end_s = std::min(points[index + 1].x, model.options.duration_s);
      time_s = std::max(points[index].x, 0.0);
      while (time_s < end_s) {
        const native::CalendarTime time = native::get_calendar_time(model, std::llround(1000 * time_s));
        gauge.intensities.push_back({time_s, points[index].y * model.climate.rain_factors[time.month_index]});
        time_s = std::min<double>(end_s, (time.day_number + 1) * kSecondsPerDay - model.options.start_unix_s);
      }
    }
    gauge.intensities.push_back({time_s, 0});
  }
  return gauges;
}

// Sweeps the points of all gauges in the order of time.
std::vector<RainInterval> merge_gauges(std::span<const RainGauge> gauges, double duration_s) {
  using Cursor = std::tuple<double, size_t, size_t>;  // The time, gauge and index of a point.
  std::priority_queue<Cursor, std::vector<Cursor>, std::greater<>> cursors;
  for (size_t gauge = 0; gauge < gauges.size(); ++gauge) {
    if (!gauges[gauge].intensities.empty()) {
      cursors.emplace(gauges[gauge].intensities.front().x, gauge, 0);
    }
  }
  std::vector<RainInterval> intervals;
  std::multiset<double> intensities_mps{0};
  int64_t start_ms = 0;
  while (!cursors.empty()) {
    const auto [time_s, gauge, index] = cursors.top();
    cursors.pop();
    const int64_t end_ms = std::llround(1000 * std::clamp(time_s, 0.0, duration_s));
    if (end_ms > start_ms && *intensities_mps.rbegin() > 0) {
      intervals.push_back({start_ms, end_ms, *intensities_mps.rbegin() * kMmPerHourPerMps});
    }
    start_ms = end_ms;
    const std::vector<CurvePoint>& points = gauges[gauge].intensities;
    if (index > 0) {
      intensities_mps.erase(intensities_mps.find(points[index - 1].y));
    }
    if (index + 1 < points.size()) {
      intensities_mps.insert(points[index].y);
      cursors.emplace(points[index + 1].x, gauge, index + 1);
    }
  }
  return intervals;
}

double sum_depth_mm(const std::vector<RainInterval>& intervals, int64_t start_ms, int64_t end_ms) {
  double depth_mm = 0;
  for (auto interval = std::ranges::upper_bound(intervals, start_ms, {}, &RainInterval::end_ms);
       interval != intervals.end() && interval->start_ms < end_ms; ++interval) {
    depth_mm += interval->compute_depth_mm(start_ms, end_ms);
  }
  return depth_mm;
}

}  // namespace

double RainInterval::compute_depth_mm(int64_t from_ms, int64_t to_ms) const {
  const int64_t overlap_ms = std::min(end_ms, to_ms) - std::max(start_ms, from_ms);
  return intensity_mm_per_h * static_cast<double>(overlap_ms) / kMsPerHour;
}

double RainRecord::compute_depth_mm(int64_t start_ms, int64_t end_ms) const {
  double depth_mm = gauge_intervals.empty() ? sum_depth_mm(intervals, start_ms, end_ms) : 0;
  for (const std::vector<RainInterval>& gauge : gauge_intervals) {
    depth_mm = std::max(depth_mm, sum_depth_mm(gauge, start_ms, end_ms));
  }
  return depth_mm;
}

std::optional<int64_t> RainRecord::find_last_rain_ms(int64_t time_ms) const {
  const auto next = std::ranges::upper_bound(intervals, time_ms, {}, &RainInterval::start_ms);
  return next == intervals.begin() ? std::nullopt : std::optional(std::min(next[-1].end_ms, time_ms));
}

std::vector<std::vector<RainInterval>> list_gauge_intervals(const Model& model) {
  std::vector<std::vector<RainInterval>> intervals;
  for (const RainGauge& gauge : scale_gauges(model)) {
    intervals.push_back(merge_gauges({&gauge, 1}, model.options.duration_s));
  }
  return intervals;
}

RainInterval make_wet_interval(double start_s, double end_s, double duration_s) {
  return {std::llround(1000 * std::clamp(start_s, 0.0, duration_s)),
          std::llround(1000 * std::clamp(end_s, 0.0, duration_s)), HUGE_VAL};
}

RainRecord unite_intervals(std::vector<RainInterval> intervals) {
  std::erase_if(intervals, [](const RainInterval& interval) { return interval.end_ms <= interval.start_ms; });
  std::ranges::sort(intervals, {}, &RainInterval::start_ms);
  RainRecord record;
  for (const RainInterval& interval : intervals) {
    if (record.intervals.empty() || interval.start_ms >= record.intervals.back().end_ms) {
      record.intervals.push_back(interval);
    }
    RainInterval& last = record.intervals.back();
    last.end_ms = std::max(last.end_ms, interval.end_ms);
    last.intensity_mm_per_h = std::max(last.intensity_mm_per_h, interval.intensity_mm_per_h);
  }
  return record;
}

std::optional<RainRecord> make_rain_record(const Model& model) {
  RainRecord record{merge_gauges(scale_gauges(model), model.options.duration_s)};
  if (model.record_weather) {
    return model.record_weather->has_rain_record ? std::optional(std::move(record)) : std::nullopt;
  }
  const bool has_inflow_series = std::ranges::any_of(
      model.external_inflows, [](const ExternalInflow& inflow) { return inflow.series != kNoIndex; });
  if (model.gauges.empty() ||
      (record.intervals.empty() && (has_inflow_series || !model.unread_forcing_paths.empty()))) {
    return std::nullopt;
  }
  return record;
}

std::optional<RainRecord> make_rain_record_by_gauge(const Model& model) {
  // A spill is in dry weather only if the gauges are known to hold all the rain.
  std::optional<RainRecord> record =
      model.unread_forcing_paths.empty() ? make_rain_record(model) : std::nullopt;
  if (record && model.gauges.size() > 1) {
    record->gauge_intervals = list_gauge_intervals(model);
  }
  return record;
}

}  // namespace stormmesh

#include "model/commissioning/design_loads.h"

#include <algorithm>
#include <cmath>

#include "model/city/runoff_outlet.h"

namespace stormmesh {
namespace {

constexpr double kReferenceRainMps = kReferenceRainMmPerH / 3.6e6;
constexpr double kPerviousRunoffFraction = 0.05;

double find_peak_factor(const Model& model, uint32_t pattern) {
  return pattern == kNoIndex ? 1 : std::ranges::max(model.patterns[pattern].factors);
}

// The daily peak of the driest whole day of the series, or its minimum if it has under two days. A series is
// 0 outside its points, so a shorter one that does not span the run is a storm's hydrograph.
double find_base_flow_m3s(const Model& model, const ExternalInflow& inflow) {
  constexpr double kDayS = 86'400;
  const Curve& series = model.series[inflow.series];
  const auto get_flow_m3s = [&](const CurvePoint& point) {
    return std::max(0.0, inflow.series_scale * point.y);
  };
  const double first_s = series.points.front().x;
  const double last_s = series.points.back().x;
  if (last_s - first_s < 2 * kDayS) {
    const bool spans_run = first_s <= 0 && last_s >= model.options.duration_s;
    return spans_run ? get_flow_m3s(std::ranges::min(series.points, {}, get_flow_m3s)) : 0;
  }
  double base_m3s = INFINITY;
  auto point = series.points.begin();
  for (double start_s = first_s; start_s + kDayS <= last_s;) {
    const double end_s = start_s + kDayS;
    double peak_m3s = std::max(get_flow_m3s({start_s, series.interpolate(start_s)}),
                               get_flow_m3s({end_s, series.interpolate(end_s)}));
    for (; point->x < end_s; ++point) {
      peak_m3s = std::max(peak_m3s, get_flow_m3s(*point));
    }
    base_m3s = std::min(base_m3s, peak_m3s);
    start_s = std::max(end_s, point->x - kDayS);  // The days between two points have no lower peak.
  }
  return base_m3s;
}

}  // namespace

std::vector<DesignLoad> compute_design_loads(const Model& model) {
  std::vector<DesignLoad> loads(model.nodes.size());
  for (const Subcatchment& catchment : model.subcatchments) {
    if (const uint32_t node = find_outlet_node(model, catchment); node != kNoIndex) {
      const double fraction = std::lerp(kPerviousRunoffFraction, 1.0, catchment.impervious_fraction);
      loads[node].runoff_m3s += fraction * catchment.area_m2 * kReferenceRainMps;
    }
  }
  for (const RdiiInflow& inflow : model.rdii_inflows) {
    for (const auto& months : model.hydrographs[inflow.hydrograph].responses) {
      const RainResponse& response = std::ranges::max(months, {}, &RainResponse::fraction);
      // A response that outlasts the storm never reaches its steady flow.
      const double steady_fraction = kReferenceStormS / std::max(kReferenceStormS, response.base_time_s / 2);
      loads[inflow.node].runoff_m3s +=
          response.fraction * steady_fraction * inflow.area_m2 * kReferenceRainMps;
    }
  }
  for (const DryWeatherInflow& inflow : model.dry_weather_inflows) {
    const auto get_factor = [&](PatternKind kind) {
      return find_peak_factor(model, inflow.patterns[static_cast<size_t>(kind)]);
    };
    loads[inflow.node].dry_m3s +=
        std::max(0.0, inflow.average_m3s) * get_factor(PatternKind::kMonthly) *
        get_factor(PatternKind::kDaily) *
        std::max(get_factor(PatternKind::kHourly), get_factor(PatternKind::kWeekend));
  }
  for (const ExternalInflow& inflow : model.external_inflows) {
    DesignLoad& load = loads[inflow.node];
    load.dry_m3s += std::max(0.0, inflow.baseline_m3s) * find_peak_factor(model, inflow.baseline_pattern);
    if (inflow.series != kNoIndex) {
      const auto [low, high] = std::ranges::minmax(model.series[inflow.series].points, {}, &CurvePoint::y);
      const double base_m3s = find_base_flow_m3s(model, inflow);
      load.dry_m3s += base_m3s;
      load.runoff_m3s +=
          std::max({base_m3s, inflow.series_scale * low.y, inflow.series_scale * high.y}) - base_m3s;
    }
  }
  return loads;
}

}  // namespace stormmesh

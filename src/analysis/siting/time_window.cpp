#include "analysis/siting/time_window.h"

#include <algorithm>
#include <cmath>

#include "model/city/unit_conversions.h"

namespace stormmesh {
namespace {

void shift_points(std::vector<CurvePoint>& points, double shift_s) {
  for (CurvePoint& point : points) {
    point.x -= shift_s;
  }
}

// Each run indexes its rain several times, so a window of a long record keeps only the rain that it can read.
void trim_rain(std::vector<CurvePoint>& points, double duration_s) {
  constexpr double kMaxRuleHistoryS = 48 * 3600;  // Of a control rule's past rain.
  const auto end = std::ranges::upper_bound(points, duration_s, {}, &CurvePoint::x);
  auto begin = std::ranges::upper_bound(points, -kMaxRuleHistoryS, {}, &CurvePoint::x);
  begin -= begin == points.begin() ? 0 : 1;
  std::vector<CurvePoint> kept_points(begin, end);
  if (end != points.end()) {
    kept_points.push_back({end->x, 0});
  }
  points = std::move(kept_points);
}

// A tide repeats daily from its first point, which lies at the start of the run.
Curve rotate_tide(const Curve& tide, double shift_s) {
  const double phase_s = shift_s - kSecondsPerDay * std::floor(shift_s / kSecondsPerDay);
  const double origin_s = tide.points.front().x + phase_s;
  Curve rotated{tide.name, {{0, tide.interpolate(origin_s)}}};
  for (const double day_start_s : {0.0, 1.0 * kSecondsPerDay}) {
    for (const CurvePoint& point : tide.points) {
      const double time_s = day_start_s + point.x - origin_s;
      if (time_s >= rotated.points.back().x && time_s < kSecondsPerDay &&
          point.x <= tide.points.front().x + kSecondsPerDay) {
        rotated.points.push_back({time_s, point.y});
      }
    }
  }
  rotated.points.push_back({kSecondsPerDay, rotated.points.front().y});
  return rotated;
}

}  // namespace

City cut_time_window(City city, int64_t start_s, int64_t duration_s, double warmup_h) {
  Model& model = city.model;
  model.options.start_unix_s += start_s;
  model.options.duration_s = duration_s;
  for (RainGauge& gauge : model.gauges) {
    shift_points(gauge.intensities, start_s);
    trim_rain(gauge.intensities, duration_s);
  }
  shift_points(model.climate.temperature_c.points, start_s);
  for (Curve& series : model.series) {
    shift_points(series.points, start_s);
  }
  for (Node& node : model.nodes) {
    if (node.outfall.kind == OutfallKind::kTidal) {
      model.curves.push_back(rotate_tide(model.curves[node.outfall.stage_table], start_s));
      node.outfall.stage_table = model.curves.size() - 1;
    }
  }
  for (ControlRule& rule : model.rules) {
    for (RuleCondition& condition : rule.conditions) {
      if (condition.left.attribute == RuleAttribute::kElapsedTime) {
        condition.value -= start_s;
        condition.curve_offset += start_s * condition.curve_scale;
      }
    }
  }
  city.scenario.warmup_h = std::max(city.scenario.warmup_h, warmup_h);
  city.scenario.faults.clear();
  city.scenario.operator_events.clear();
  return city;
}

}  // namespace stormmesh

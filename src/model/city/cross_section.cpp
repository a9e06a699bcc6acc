#include "model/city/cross_section.h"

#include <algorithm>
#include <cmath>

#include "model/city/section_outline.h"
#include "platform/support/sort_unique.h"

namespace stormmesh {
namespace {

double get_hypotenuse(double first, double second) { return std::sqrt(first * first + second * second); }

// The wetted length of both walls for each metre of depth, where the outline alone does not give it.
std::optional<double> find_wall_length_ratio(const CrossSection& section) {
  if (section.shape == SectionShape::kRectOpen) {
    return 2 - section.parameters[0];
  }
  if (section.shape == SectionShape::kTrapezoidal) {
    return get_hypotenuse(1, section.parameters[1]) + get_hypotenuse(1, section.parameters[2]);
  }
  return std::nullopt;
}

struct TransectFlow {
  double width_m = 0;
  double area_m2 = 0;
  double conveyance = 0;  // Flow in m3/s at a slope of 1.
};

double get_segment_roughness(const Transect& transect, size_t end_station) {
  if (transect.stations[end_station].x > transect.right_bank_m) {
    return transect.right_roughness;
  }
  return transect.stations[end_station - 1].x < transect.left_bank_m ? transect.left_roughness
                                                                     : transect.channel_roughness;
}

// Sums Manning's conveyance over the parts that dry ground or a change of roughness separates.
TransectFlow measure_transect(const Transect& transect, double depth_m) {
  const std::vector<CurvePoint>& stations = transect.stations;
  TransectFlow flow;
  double part_area_m2 = 0;
  double part_perimeter_m = std::max(0.0, depth_m - stations.front().y);  // A wall closes the first end.
  for (size_t index = 1; index < stations.size(); ++index) {
    const auto [low_m, high_m] = std::minmax(stations[index - 1].y, stations[index].y);
    if (low_m >= depth_m) {
      continue;
    }
    const double wet_fraction = high_m > depth_m ? (depth_m - low_m) / (high_m - low_m) : 1;
    const double width_m = wet_fraction * (stations[index].x - stations[index - 1].x);
    const double rise_m = wet_fraction * (high_m - low_m);
    flow.width_m += width_m;
    part_area_m2 += width_m * (depth_m - low_m - rise_m / 2);
    part_perimeter_m += get_hypotenuse(width_m, rise_m);
    const double roughness = get_segment_roughness(transect, index);
    if (index + 1 == stations.size() || stations[index].y >= depth_m ||
        get_segment_roughness(transect, index + 1) != roughness) {
      if (part_area_m2 > 0) {
        flow.conveyance += part_area_m2 * std::pow(part_area_m2 / part_perimeter_m, 2.0 / 3) / roughness;
      }
      flow.area_m2 += part_area_m2;
      part_area_m2 = 0;
      part_perimeter_m = 0;
    }
  }
  return flow;
}

// Area is extended as SWMM extends it: to 0 at the invert, and along the last slope if that rises.
CurvePoint get_storage_curve_point(const Curve& curve, double depth_m) {
  const std::vector<CurvePoint>& points = curve.points;
  const CurvePoint& last = points.back();
  if (depth_m < points.front().x) {
    return {depth_m, points.front().y * depth_m / points.front().x};
  }
  if (depth_m <= last.x || points.size() < 2 || last.x == points[points.size() - 2].x) {
    return {depth_m, curve.interpolate(depth_m)};
  }
  const CurvePoint& previous = points[points.size() - 2];
  return {depth_m,
          last.y + std::max(0.0, (last.y - previous.y) / (last.x - previous.x)) * (depth_m - last.x)};
}

double integrate_storage_curve(const Curve& curve, double depth_m) {
  CurvePoint previous = get_storage_curve_point(curve, 0);
  double volume_m3 = 0;
  const auto add_layer = [&](const CurvePoint& point) {
    volume_m3 += (previous.y + point.y) / 2 * (point.x - previous.x);
    previous = point;
  };
  for (const CurvePoint& point : curve.points) {
    if (point.x >= 0 && point.x < depth_m) {
      add_layer(point);
    }
  }
  add_layer(get_storage_curve_point(curve, depth_m));
  return volume_m3;
}

}  // namespace

SectionGeometry::SectionGeometry(const CrossSection& section, const Model& model)
    : full_depth_m_(section.full_depth_m) {
  if (section.shape == SectionShape::kDummy) {
    levels_.push_back({});
  } else if (section.shape == SectionShape::kIrregular || section.shape == SectionShape::kStreet) {
    integrate_transect(model.transects[section.table]);
  } else if (section.shape == SectionShape::kCircular || section.shape == SectionShape::kForceMain) {
    is_closed_ = true;
  } else {
    integrate_outline(section, model);
  }
  full_area_m2_ = get_area_m2(full_depth_m_);
}

const std::vector<SectionGeometry::Level>& SectionGeometry::get_unit_circle_levels() {
  static const std::vector<Level> kLevels = [] {
    SectionGeometry circle;
    circle.integrate_outline({.shape = SectionShape::kCircular, .full_depth_m = 1, .max_width_m = 1}, {});
    return circle.levels_;
  }();
  return kLevels;
}

void SectionGeometry::integrate_outline(const CrossSection& section, const Model& model) {
  const SectionOutline outline = trace_outline(section, model);
  const std::optional<double> wall_length_ratio = find_wall_length_ratio(section);
  is_closed_ = outline.is_closed;
  levels_.reserve(outline.widths.size());
  Level level{0, outline.widths.front().y, 0, outline.widths.front().y};
  for (const auto [depth_m, width_m] : outline.widths) {
    const double rise_m = depth_m - level.depth_m;
    level.area_m2 += (level.width_m + width_m) / 2 * rise_m;
    level.perimeter_m +=
        wall_length_ratio ? *wall_length_ratio * rise_m : get_hypotenuse(2 * rise_m, width_m - level.width_m);
    level.depth_m = depth_m;
    level.width_m = width_m;
    levels_.push_back(level);
  }
  roof_width_m_ = is_closed_ ? level.width_m : 0;
  if (outline.full_area_m2 > 0) {
    const double area_scale = outline.full_area_m2 / level.area_m2;
    const double perimeter_scale = outline.full_area_m2 / outline.full_hydraulic_radius_m / level.perimeter_m;
    for (Level& scaled : levels_) {
      scaled.width_m *= area_scale;
      scaled.area_m2 *= area_scale;
      scaled.perimeter_m *= perimeter_scale;
    }
  }
}

void SectionGeometry::integrate_transect(const Transect& transect) {
  constexpr int kStepCount = 50;
  constexpr double kJustAbove = 1e-9;  // The width jumps where the ground is level.
  std::vector<double> depths_m;
  for (int step = 0; step <= kStepCount; ++step) {
    depths_m.push_back(full_depth_m_ * step / kStepCount);
  }
  for (const CurvePoint& station : transect.stations) {
    depths_m.push_back(station.y);
    depths_m.push_back(std::min(full_depth_m_, station.y + kJustAbove * full_depth_m_));
  }
  sort_unique(depths_m);
  for (const double depth_m : depths_m) {
    const TransectFlow flow = measure_transect(transect, depth_m);
    const double radius_m =
        flow.area_m2 > 0 ? std::pow(flow.conveyance * transect.channel_roughness / flow.area_m2, 1.5) : 0;
    levels_.push_back({depth_m, flow.width_m, flow.area_m2, radius_m > 0 ? flow.area_m2 / radius_m : 0});
  }
}

SectionGeometry::Level SectionGeometry::interpolate_levels(const std::vector<Level>& levels, double depth_m) {
  if (depth_m < levels.front().depth_m) {
    return levels.front();
  }
  if (!(depth_m < levels.back().depth_m)) {
    return levels.back();
  }
  const auto upper = std::ranges::upper_bound(levels, depth_m, {}, &Level::depth_m);
  const Level& lower = *(upper - 1);
  const double rise_m = depth_m - lower.depth_m;
  const double fraction = rise_m / (upper->depth_m - lower.depth_m);
  const double width_m = lower.width_m + fraction * (upper->width_m - lower.width_m);
  return {depth_m, width_m, lower.area_m2 + (lower.width_m + width_m) / 2 * rise_m,
          lower.perimeter_m + fraction * (upper->perimeter_m - lower.perimeter_m)};
}

SectionGeometry::Level SectionGeometry::get_level(double depth_m) const {
  if (!levels_.empty()) {
    return interpolate_levels(levels_, depth_m);
  }
  const double scale_m = full_depth_m_;
  const Level unit = interpolate_levels(get_unit_circle_levels(), depth_m / scale_m);
  return {unit.depth_m * scale_m, unit.width_m * scale_m, unit.area_m2 * scale_m * scale_m,
          unit.perimeter_m * scale_m};
}

double SectionGeometry::get_area_m2(double depth_m) const { return get_level(depth_m).area_m2; }

double SectionGeometry::get_top_width_m(double depth_m) const { return get_level(depth_m).width_m; }

double SectionGeometry::get_hydraulic_radius_m(double depth_m) const {
  const Level level = get_level(depth_m);
  const double perimeter_m = level.perimeter_m + (depth_m >= full_depth_m_ ? roof_width_m_ : 0);
  return perimeter_m > 0 ? level.area_m2 / perimeter_m : 0;
}

double get_conduit_slope(const Model& model, const Link& link) {
  constexpr double kMinDropM = 0.0003048;
  const double drop_m = model.nodes[link.from_node].invert_m + link.from_offset_m -
                        (model.nodes[link.to_node].invert_m + link.to_offset_m);
  const double sine = std::max(kMinDropM, std::abs(drop_m)) / link.conduit.length_m;
  const double slope = std::max(model.options.min_slope, sine < 1 ? sine / std::sqrt(1 - sine * sine) : sine);
  return drop_m < 0 ? -slope : slope;
}

double get_full_flow_m3s(const Model& model, const Link& link) {
  const SectionGeometry geometry(link.section, model);
  return link.section.barrel_count * geometry.get_full_area_m2() *
         std::pow(geometry.get_full_hydraulic_radius_m(), 2.0 / 3) *
         std::sqrt(std::abs(get_conduit_slope(model, link))) / link.conduit.roughness;
}

double get_storage_area_m2(const Model& model, const Node& node, double depth_m) {
  const StorageUnit& storage = node.storage;
  depth_m = std::max(0.0, depth_m);
  if (storage.shape == StorageShape::kTabular) {
    return get_storage_curve_point(model.curves[storage.curve], depth_m).y;
  }
  if (storage.shape == StorageShape::kQuadratic) {
    return storage.a0 + depth_m * (storage.a1 + depth_m * storage.a2);
  }
  return storage.a0 + storage.a1 * std::pow(depth_m, storage.a2);
}

double get_storage_volume_m3(const Model& model, const Node& node, double depth_m) {
  const StorageUnit& storage = node.storage;
  depth_m = std::max(0.0, depth_m);
  if (storage.shape == StorageShape::kTabular) {
    return integrate_storage_curve(model.curves[storage.curve], depth_m);
  }
  if (storage.shape == StorageShape::kQuadratic) {
    return depth_m * (storage.a0 + depth_m * (storage.a1 / 2 + depth_m * storage.a2 / 3));
  }
  return storage.a0 * depth_m + storage.a1 * std::pow(depth_m, storage.a2 + 1) / (storage.a2 + 1);
}

}  // namespace stormmesh

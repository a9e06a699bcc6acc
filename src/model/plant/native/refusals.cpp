#include "model/plant/native/refusals.h"

#include <algorithm>
#include <cmath>
#include <string_view>

#include "model/city/cross_section.h"
#include "model/plant/native/kernels/blocks.h"
#include "model/plant/native/sections.h"
#include "platform/support/input_error.h"

namespace stormmesh::native {
namespace {

// Each is far beyond any sewer.
constexpr double kMaxHeightM = 1e5;
constexpr double kMinSectionM = 1e-4;
constexpr double kMaxSectionM = 1e4;
constexpr double kMinLengthM = 1e-3;
constexpr double kMaxLengthM = 1e6;
constexpr double kMinRoughness = 1e-5;
constexpr double kMaxRoughness = 1e3;
constexpr double kMaxAreaM2 = 1e10;
constexpr double kMaxConduitVolumeM3 = 1e9;
constexpr double kMaxCoefficient = 1e6;

// For what clamp_to_routable_ranges() leaves, because commissioning needs the native plant too.
constexpr std::string_view kPassiveRemedy = "use --plant swmm with --policy passive";

// Names an asset in the refusal of one of its quantities.
struct Asset {
  const Model& model;
  std::string_view name;
  uint32_t line_number;

  void require_range(std::string_view quantity, double value, double low, double high,
                     std::string_view remedy = "use --plant swmm") const {
    if (!(value >= low && value <= high)) {
      throw InputError(model.path, line_number,
                       fmt::format("'{}': {} is {:g}, and the native plant takes {:g} to {:g}; {}", name,
                                   quantity, value, low, high, remedy));
    }
  }
};

double get_peak_magnitude(const Curve& curve) {
  double peak = 0;
  for (const CurvePoint& point : curve.points) {
    peak = std::max(peak, std::abs(point.y));
  }
  return peak;
}

double get_peak_factor(const Model& model, uint32_t pattern) {
  return pattern == kNoIndex ? 1
                             : std::abs(std::ranges::max(model.patterns[pattern].factors, {},
                                                         [](double factor) { return std::abs(factor); }));
}

void check_node(const Model& model, const Node& node) {
  const Asset asset{model, node.name, node.line_number};
  asset.require_range("the invert in m", node.invert_m, -kMaxHeightM, kMaxHeightM, kPassiveRemedy);
  asset.require_range("the depth in m", node.max_depth_m, 0, kMaxHeightM);
  asset.require_range("the ponded area in m2", node.ponded_area_m2, 0, kMaxAreaM2);
  if (node.kind == NodeKind::kStorage) {
    asset.require_range("the area at the rim in m2",
                        std::abs(get_storage_area_m2(model, node, node.max_depth_m)), 0, kMaxAreaM2);
  }
}

void check_link(const Model& model, const Link& link) {
  const Asset asset{model, link.name, link.line_number};
  const CrossSection& section = link.section;
  asset.require_range("the offset in m", std::max(link.from_offset_m, link.to_offset_m), 0, kMaxHeightM);
  if (section.shape != SectionShape::kDummy) {
    asset.require_range("the section's depth in m", section.full_depth_m, kMinSectionM, kMaxSectionM);
    asset.require_range("the section's width in m", section.max_width_m, kMinSectionM, kMaxLengthM);
  }
  if (is_true_conduit(link)) {
    asset.require_range("the length in m", link.conduit.length_m, kMinLengthM, kMaxLengthM);
    asset.require_range("the roughness", link.conduit.roughness, kMinRoughness, kMaxRoughness);
    asset.require_range("the initial flow in m3/s", link.conduit.initial_flow_m3s, -kMaxFlowM3s, kMaxFlowM3s);
    asset.require_range("the bounding volume in m3",
                        std::max(link.conduit.length_m, 1e2) * section.full_depth_m * section.max_width_m *
                            section.barrel_count,
                        0, kMaxConduitVolumeM3, kPassiveRemedy);
  }
  asset.require_range("the discharge coefficient",
                      std::max(link.orifice.discharge_coefficient, link.weir.discharge_coefficient), 0,
                      kMaxCoefficient);
}

void check_inflows(const Model& model) {
  const auto check_flow = [&](uint32_t node, double flow_m3s) {
    const Asset asset{model, model.nodes[node].name, model.nodes[node].line_number};
    asset.require_range("the inflow in m3/s", flow_m3s, -kMaxFlowM3s, kMaxFlowM3s, kPassiveRemedy);
  };
  std::vector<double> series_peaks(model.series.size());
  std::ranges::transform(model.series, series_peaks.begin(), get_peak_magnitude);
  for (const ExternalInflow& inflow : model.external_inflows) {
    check_flow(inflow.node, inflow.baseline_m3s * get_peak_factor(model, inflow.baseline_pattern));
    check_flow(inflow.node,
               inflow.series == kNoIndex ? 0 : inflow.series_scale * series_peaks[inflow.series]);
  }
  for (const DryWeatherInflow& inflow : model.dry_weather_inflows) {
    double peak_m3s = inflow.average_m3s;
    for (const uint32_t pattern : inflow.patterns) {
      peak_m3s *= get_peak_factor(model, pattern);
    }
    check_flow(inflow.node, peak_m3s);
  }
  for (const Subcatchment& subcatchment : model.subcatchments) {
    const Asset asset{model, subcatchment.name, subcatchment.line_number};
    asset.require_range("the area in m2", subcatchment.area_m2, 0, 100 * kMaxAreaM2);
  }
}

}  // namespace

void clamp_to_routable_ranges(Model& model) {
  for (Node& node : model.nodes) {
    node.max_depth_m = std::min(node.max_depth_m, kMaxHeightM);
    node.ponded_area_m2 = std::min(node.ponded_area_m2, kMaxAreaM2);
    if (node.kind == NodeKind::kStorage &&
        std::abs(get_storage_area_m2(model, node, node.max_depth_m)) > kMaxAreaM2) {
      node.storage = {.a0 = kMaxAreaM2};
    }
  }
  for (Link& link : model.links) {
    CrossSection& section = link.section;
    const double depth_m = std::clamp(section.full_depth_m, kMinSectionM, kMaxSectionM);
    const double width_m = std::clamp(section.max_width_m, kMinSectionM, kMaxLengthM);
    if (section.shape != SectionShape::kDummy &&
        (depth_m != section.full_depth_m || width_m != section.max_width_m)) {
      section = {.shape = link.kind == LinkKind::kWeir ? SectionShape::kRectOpen : SectionShape::kRectClosed,
                 .full_depth_m = depth_m,
                 .max_width_m = width_m};
    }
    link.from_offset_m = std::min(link.from_offset_m, kMaxHeightM);
    link.to_offset_m = std::min(link.to_offset_m, kMaxHeightM);
    link.orifice.discharge_coefficient = std::min(link.orifice.discharge_coefficient, kMaxCoefficient);
    link.weir.discharge_coefficient = std::min(link.weir.discharge_coefficient, kMaxCoefficient);
    if (is_true_conduit(link)) {
      link.conduit.length_m = std::clamp(link.conduit.length_m, kMinLengthM, kMaxLengthM);
      link.conduit.roughness = std::clamp(link.conduit.roughness, kMinRoughness, kMaxRoughness);
      link.conduit.initial_flow_m3s =
          std::clamp<double>(link.conduit.initial_flow_m3s, -kMaxFlowM3s, kMaxFlowM3s);
    }
  }
}

void refuse_unroutable_model(const Model& model) {
  refuse_unsupported_features(model);
  for (const Node& node : model.nodes) {
    check_node(model, node);
  }
  for (const Link& link : model.links) {
    check_link(model, link);
  }
  check_inflows(model);
}

}  // namespace stormmesh::native

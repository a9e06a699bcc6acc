#include "model/commissioning/link_ratings.h"

#include <algorithm>
#include <cmath>

#include "model/city/cross_section.h"
#include "model/commissioning/drainage.h"

namespace stormmesh {
namespace {

// The dry-run depth of a pump without a stop depth: this much, or this fraction of the safety limit if that
// is less.
constexpr double kDefaultDryRunDepthM = 0.1;
constexpr double kDefaultDryRunFraction = 0.1;
// A level pipe still flows, driven by the water surface.
constexpr double kMinHydraulicGradient = 2e-4;

Duration convert_seconds(double seconds) { return Duration(std::llround(seconds * 1000)); }

double look_up_step(const Curve& curve, double x) {
  const auto step = std::ranges::find_if(curve.points, [&](const CurvePoint& point) { return point.x > x; });
  return step == curve.points.end() ? curve.points.back().y : step->y;
}

void tabulate_pump(const Model& model, const Link& link, double max_head_m, Rating& rating) {
  rating.kind = RatingKind::kDepthCurve;
  if (link.pump.kind == PumpKind::kIdeal) {
    rating.table.values.fill(kUnlimitedFlowM3s);
    return;
  }
  const Curve& curve = model.curves[link.pump.curve];
  if (link.pump.kind == PumpKind::kHead || link.pump.kind == PumpKind::kVariableSpeed) {
    rating.kind = RatingKind::kHeadCurve;
    rating.table = tabulate_function(-curve.points.back().x, -curve.points.front().x,
                                     [&](double head_m) { return curve.interpolate(-head_m); });
    return;
  }
  const Node& well = model.nodes[link.from_node];
  rating.table = tabulate_function(0, max_head_m, [&](double depth_m) {
    if (link.pump.kind == PumpKind::kDepth) {
      return curve.interpolate(depth_m);
    }
    if (link.pump.kind == PumpKind::kDepthSteps) {
      return look_up_step(curve, depth_m);
    }
    return look_up_step(curve, well.kind == NodeKind::kStorage ? get_storage_volume_m3(model, well, depth_m)
                                                               : depth_m * model.options.min_surface_area_m2);
  });
}

double compute_weir_flow_m3s(const Link& link, double head_m) {
  const double height_m = link.section.full_depth_m;
  const double wetted_m = std::min(head_m, height_m);
  const double width_m = link.weir.kind == WeirKind::kVNotch
                             ? link.section.max_width_m * wetted_m / height_m / 2
                             : link.section.max_width_m;
  return link.weir.discharge_coefficient * width_m * wetted_m * std::sqrt(head_m);
}

// Heights are measured from `datum_m`, and the tables reach to `max_level_m`; both are elevations.
Rating build_rating(const Model& model, const Link& link, double datum_m, double max_level_m) {
  const double crest_m = get_link_elevation_m(model, link, link.from_node);
  const double max_head_m = max_level_m - crest_m;
  Rating rating{.crest_m = static_cast<float>(crest_m - datum_m),
                .height_m = static_cast<float>(link.section.full_depth_m),
                .downstream_invert_m = static_cast<float>(model.nodes[link.to_node].invert_m - datum_m)};
  if (link.kind == LinkKind::kPump) {
    tabulate_pump(model, link, max_head_m, rating);
  } else if (link.kind == LinkKind::kOrifice) {
    const SectionGeometry geometry(link.section, model);
    rating.kind = link.orifice.is_bottom ? RatingKind::kBottomOrifice : RatingKind::kSideOrifice;
    rating.table = tabulate_function(0, rating.height_m, [&](double opening_m) {
      return link.orifice.discharge_coefficient * geometry.get_area_m2(opening_m);
    });
  } else if (link.kind == LinkKind::kWeir) {
    rating.kind = RatingKind::kWeir;
    rating.table =
        tabulate_function(0, max_head_m, [&](double head_m) { return compute_weir_flow_m3s(link, head_m); });
  } else {
    const Outlet& outlet = link.outlet;
    rating.kind = outlet.uses_head_difference ? RatingKind::kHeadCurve : RatingKind::kDepthCurve;
    rating.table = tabulate_function(0, max_head_m, [&](double head_m) {
      return outlet.curve == kNoIndex ? outlet.coefficient * std::pow(head_m, outlet.exponent)
                                      : model.curves[outlet.curve].interpolate(head_m);
    });
  }
  return rating;
}

double estimate_conduit_capacity_m3s(const Model& model, const Link& link, uint32_t node, double level_m) {
  if (link.section.shape == SectionShape::kDummy) {
    return kUnlimitedFlowM3s;
  }
  const SectionGeometry geometry(link.section, model);
  const double invert_m = get_link_elevation_m(model, link, node);
  if (level_m <= invert_m) {
    return 0;
  }
  const double depth_m = std::min(level_m - invert_m, geometry.get_full_depth_m());
  const double outlet_level_m = get_link_elevation_m(model, link, get_other_node(link, node)) + depth_m;
  const double gradient = std::max((level_m - outlet_level_m) / link.conduit.length_m, kMinHydraulicGradient);
  const double flow_m3s = geometry.get_area_m2(depth_m) * std::sqrt(gradient) / link.conduit.roughness *
                          std::pow(geometry.get_hydraulic_radius_m(depth_m), 2.0 / 3);
  const double limit_m3s = link.conduit.max_flow_m3s;
  return link.section.barrel_count * (limit_m3s > 0 ? std::min(flow_m3s, limit_m3s) : flow_m3s);
}

}  // namespace

double estimate_link_capacity_m3s(const Model& model, const Link& link, uint32_t node, double depth_m) {
  const double invert_m = model.nodes[node].invert_m;
  if (link.kind == LinkKind::kConduit) {
    return estimate_conduit_capacity_m3s(model, link, node, invert_m + depth_m);
  }
  if (link.from_node != node) {
    return 0;
  }
  return build_rating(model, link, invert_m, invert_m + depth_m)
      .compute_flow_m3s(1, static_cast<float>(depth_m), 0);
}

bool has_control_rule(const Model& model, uint32_t link) {
  return std::ranges::any_of(model.rules, [&](const ControlRule& rule) {
    return std::ranges::count(rule.then_actions, link, &RuleAction::link) > 0 ||
           std::ranges::count(rule.else_actions, link, &RuleAction::link) > 0;
  });
}

ActuatorConfig commission_actuator(const Model& model, const Site& site, const DrivenLink& driven) {
  const Link& link = model.links[driven.link];
  const double datum_m = model.nodes[site.node].invert_m;
  ActuatorConfig actuator;
  actuator.has_rules = has_control_rule(model, driven.link);
  actuator.rating = build_rating(model, link, datum_m, datum_m + site.max_depth_m + kFloatMarginM);
  actuator.rated_flow_m3s = actuator.rating.compute_flow_m3s(1, static_cast<float>(site.max_depth_m), 0);
  if (link.kind != LinkKind::kPump) {
    actuator.limits.stroke = convert_seconds(driven.limits.gate_stroke_s);
    return actuator;
  }
  const double dry_run_depth_m =
      link.pump.shutoff_depth_m > 0
          ? kDryRunFraction * link.pump.shutoff_depth_m
          : std::min(kDefaultDryRunDepthM, kDefaultDryRunFraction * site.max_depth_m);
  actuator.limits = {
      .kind = ActuatorKind::kPump,
      .max_starts_per_hour = static_cast<uint16_t>(driven.limits.pump_starts_per_hour),
      .dry_run_depth_m = static_cast<float>(std::max(0.0, actuator.rating.crest_m + dry_run_depth_m)),
      .min_run = convert_seconds(driven.limits.pump_min_run_s),
      .min_rest = convert_seconds(driven.limits.pump_min_rest_s)};
  actuator.start_depth_m = std::max(link.pump.startup_depth_m, link.pump.shutoff_depth_m);
  actuator.stop_depth_m = link.pump.shutoff_depth_m;
  // A pump that never stops, and whose flow falls to nothing with the depth, protects itself.
  if (actuator.start_depth_m == 0 && actuator.rating.kind == RatingKind::kDepthCurve &&
      actuator.rating.table.values.front() == 0) {
    actuator.limits.dry_run_depth_m = -1;
  }
  return actuator;
}

}  // namespace stormmesh

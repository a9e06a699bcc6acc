#include "model/plant/native/rule_variables.h"
#include "model/city/gravity_directions.h"

#include <algorithm>
#include <cmath>

#include "model/city/ponding.h"
#include "model/plant/native/calendar.h"
#include "model/plant/native/conduit_properties.h"

namespace stormmesh::native {
namespace {

double get_node_depth_m(const RuleVariables& state, uint32_t node) {
  return state.stores.get_depth_m(state.layout.store_by_node[node]);
}

double compute_node_inflow_m3s(const RuleVariables& state, uint32_t node, int64_t time_ms) {
  double sum_m3s = state.lateral_inflows.get_steady_flows_m3s()[node];
  state.lateral_inflows.visit_series_flows(time_ms / 1000.0, [&](uint32_t other_node, double flow_m3s) {
    sum_m3s += other_node == node ? flow_m3s : 0;
  });
  return sum_m3s;
}

double get_link_flow_m3s(const RuleVariables& state, uint32_t link) {
  const float flow_m3s = state.transfers.get_flow_m3s(state.layout.slot_by_link[link]);
  return state.layout.is_link_reversed[link] ? -flow_m3s : flow_m3s;
}

double compute_link_depth_m(const RuleVariables& state, uint32_t link_index) {
  const Link& link = state.model.links[link_index];
  const auto get_end_depth_m = [&](uint32_t node, double offset_m) {
    return std::clamp(get_node_depth_m(state, node) - offset_m, 0.0, link.section.full_depth_m);
  };
  if (link.kind == LinkKind::kOutlet) {
    return std::max(0.0, get_node_depth_m(state, link.from_node) - link.from_offset_m);
  }
  const double from_depth_m = get_end_depth_m(link.from_node, link.from_offset_m);
  if (!is_true_conduit(link)) {
    return std::min(from_depth_m, link.section.full_depth_m * state.settings.get_setting(link_index));
  }
  const double to_depth_m = get_end_depth_m(link.to_node, link.to_offset_m);
  const double flow_m3s = get_link_flow_m3s(state, link_index);
  const double entry_depth_m = flow_m3s < 0 ? to_depth_m : from_depth_m;
  double exit_depth_m = flow_m3s < 0 ? from_depth_m : to_depth_m;
  // At a free fall the node's depth says nothing of the conduit's.
  if (const uint32_t exit = flow_m3s < 0 ? link.from_node : link.to_node;
      exit_depth_m < entry_depth_m &&
      (state.model.nodes[exit].kind == NodeKind::kOutfall || get_end_offset_m(link, exit) > 0)) {
    const double critical_depth_m =
        state.sections.look_up_critical_depth_m(link_index, std::abs(flow_m3s) / link.section.barrel_count);
    exit_depth_m = std::clamp(critical_depth_m, exit_depth_m, entry_depth_m);
  }
  return (entry_depth_m + exit_depth_m) / 2;
}

double compute_link_speed_mps(const RuleVariables& state, uint32_t link_index, double depth_m) {
  const Link& link = state.model.links[link_index];
  if (!is_true_conduit(link)) {
    return 0;
  }
  const double area_m2 = state.sections.get_geometry(link_index).get_area_m2(depth_m);
  return area_m2 > 0 ? std::abs(get_link_flow_m3s(state, link_index)) / (area_m2 * link.section.barrel_count)
                     : 0;
}

double compute_node_volume_m3(const RuleVariables& state, uint32_t node_index) {
  const Node& node = state.model.nodes[node_index];
  const double depth_m = get_node_depth_m(state, node_index);
  return node.kind == NodeKind::kStorage ? get_storage_volume_m3(state.model, node, depth_m)
                                         : compute_ponded_volume_m3(state.model, node, depth_m);
}

}  // namespace

LinkState RuleVariables::compute_link_state(uint32_t link) const {
  const double flow_m3s = get_link_flow_m3s(*this, link);
  const double depth_m = compute_link_depth_m(*this, link);
  return {flow_m3s, depth_m, std::copysign(compute_link_speed_mps(*this, link, depth_m), flow_m3s)};
}

std::optional<double> RuleVariables::evaluate(RuleVariable variable, int64_t time_ms) const {
  const uint32_t index = variable.index;
  const int64_t clock_ms = get_clock_ms(time_ms);
  switch (variable.attribute) {
    case RuleAttribute::kNodeDepth:
      return get_node_depth_m(*this, index);
    case RuleAttribute::kNodeMaxDepth:
      return model.nodes[index].max_depth_m;
    case RuleAttribute::kNodeHead:
      return model.nodes[index].invert_m + get_node_depth_m(*this, index);
    case RuleAttribute::kNodeVolume:
      return compute_node_volume_m3(*this, index);
    case RuleAttribute::kNodeInflow:
      return compute_node_inflow_m3s(*this, index, time_ms);
    case RuleAttribute::kLinkFlow:
      return get_link_flow_m3s(*this, index);
    case RuleAttribute::kLinkFullFlow:
      return is_true_conduit(model.links[index])
                 ? compute_conduit_properties(model, sections, index).full_flow_m3s
                 : 0;
    case RuleAttribute::kLinkDepth:
      return compute_link_depth_m(*this, index);
    case RuleAttribute::kLinkFullDepth:
      return model.links[index].section.full_depth_m;
    case RuleAttribute::kLinkVelocity:
      return compute_link_speed_mps(*this, index, compute_link_depth_m(*this, index));
    case RuleAttribute::kLinkLength:
      return model.links[index].conduit.length_m;
    case RuleAttribute::kLinkSlope:
      return is_true_conduit(model.links[index]) ? std::abs(get_conduit_slope(model, model.links[index])) : 0;
    case RuleAttribute::kLinkSetting:
      return settings.get_setting(index);
    case RuleAttribute::kLinkTimeOpen:
    case RuleAttribute::kLinkTimeClosed:
      if ((settings.get_setting(index) > 0) != (variable.attribute == RuleAttribute::kLinkTimeOpen)) {
        return std::nullopt;
      }
      return (time_ms - settings.get_switch_time_ms(index)) / 1000.0;
    case RuleAttribute::kGaugeIntensity:
      return lateral_inflows.get_weather().rain_mps[index];
    case RuleAttribute::kGaugePastDepth: {
      const double end_s = std::floor(std::max<int64_t>(time_ms, 0) / 3.6e6) * 3600;
      return integrate_rain_m(model.gauges[index].intensities,
                              std::max(end_s - 3600.0 * variable.hour_count, 0.0), end_s);
    }
    case RuleAttribute::kExpression:
      return model.rule_expressions[index].evaluate([&](uint32_t named) {
        return evaluate(model.rule_variables[named].variable, time_ms).value_or(0) /
               model.rule_variables[named].unit;
      });
    case RuleAttribute::kElapsedTime:
      return clock_ms / 1000.0;
    case RuleAttribute::kDate:
      return get_calendar_time(model, clock_ms).day_number;
    case RuleAttribute::kClockTime:
      return get_calendar_time(model, clock_ms).second_of_day;
    case RuleAttribute::kDayOfWeek:
      return get_calendar_time(model, clock_ms).weekday_index + 1;
    case RuleAttribute::kMonth:
      return get_calendar_time(model, clock_ms).month_index + 1;
    case RuleAttribute::kDayOfYear:
      return get_calendar_time(model, clock_ms).day_of_year;
  }
  return std::nullopt;
}

}  // namespace stormmesh::native

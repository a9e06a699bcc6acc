#include "model/commissioning/description.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <ranges>

#include "model/city/site_graph.h"
#include "model/commissioning/commissioning.h"
#include "model/commissioning/design_loads.h"
#include "model/commissioning/drainage.h"
#include "model/commissioning/storage_classes.h"
#include "model/commissioning/trial_run.h"
#include "platform/support/worker_pool.h"

namespace stormmesh {
namespace {

using Lines = std::vector<std::string>;

template <typename Asset, typename Kind>
size_t count_kind(const std::vector<Asset>& assets, Kind kind) {
  return std::ranges::count(assets, kind, &Asset::kind);
}

std::string join_node_names(const City& city, DischargeClass discharge) {
  constexpr size_t kMaxListedCount = 20;
  std::vector<std::string_view> names;
  for (size_t node = 0; node < city.model.nodes.size(); ++node) {
    if (city.discharge_classes[node] == discharge) {
      names.push_back(city.model.nodes[node].name);
    }
  }
  const size_t unlisted_count = names.size() - std::min(names.size(), kMaxListedCount);
  return names.empty() ? "none"
                       : fmt::format("{}{}", fmt::join(names.begin(), names.end() - unlisted_count, ", "),
                                     unlisted_count > 0 ? fmt::format(" and {} more", unlisted_count) : "");
}

Lines describe_network(const City& city) {
  const Model& model = city.model;
  double length_m = 0;
  for (const Link& link : model.links) {
    length_m += link.conduit.length_m;
  }
  double dry_flow_m3s = 0;
  for (const DryWeatherInflow& inflow : model.dry_weather_inflows) {
    dry_flow_m3s += inflow.average_m3s;
  }
  return {
      fmt::format("nodes: {} junctions, {} storage nodes, {} dividers, {} outfalls",
                  count_kind(model.nodes, NodeKind::kJunction), count_kind(model.nodes, NodeKind::kStorage),
                  count_kind(model.nodes, NodeKind::kDivider), count_kind(model.nodes, NodeKind::kOutfall)),
      fmt::format("links: {} conduits ({:.1f} km), {} pumps, {} orifices, {} weirs, {} outlets",
                  count_kind(model.links, LinkKind::kConduit), length_m / 1000,
                  count_kind(model.links, LinkKind::kPump), count_kind(model.links, LinkKind::kOrifice),
                  count_kind(model.links, LinkKind::kWeir), count_kind(model.links, LinkKind::kOutlet)),
      fmt::format("inflows: {:.1f} L/s in dry weather, {} external", 1000 * dry_flow_m3s,
                  model.external_inflows.size()),
      fmt::format("control rules: {}", model.rules.size()),
      "treatment: " + join_node_names(city, DischargeClass::kTreatment),
      "river outfalls: " + join_node_names(city, DischargeClass::kRiver),
      "permitted overflows: " + join_node_names(city, DischargeClass::kOverflow),
      "clean-water outfalls: " + join_node_names(city, DischargeClass::kOther)};
}

double get_rain_depth_m(const RainGauge& gauge, double duration_s) {
  const auto clamp_time = [&](const CurvePoint& point) { return std::clamp(point.x, 0.0, duration_s); };
  double depth_m = 0;
  for (size_t index = 1; index < gauge.intensities.size(); ++index) {
    const CurvePoint& start = gauge.intensities[index - 1];
    depth_m += start.y * (clamp_time(gauge.intensities[index]) - clamp_time(start));
  }
  return depth_m;
}

Lines describe_storm(const City& city) {
  const Model& model = city.model;
  std::vector<double> depths_m(model.gauges.size());
  std::ranges::transform(model.gauges, depths_m.begin(), [&](const RainGauge& gauge) {
    return get_rain_depth_m(gauge, model.options.duration_s);
  });
  double area_m2 = 0;
  double impervious_m2 = 0;
  double rain_m3 = 0;
  for (const Subcatchment& subcatchment : model.subcatchments) {
    area_m2 += subcatchment.area_m2;
    impervious_m2 += subcatchment.area_m2 * subcatchment.impervious_fraction;
    rain_m3 += subcatchment.area_m2 * depths_m[subcatchment.gauge];
  }
  return {fmt::format("period: {:g} h from {:%Y-%m-%d %H:%M}, after {:g} h of warm-up",
                      model.options.duration_s / 3600, fmt::gmtime(model.options.start_unix_s),
                      city.scenario.warmup_h),
          fmt::format("catchment: {} subcatchments, {:.1f} ha, of which {:.1f} ha impervious",
                      model.subcatchments.size(), area_m2 / 1e4, impervious_m2 / 1e4),
          fmt::format("rain: {:.2f} mm, {:.0f} m3, at {} gauges, from {}",
                      area_m2 > 0 ? 1000 * rain_m3 / area_m2 : 0, rain_m3, model.gauges.size(),
                      city.has_replacement_rain ? "the rain file" : "the model"),
          fmt::format("seed {}, {} faults, {} operator events", city.scenario.seed,
                      city.scenario.faults.size(), city.scenario.operator_events.size())};
}

std::string describe_rain_gauges(const City& city) {
  std::vector<std::string> users = list_gauge_users(city.model);
  size_t site_count = 0;
  for (const Site& site : city.sites) {
    if (site.rain_gauge != kNoIndex) {
      users[site.rain_gauge].clear();
      ++site_count;
    }
  }
  return fmt::format(
      "rain gauges: at {} sites; {} that the model uses stand at none. A deployment has only those that "
      "field.toml maps",
      site_count, std::ranges::count_if(users, [](const std::string& user) { return !user.empty(); }));
}

Lines describe_sites(const City& city) {
  size_t actuator_count = 0;
  size_t max_neighbour_count = 0;
  for (const Site& site : city.sites) {
    actuator_count += site.actuators.size();
    max_neighbour_count = std::max(max_neighbour_count, site.neighbours.size());
  }
  const auto count_mode = [&](SiteMode mode) { return std::ranges::count(city.sites, mode, &Site::mode); };
  const auto [lowest, highest] = std::ranges::minmax_element(city.sites, {}, &Site::max_depth_m);
  return {fmt::format("{} sites drive {} links; {} are gateways", city.sites.size(), actuator_count,
                      std::ranges::count(city.sites, true, &Site::is_gateway)),
          fmt::format("modes: {} mesh, {} local, {} shadow", count_mode(SiteMode::kMesh),
                      count_mode(SiteMode::kLocal), count_mode(SiteMode::kShadow)),
          fmt::format("max_depth_m: {} to {}", lowest->max_depth_m, highest->max_depth_m),
          fmt::format("radio: at most {} neighbours at a site", max_neighbour_count),
          describe_rain_gauges(city)};
}

std::string format_section(std::string_view heading, const Lines& lines) {
  return fmt::format("{}\n  {}\n", heading,
                     lines.empty() ? "none" : fmt::to_string(fmt::join(lines, "\n  ")));
}

std::string describe_control(const City& city) {
  const Commissioning commissioning = commission_city(city, SiteMode::kMesh, get_default_thread_count());
  const StoragePlan plan = make_storage_plan(city, commissioning);
  return format_section("Sites that store water", summarise_storage(plan)) +
         format_section("Depths and rain permits", describe_permits(plan)) +
         format_section("Actuators without control", commissioning.notes);
}

}  // namespace

std::vector<std::string> list_outfall_warnings(const City& city) {
  if (city.treatment_nodes.empty()) {
    return {};
  }
  const Model& model = city.model;
  const std::vector<DesignLoad> loads = compute_design_loads(model);
  const DrainageTree tree(city, run_trial(city, loads, get_default_thread_count()).usual_flows_m3s);
  // By node: what enters at it or upstream, and does not pass an overflow on its way.
  std::vector<bool> has_sewage(model.nodes.size());
  std::vector<bool> has_inflow(model.nodes.size());
  for (const DryWeatherInflow& inflow : model.dry_weather_inflows) {
    has_sewage[inflow.node] = has_sewage[inflow.node] || inflow.average_m3s > 0;
  }
  for (const uint32_t node : tree.get_root_first_order() | std::views::reverse) {
    has_inflow[node] = has_inflow[node] || loads[node].dry_m3s + loads[node].runoff_m3s > 0;
    if (const uint32_t next = tree.get_next_node(node); next != kNoIndex) {
      has_sewage[next] = has_sewage[next] || has_sewage[node];
      has_inflow[next] = has_inflow[next] || has_inflow[node];
    }
  }
  std::vector<std::string> warnings;
  for (uint32_t node = 0; node < model.nodes.size(); ++node) {
    if (city.discharge_classes[node] == DischargeClass::kRiver && has_inflow[node] && !has_sewage[node]) {
      warnings.push_back(
          fmt::format("Outfall '{}' looks like clean water: runoff or another inflow drains straight to it, "
                      "and no dry-weather "
                      "flow does. All of that counts as spill unless it is listed in other_outfalls.",
                      model.nodes[node].name));
    }
  }
  return warnings;
}

std::vector<std::string> list_control_warnings(const City& city) {
  const double max_delay_s = convert_to_seconds(kMaxDownstreamStateAge - kActionPeriod);
  const double delay_s = city.scenario.radio.hop_delay_s[1];
  if (delay_s <= max_delay_s) {
    return {};
  }
  return {
      fmt::format("hop_delay_s reaches {} s; beyond {} s even a neighbour's grants are often too old to use.",
                  delay_s, max_delay_s)};
}

std::string describe_city(const City& city) {
  return format_section("Network", describe_network(city)) + format_section("Storm", describe_storm(city)) +
         format_section("Controllers", describe_sites(city)) +
         format_section("Defaults taken", city.default_notes) +
         (city.treatment_nodes.empty() ? "" : describe_control(city));
}

}  // namespace stormmesh

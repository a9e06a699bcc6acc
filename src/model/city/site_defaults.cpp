#include "model/city/site_defaults.h"

#include <algorithm>
#include <cmath>

#include "core/protocol/site_io.h"
#include "model/city/gravity_directions.h"
#include "model/city/input_limits.h"
#include "model/city/site_graph.h"
#include "platform/support/input_error.h"

namespace stormmesh {
namespace {

constexpr double kFreeboardM = 0.3;
// Ten times the default sensor noise: a lower limit could not be told from an empty pipe.
constexpr double kMinDefaultDepthM = 0.1;
constexpr uint32_t kMaxGatewayHopCount = 10;

bool is_pump_or_orifice(const Link& link) {
  return link.kind == LinkKind::kPump || link.kind == LinkKind::kOrifice;
}

std::vector<bool> find_ruled_links(const Model& model) {
  std::vector<bool> is_link_ruled(model.links.size());
  for (const ControlRule& rule : model.rules) {
    for (const auto* actions : {&rule.then_actions, &rule.else_actions}) {
      for (const RuleAction& action : *actions) {
        is_link_ruled[action.link] = true;
      }
    }
  }
  return is_link_ruled;
}

}  // namespace

SiteDefaults::SiteDefaults(City& city)
    : city_(city),
      model_(city.model),
      upstream_nodes_(find_gravity_upstream_nodes(model_, city.adjacency)),
      drains_to_treatment_(find_nodes_draining_to(DischargeClass::kTreatment)),
      drains_to_river_(find_nodes_draining_to(DischargeClass::kRiver)),
      drains_to_other_outfall_(find_nodes_draining_to(DischargeClass::kOther)) {}

std::vector<uint32_t> SiteDefaults::list_outgoing_links(uint32_t node) const {
  std::vector<uint32_t> links;
  std::ranges::copy_if(city_.adjacency.get_links(node), std::back_inserter(links),
                       [&](uint32_t link) { return upstream_nodes_[link] == node; });
  return links;
}

uint32_t SiteDefaults::get_downstream_node(uint32_t link) const {
  return get_other_node(model_.links[link], upstream_nodes_[link]);
}

std::vector<bool> SiteDefaults::find_nodes_draining_to(DischargeClass discharge) const {
  std::vector<bool> drains(model_.nodes.size());
  std::vector<uint32_t> pending;
  for (uint32_t node = 0; node < drains.size(); ++node) {
    if (city_.discharge_classes[node] == discharge) {
      pending.push_back(node);
    }
  }
  while (!pending.empty()) {
    const uint32_t node = pending.back();
    pending.pop_back();
    if (!drains[node]) {
      drains[node] = true;
      for (const uint32_t link : city_.adjacency.get_links(node)) {
        pending.push_back(upstream_nodes_[link]);
      }
    }
  }
  return drains;
}

bool SiteDefaults::leads_only_to_river(uint32_t link) const {
  const uint32_t target = get_downstream_node(link);
  return !drains_to_treatment_[target] && (drains_to_river_[target] || drains_to_other_outfall_[target]);
}

bool SiteDefaults::is_overflow(uint32_t link) const {
  const uint32_t target = get_downstream_node(link);
  if (city_.treatment_nodes.empty()) {
    return city_.discharge_classes[target] == DischargeClass::kRiver;
  }
  return drains_to_treatment_[upstream_nodes_[link]] && !drains_to_treatment_[target] &&
         drains_to_river_[target];
}

bool SiteDefaults::has_overflow(uint32_t node) const {
  return city_.discharge_classes[node] == DischargeClass::kOverflow ||
         std::ranges::any_of(list_outgoing_links(node), [&](uint32_t link) { return is_overflow(link); });
}

bool SiteDefaults::is_plant_inlet(uint32_t node) const {
  return std::ranges::any_of(list_outgoing_links(node), [&](uint32_t link) {
    return city_.discharge_classes[get_downstream_node(link)] == DischargeClass::kTreatment;
  });
}

bool SiteDefaults::needs_site(uint32_t node) const {
  return model_.nodes[node].kind == NodeKind::kStorage || has_overflow(node) || is_plant_inlet(node) ||
         std::ranges::any_of(list_outgoing_links(node),
                             [&](uint32_t link) { return is_pump_or_orifice(model_.links[link]); });
}

void SiteDefaults::choose_actuators(const std::vector<bool>& is_link_ruled, Site& site) {
  for (const uint32_t index : list_outgoing_links(site.node)) {
    const Link& link = model_.links[index];
    if (!is_pump_or_orifice(link)) {
      continue;
    }
    const std::string_view reason =
        is_link_ruled[index]                        ? "the model's control rules drive it"
        : leads_only_to_river(index)                ? "it leads only to a river"
        : link.orifice.stroke_s > kMaxDrivenStrokeS ? "it takes over a day to close"
        : site.actuators.size() == kMaxActuators    ? "its site drives as many links as it can"
                                                    : "";
    if (reason.empty()) {
      site.actuators.push_back({.link = index});
    } else {
      city_.default_notes.push_back(fmt::format("No controller drives '{}': {}.", link.name, reason));
    }
  }
}

void SiteDefaults::choose_sites() {
  city_.default_notes.emplace_back(
      "No sites file: controllers stand at pumps, orifices, overflows, storage nodes and the plant inlet, "
      "and "
      "drive the pumps and orifices.");
  const std::vector<bool> is_link_ruled = find_ruled_links(model_);
  for (uint32_t node = 0; node < model_.nodes.size(); ++node) {
    if (needs_site(node)) {
      choose_actuators(is_link_ruled,
                       city_.sites.emplace_back(Site{.name = model_.nodes[node].name, .node = node}));
    }
  }
  if (city_.sites.empty()) {
    city_.sites.push_back({.name = model_.nodes.front().name, .node = 0});
    city_.default_notes.push_back(
        fmt::format("The model has none of those, so one controller at '{}' logs its flooding.",
                    city_.sites.front().name));
  }
  add_logger_sites();
  if (city_.sites.size() > kMaxSiteCount) {
    throw InputError(fmt::format("{}: the model needs {} default sites; the limit is {}",
                                 model_.path.string(), city_.sites.size(), kMaxSiteCount));
  }
}

// Spaces the added sites evenly over the model's list of nodes.
void SiteDefaults::add_logger_sites() {
  const size_t added_count = count_missing_loggers(city_);
  if (added_count == 0) {
    return;
  }
  std::vector<uint32_t> nodes;
  for (uint32_t node = 0; node < model_.nodes.size(); ++node) {
    if (is_spill(city_.discharge_classes[node]) && !needs_site(node)) {
      nodes.push_back(node);
    }
  }
  for (size_t index = 0; index < added_count; ++index) {
    const uint32_t node = nodes[(2 * index + 1) * nodes.size() / (2 * added_count)];
    city_.sites.push_back({.name = model_.nodes[node].name, .node = node});
    city_.default_notes.push_back(
        fmt::format("A controller stands at '{}', because a site logs at most {} nodes.",
                    model_.nodes[node].name, kMaxTotalisers));
  }
}

SiteDefaults::LevelLimit SiteDefaults::get_own_limit(uint32_t index) const {
  const Node& node = model_.nodes[index];
  const bool is_permitted = city_.discharge_classes[index] == DischargeClass::kOverflow;
  const double rim_m = node.invert_m + node.max_depth_m + node.surcharge_depth_m;
  LevelLimit limit{is_permitted ? rim_m : rim_m - kFreeboardM, index, is_permitted};
  for (const uint32_t link_index : list_outgoing_links(index)) {
    const Link& link = model_.links[link_index];
    // A pump overflows from its startup depth. Without a treatment outfall, overflows cannot be told from
    // drains.
    const double crest_m = node.invert_m + (link.kind == LinkKind::kPump ? link.pump.startup_depth_m
                                                                         : get_end_offset_m(link, index));
    if (!city_.treatment_nodes.empty() && is_overflow(link_index) && crest_m > node.invert_m &&
        crest_m < limit.elevation_m) {
      limit = {crest_m, index, true};
    }
  }
  return limit;
}

// Spreads each limit downstream as far as the next pump. Neither a gate nor an overflow ends the spread,
// because water held below them backs up past them. Lowest first, so that each node is set once. Returns a
// limit for each node, whose `node` is kNoIndex if none reaches it.
std::vector<SiteDefaults::LevelLimit> SiteDefaults::spread_limits(std::vector<LevelLimit> own_limits) const {
  std::ranges::stable_sort(own_limits, {}, &LevelLimit::elevation_m);
  std::vector<LevelLimit> limits(model_.nodes.size(), {0, kNoIndex, false});
  std::vector<uint32_t> pending;
  for (const LevelLimit& limit : own_limits) {
    for (pending.push_back(limit.node); !pending.empty();) {
      const uint32_t node = pending.back();
      pending.pop_back();
      if (limits[node].node != kNoIndex) {
        continue;
      }
      limits[node] = limit;
      for (const uint32_t link : list_outgoing_links(node)) {
        if (model_.links[link].kind != LinkKind::kPump) {
          pending.push_back(get_downstream_node(link));
        }
      }
    }
  }
  return limits;
}

// Rounded down to a millimetre.
double SiteDefaults::get_limit_depth_m(const LevelLimit& limit, uint32_t node) const {
  return std::floor((limit.elevation_m - model_.nodes[node].invert_m) * 1000 + 1e-6) / 1000;
}

void SiteDefaults::choose_max_depths() {
  choose_missing_max_depths();
  apply_node_limits();
}

void SiteDefaults::apply_node_limits() {
  std::vector<LevelLimit> own_limits;
  for (uint32_t node = 0; node < model_.nodes.size(); ++node) {
    if (std::isfinite(city_.node_limits_m[node])) {
      own_limits.push_back({model_.nodes[node].invert_m + city_.node_limits_m[node], node, false});
    }
  }
  const std::vector<LevelLimit> limits = spread_limits(std::move(own_limits));
  for (Site& site : city_.sites) {
    const LevelLimit& limit = limits[site.node];
    const double depth_m = std::max(get_limit_depth_m(limit, site.node), kMinSiteDepthM);
    if (limit.node != kNoIndex && depth_m < site.max_depth_m) {
      city_.default_notes.push_back(
          fmt::format("'{}' has max_depth_m = {} instead of {}, to keep '{}' within node_limits.", site.name,
                      depth_m, site.max_depth_m, model_.nodes[limit.node].name));
      site.max_depth_m = depth_m;
    }
  }
}

void SiteDefaults::choose_missing_max_depths() {
  if (std::ranges::find(city_.sites, 0.0, &Site::max_depth_m) == city_.sites.end()) {
    return;
  }
  std::vector<LevelLimit> own_limits;
  own_limits.reserve(model_.nodes.size());
  for (uint32_t node = 0; node < model_.nodes.size(); ++node) {
    own_limits.push_back(get_own_limit(node));
  }
  const std::vector<LevelLimit> limits = spread_limits(std::move(own_limits));
  for (Site& site : city_.sites) {
    if (site.max_depth_m > 0) {
      continue;
    }
    const LevelLimit& limit = limits[site.node];
    const double depth_m = get_limit_depth_m(limit, site.node);
    site.max_depth_m = std::clamp(depth_m, kMinDefaultDepthM, kMaxSiteDepthM);
    city_.default_notes.push_back(fmt::format(
        "'{}' has max_depth_m = {}: the lowest limit in its reach is {} '{}'{}.", site.name, site.max_depth_m,
        limit.is_crest ? "the overflow crest at" : fmt::format("{} m under the rim of", kFreeboardM),
        model_.nodes[limit.node].name,
        depth_m == site.max_depth_m ? ""
                                    : fmt::format(", at a depth of {} m, which is out of range", depth_m)));
  }
}

void SiteDefaults::choose_gateways() {
  for (Site& site : city_.sites) {
    site.is_gateway = is_plant_inlet(site.node) || has_overflow(site.node);
  }
  const auto natural_count = std::ranges::count(city_.sites, true, &Site::is_gateway);
  std::vector<uint32_t> hop_counts = count_hops_to_gateways(city_);
  std::vector<std::string_view> added_names;
  for (size_t site = 0; site < city_.sites.size(); ++site) {
    if (hop_counts[site] > kMaxGatewayHopCount) {
      city_.sites[site].is_gateway = true;
      added_names.push_back(city_.sites[site].name);
      hop_counts[site] = 0;
      spread_hop_counts(city_, {static_cast<uint16_t>(site)}, hop_counts);
    }
  }
  city_.default_notes.push_back(fmt::format(
      "Gateways are the {} sites at the plant inlet and the overflows{}.", natural_count,
      added_names.empty() ? ""
                          : fmt::format(", and these, which put every site within {} hops of one: {}",
                                        kMaxGatewayHopCount, fmt::join(added_names, ", "))));
}

}  // namespace stormmesh

#include "commissioning/commissioning.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "commissioning/drainage.h"
#include "commissioning/link_ratings.h"
#include "commissioning/log_plan.h"
#include "commissioning/mesh_plan.h"
#include "commissioning/radio_graph.h"
#include "commissioning/reaches.h"
#include "commissioning/shares.h"
#include "commissioning/tuning_reader.h"

namespace stormmesh {
namespace {

// One entry of the neighbour table is for the parent, and one for a route to a gateway.
constexpr size_t kMaxChildCount = kMaxNeighbours - 2;
// A sensor must also read a flooded street or a ponded manhole.
constexpr double kSensorHeadroomM = 2;
// A lower crest is a permanent flow split, and no level that control could stay under.
constexpr double kMinFullDepthM = 0.05;

// Holding water before a bottleneck passes this much of its capacity would only idle it. The depth at
// which it does is kept within a range that leaves pressure a span to act over.
constexpr double kSaturatedFlowFraction = 0.9;
constexpr double kMinSaturationFraction = 0.3;
constexpr double kMaxSaturationFraction = 0.75;

class Commissioner {
 public:
  Commissioner(const City& city, SiteMode highest_mode) : city_(city), tree_(city) {
    describe_sites(highest_mode);
    build_control_tree();
    find_overflows();
    assign_roles();
    measure_reaches(city_, tree_, result_);
    shares_ = compute_node_shares(city_, tree_, result_.sites);
    describe_outlets();
    sum_branches();
    connect_neighbours(city_, result_);
    commission_mesh(city_.scenario.radio, result_.root_first_order, result_.sites, result_.neighbours);
    plan_logs(city_, result_);
  }

  Commissioning take_result() { return std::move(result_); }

 private:
  void describe_sites(SiteMode highest_mode) {
    result_.tuning = std::make_unique<ControlTuning>(read_control_tuning(city_.scenario));
    for (const Site& site : city_.sites) {
      for (const DrivenLink& driven : site.actuators) {
        result_.actuators.push_back(commission_actuator(city_.model, site, driven));
        result_.actuators.back().is_diversion = tree_.is_diversion(site.node, driven.link);
      }
    }
    std::span<const ActuatorConfig> actuators = result_.actuators;
    for (const Site& site : city_.sites) {
      const Node& node = city_.model.nodes[site.node];
      SiteConfig& config = result_.sites.emplace_back();
      config.site = result_.sites.size() - 1;
      config.mode = std::min(site.mode, highest_mode);
      config.is_gateway = site.is_gateway;
      config.totaliser_count = site.totaliser_nodes.size();
      config.max_depth_m = site.max_depth_m;
      config.sensor_range_m =
          std::max(node.max_depth_m + node.surcharge_depth_m, site.max_depth_m) + kSensorHeadroomM;
      config.sensor_noise_m = city_.scenario.sensors.noise_m;
      config.reach.full_depth_m = std::max(site.max_depth_m, kMinFullDepthM);
      config.tuning = result_.tuning.get();
      config.actuators = actuators.first(site.actuators.size());
      actuators = actuators.subspan(site.actuators.size());
    }
  }

  // A site whose parent has no table entry left becomes a root that keeps to its share.
  void build_control_tree() {
    result_.topology.resize(city_.sites.size());
    site_by_route_.assign(city_.model.nodes.size(), kNoSite);
    std::vector<size_t> child_counts(city_.sites.size());
    for (const uint32_t node : tree_.get_root_first_order()) {
      const SiteIndex downstream_site = find_downstream_site(node);
      const SiteIndex site = city_.site_by_node[node];
      site_by_route_[node] = site == kNoSite ? downstream_site : site;
      if (site == kNoSite) {
        continue;
      }
      result_.root_first_order.push_back(site);
      if (downstream_site != kNoSite && ++child_counts[downstream_site] <= kMaxChildCount) {
        result_.topology[site].parent = downstream_site;
      }
    }
  }

  SiteIndex find_downstream_site(uint32_t node) const {
    const uint32_t next = tree_.get_next_node(node);
    return next == kNoIndex ? kNoSite : site_by_route_[next];
  }

  // An overflow at a manhole with no controller belongs to the next site if backwater from there reaches it.
  void find_overflows() {
    for (const uint32_t node : tree_.get_root_first_order()) {
      const std::optional<double> overflow_depth_m = tree_.find_overflow_depth_m(node);
      if (!overflow_depth_m || site_by_route_[node] == kNoSite) {
        continue;
      }
      const Site& site = city_.sites[site_by_route_[node]];
      const double depth_m =
          *overflow_depth_m + city_.model.nodes[node].invert_m - city_.model.nodes[site.node].invert_m;
      if (depth_m < kMinFullDepthM || (node != site.node && depth_m > site.max_depth_m + kFloatMarginM)) {
        continue;
      }
      SiteConfig& config = result_.sites[site_by_route_[node]];
      config.role = SiteRole::kOverflow;
      config.reach.full_depth_m = std::min<float>(config.reach.full_depth_m, depth_m);
    }
  }

  void assign_roles() {
    for (const SiteIndex site : result_.root_first_order) {
      SiteConfig& config = result_.sites[site];
      SiteTopology& topology = result_.topology[site];
      const uint32_t node = city_.sites[site].node;
      if (tree_.is_treated(node) && find_downstream_site(node) == kNoSite) {
        config.role = SiteRole::kInlet;
      } else if (config.role == SiteRole::kRelay &&
                 (!config.actuators.empty() || topology.parent == kNoSite)) {
        config.role = SiteRole::kHolder;
      }
      config.is_owner = config.role != SiteRole::kRelay;
      topology.root = site;
      if (topology.parent == kNoSite) {
        continue;
      }
      const SiteTopology& parent = result_.topology[topology.parent];
      const bool is_parent_owner = result_.sites[topology.parent].is_owner;
      topology.owner = is_parent_owner ? topology.parent : parent.owner;
      topology.owner_hop_count = is_parent_owner ? 1 : parent.owner_hop_count + 1;
      topology.root = parent.root;
    }
  }

  void describe_outlets() {
    for (SiteConfig& config : result_.sites) {
      const uint32_t node = city_.sites[config.site].node;
      config.reach.outlet_flow_m3s = shares_[node].capacity_m3s;
      config.reach.dry_flow_m3s = shares_[node].dry_flow_m3s;
      if (config.is_owner && config.actuators.empty()) {
        config.reach.saturation_fraction = find_saturation_fraction(node, config.reach.full_depth_m);
      }
    }
  }

  // A site with no actuator holds only what it passes on to its children.
  void sum_branches() {
    for (const SiteIndex site : result_.root_first_order | std::views::reverse) {
      SiteConfig& config = result_.sites[site];
      ReachConfig& reach = config.reach;
      const SiteTopology& topology = result_.topology[site];
      const bool can_hold = !config.actuators.empty();
      const uint32_t share_mlps = convert_to_mlps(shares_[city_.sites[site].node].share_m3s);
      config.share_mlps =
          std::max(reach.default_offer_mlps, can_hold || topology.parent == kNoSite ? share_mlps : 0);
      const float volume_m3 = can_hold ? reach.volumes_m3.interpolate(reach.full_depth_m) : 0;
      if (topology.parent == kNoSite) {
        continue;
      }
      ReachConfig& parent = result_.sites[topology.parent].reach;
      parent.default_offer_mlps += config.share_mlps;
      parent.upstream_volume_m3 += can_hold ? volume_m3 : reach.upstream_volume_m3;
      float& pump_flow_m3s = result_.sites[topology.owner].reach.pump_flow_m3s;
      for (const ActuatorConfig& actuator : config.actuators) {
        if (actuator.limits.kind == ActuatorKind::kPump && !actuator.is_diversion) {
          pump_flow_m3s = std::max(pump_flow_m3s, actuator.rated_flow_m3s);
        }
      }
    }
  }

  double find_saturation_fraction(uint32_t node, double full_depth_m) const {
    const uint32_t link = tree_.get_outlet_link(node);
    if (link == kNoIndex) {
      return kMaxSaturationFraction;
    }
    const auto estimate_flow_m3s = [&](double fraction) {
      return estimate_link_capacity_m3s(city_.model, city_.model.links[link], node, fraction * full_depth_m);
    };
    const double saturated_m3s = kSaturatedFlowFraction * estimate_flow_m3s(1);
    double fraction = kMaxSaturationFraction;
    while (fraction > kMinSaturationFraction && estimate_flow_m3s(fraction) > saturated_m3s) {
      fraction -= 0.01;
    }
    return fraction;
  }

  const City& city_;
  DrainageTree tree_;
  std::vector<NodeShare> shares_;
  std::vector<SiteIndex> site_by_route_;  // For each node, the first site at or downstream of it.
  Commissioning result_;
};

}  // namespace

Commissioning commission_city(const City& city, SiteMode highest_mode) {
  require_treatment(city);
  return Commissioner(city, highest_mode).take_result();
}

}  // namespace stormmesh

#include "model/commissioning/shares.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "core/protocol/pump_cycle.h"

namespace stormmesh {
namespace {

// Noise and the decision period lengthen a pump's run by this factor.
constexpr float kRunMargin = 1.2F;
// Gates cannot follow a change of flow that fills their reach in this time, within their limit of reversals.
// Their share covers that much of such changes, up to this part of their capacity.
constexpr double kRegulationTimeS = 600;
constexpr double kSurgeCapacityFraction = 0.5;
// This part of the wet-weather flow is served before the usual runs of pumps. Otherwise they could leave
// another branch exactly the model's dry-weather flow, which a real sewer exceeds.
constexpr double kHeadroomFraction = 0.33;
// A bottleneck passes about this part of its capacity with its pool one run of a pump under the crest.
constexpr float kPumpedCapacityFraction = 0.95F;

// Of all that drains through a node, in the order in which it is served.
struct Load {
  double dry_m3s = 0;
  double min_run_m3s = 0;  // What the shortest runs of pumps need beyond the dry-weather flow,
  double pulse_m3s = 0;    // and their usual runs beyond that.
  double wet_m3s = 0;
  double surge_m3s = 0;  // What a small reach cannot buffer. It gets only capacity that nothing else uses.
};

// The wet-weather flow through a node, split by whether it has passed a site that takes grants.
struct RunoffSplit {
  double uncontrolled_m3s = 0;
  double catchment_m3s = 0;      // Of those sites: what their catchments bring,
  double weighted_m3s = 0;       // and their Load::wet_m3s.
  bool has_side_inflow = false;  // A link off the route fills the node's reach, as at an off-line tank.
};

class ShareDivider {
 public:
  ShareDivider(const City& city, const DrainageTree& tree, const Capacities& capacities,
               std::span<const DesignLoad> loads, std::span<SiteConfig> sites)
      : city_(city),
        tree_(tree),
        capacities_(capacities),
        sites_(sites),
        loads_(loads.size()),
        splits_(loads.size()),
        has_live_branch_(loads.size()) {
    for (uint32_t index = 0; const Link& link : city.model.links) {
      splits_[link.to_node].has_side_inflow |=
          tree.get_outlet_link(link.from_node) != index && tree.get_outlet_link(link.to_node) != index;
      ++index;
    }
    for (const uint32_t node : tree.get_root_first_order() | std::views::reverse) {
      Load& load = loads_[node];
      load.dry_m3s += loads[node].dry_m3s;
      load.wet_m3s += loads[node].dry_m3s + loads[node].runoff_m3s;
      splits_[node].uncontrolled_m3s += loads[node].dry_m3s + loads[node].runoff_m3s;
      if (city.site_by_node[node] != kNoSiteIndex) {
        sites[city.site_by_node[node]].reach.dry_flow_m3s = load.dry_m3s;
      }
      if (const uint32_t next = tree.get_next_node(node); next != kNoIndex) {
        const Load passed = get_passed_load(node);
        loads_[next] = {loads_[next].dry_m3s + passed.dry_m3s, loads_[next].min_run_m3s + passed.min_run_m3s,
                        loads_[next].pulse_m3s + passed.pulse_m3s, loads_[next].wet_m3s + passed.wet_m3s,
                        loads_[next].surge_m3s + passed.surge_m3s};
        pass_runoff(node, passed, splits_[next]);
        const SiteConfig* site = find_granted_site(node);
        has_live_branch_[next] = has_live_branch_[next] || has_live_branch_[node] ||
                                 (site != nullptr && site->mode == SiteMode::kMesh);
      }
    }
  }

  // By node: the flows under the local rule, or the shares if given those as `local_flows_m3s`. A reach
  // buffers the pulses and surges that enter it, so they need to fit only its outlet.
  std::vector<double> divide_capacities(std::span<const double> local_flows_m3s = {}) const {
    const bool covers_pulses = !local_flows_m3s.empty();
    std::vector<double> shares_m3s(loads_.size());
    for (const uint32_t node : tree_.get_root_first_order()) {
      const uint32_t next = tree_.get_next_node(node);
      shares_m3s[node] = capacities_.get_capacity_m3s(node);
      if (next == kNoIndex || tree_.get_next_node(next) == kNoIndex) {
        continue;
      }
      const Load part = get_passed_load(node);
      const Load& whole = loads_[next];
      const double pulse_m3s = covers_pulses ? whole.pulse_m3s : 0;
      double rest_m3s = shares_m3s[next];
      if (covers_pulses && is_buffering(next)) {
        // P4: the shares are an offer too, and the capacity of a route may stand for parallel ones.
        rest_m3s = std::min<double>({local_flows_m3s[next] + whole.min_run_m3s + pulse_m3s + whole.surge_m3s,
                                     capacities_.get_capacity_m3s(next),
                                     find_granted_site(next)->compute_safe_capacity_m3s()});
      }
      const auto take_flow = [&](double part_m3s, double whole_m3s, double limit_m3s) {
        const double taken_m3s = std::min(rest_m3s, limit_m3s);
        rest_m3s -= taken_m3s;
        return part_m3s > 0 ? taken_m3s * part_m3s / whole_m3s : 0;
      };
      double share_m3s = take_flow(part.dry_m3s, whole.dry_m3s, whole.dry_m3s);
      share_m3s += take_flow(part.min_run_m3s, whole.min_run_m3s, covers_pulses ? whole.min_run_m3s : 0);
      const double wet_m3s = covers_pulses ? std::max(0.0, local_flows_m3s[next] - whole.dry_m3s) : rest_m3s;
      const double headroom_m3s = covers_pulses ? kHeadroomFraction * wet_m3s : 0;
      double wet_share_m3s = take_flow(part.wet_m3s, whole.wet_m3s, headroom_m3s);
      share_m3s += take_flow(part.pulse_m3s, whole.pulse_m3s, pulse_m3s);
      wet_share_m3s += take_flow(part.wet_m3s, whole.wet_m3s, wet_m3s - headroom_m3s);
      share_m3s += std::min(wet_share_m3s, compute_max_wet_share_m3s(node, part));
      share_m3s += take_flow(part.surge_m3s, whole.surge_m3s, whole.surge_m3s);
      shares_m3s[node] = std::min(shares_m3s[node], share_m3s);
    }
    return shares_m3s;
  }

 private:
  const SiteConfig* find_granted_site(uint32_t node) const {
    const SiteIndex site = city_.site_by_node[node];
    return site != kNoSite && sites_[site].takes_grants() ? &sites_[site] : nullptr;
  }

  // A site in mode `shadow` holds nothing back, so what a live branch sends must also fit the sewer below it.
  bool is_buffering(uint32_t node) const {
    const SiteConfig* site = find_granted_site(node);
    return site != nullptr && !(site->mode == SiteMode::kShadow && has_live_branch_[node]);
  }

  void pass_runoff(uint32_t node, const Load& passed, RunoffSplit& next) const {
    const RunoffSplit& split = splits_[node];
    if (find_granted_site(node) == nullptr) {
      next.uncontrolled_m3s += split.uncontrolled_m3s;
      next.catchment_m3s += split.catchment_m3s;
      next.weighted_m3s += split.weighted_m3s;
      next.has_side_inflow |= split.has_side_inflow;
      return;
    }
    const double catchment_m3s = split.uncontrolled_m3s + split.catchment_m3s;
    const bool is_off_line = split.has_side_inflow || catchment_m3s <= passed.dry_m3s;
    next.catchment_m3s += is_off_line ? passed.wet_m3s : catchment_m3s;
    next.weighted_m3s += passed.wet_m3s;
  }

  // Up to the next owner nothing buffers or spills, so each pipe keeps for uncontrolled runoff its part by
  // catchments. The volume of a tank weighs only against the other sites that take grants.
  double compute_max_wet_share_m3s(uint32_t node, const Load& part) const {
    double max_m3s = INFINITY;
    if (find_granted_site(node) == nullptr || part.wet_m3s == 0) {
      return max_m3s;
    }
    for (uint32_t pipe = tree_.get_next_node(node); tree_.get_next_node(pipe) != kNoIndex;
         pipe = tree_.get_next_node(pipe)) {
      if (const SiteIndex site = city_.site_by_node[pipe]; site != kNoSite && sites_[site].is_owner) {
        break;
      }
      const RunoffSplit& split = splits_[pipe];
      const double granted_m3s = std::max(0.0, capacities_.get_capacity_m3s(pipe) - loads_[pipe].dry_m3s) *
                                 split.catchment_m3s / (split.catchment_m3s + split.uncontrolled_m3s);
      max_m3s = std::min(max_m3s, granted_m3s * part.wet_m3s / split.weighted_m3s);
    }
    return max_m3s;
  }

  Load get_passed_load(uint32_t node) const {
    Load load = loads_[node];
    if (const SiteConfig* site = find_granted_site(node)) {
      const ReachConfig& reach = site->reach;
      // An off-line tank has no catchment on its route, and counts as one that would fill it in a storm.
      load.wet_m3s =
          std::max<double>(load.wet_m3s, reach.volumes_m3.interpolate(reach.full_depth_m) / kReferenceStormS);
      load.min_run_m3s = std::max(0.0, compute_pump_share_m3s(*site, false) - load.dry_m3s);
      load.pulse_m3s = std::max<double>(compute_pump_share_m3s(*site, true) - load.dry_m3s,
                                        reach.pulse_volume_m3 / kPumpMeteringTimeS) -
                       load.min_run_m3s;
      const double unbuffered_m3s = kSurgeCapacityFraction * reach.outlet_flow_m3s -
                                    reach.volumes_m3.interpolate(reach.full_depth_m) / kRegulationTimeS;
      load.surge_m3s = site->actuators[0].limits.kind == ActuatorKind::kGate
                           ? std::max<double>(unbuffered_m3s, reach.pump_flow_m3s)
                           : 0;
    }
    return load;
  }

  const City& city_;
  const DrainageTree& tree_;
  const Capacities& capacities_;
  std::span<const SiteConfig> sites_;
  std::vector<Load> loads_;  // What enters each node.
  std::vector<RunoffSplit> splits_;
  std::vector<bool> has_live_branch_;  // By node: a site upstream takes grants in mode `mesh`.
};

// At a mean of its full capacity, a bottleneck without control would stay at its crest and spill each run of
// a pump. So a station that feeds one, and all sites behind it, release less under the local rule.
void reduce_pumped_local_flows(Commissioning& commissioning) {
  std::vector<bool> is_reduced(commissioning.sites.size());
  for (const SiteIndex site : commissioning.root_first_order) {
    SiteConfig& config = commissioning.sites[site];
    const SiteTopology& topology = commissioning.topology[site];
    if (topology.parent == kNoSite) {
      continue;
    }
    is_reduced[site] = is_reduced[topology.parent] ||
                       (config.takes_grants() && config.actuators[0].limits.kind == ActuatorKind::kPump &&
                        !commissioning.sites[topology.owner].takes_grants());
    if (ReachConfig& reach = config.reach; is_reduced[site]) {
      reach.local_flow_m3s = std::clamp(reach.dry_flow_m3s, kPumpedCapacityFraction * reach.local_flow_m3s,
                                        reach.local_flow_m3s);
    }
  }
}

}  // namespace

double compute_cycle_volume_m3(const SiteConfig& site, const ActuatorConfig& pump) {
  return site.reach.volumes_m3.interpolate(pump.start_depth_m) -
         site.reach.volumes_m3.interpolate(pump.stop_depth_m);
}

double compute_pump_share_m3s(const SiteConfig& site, bool is_usual_cycle) {
  const ActuatorConfig* lead = nullptr;
  float tolerance_m3 = 0;
  for (const ActuatorConfig& pump : site.actuators) {
    if (pump.limits.kind == ActuatorKind::kPump && pump.takes_grants()) {
      tolerance_m3 += pump.rated_flow_m3s * get_tolerated_run_s(pump.limits);
      lead = lead == nullptr || pump.start_depth_m < lead->start_depth_m ? &pump : lead;
    }
  }
  if (lead == nullptr) {
    return 0;
  }
  const float drawdown_m3s = std::max(lead->rated_flow_m3s - site.reach.dry_flow_m3s, 1e-6F);
  const float usual_run_s =
      is_usual_cycle ? kRunMargin * compute_cycle_volume_m3(site, *lead) / drawdown_m3s : 0;
  return compute_run_allocation_m3s(
      lead->rated_flow_m3s, std::max(usual_run_s, convert_to_seconds(lead->limits.min_run)), tolerance_m3);
}

void assign_shares(const City& city, const DrainageTree& tree, const Capacities& capacities,
                   std::span<const DesignLoad> loads, Commissioning& commissioning) {
  const ShareDivider divider(city, tree, capacities, loads, commissioning.sites);
  const std::vector<double> flows_m3s = divider.divide_capacities();
  for (SiteConfig& config : commissioning.sites) {
    config.reach.local_flow_m3s = flows_m3s[city.sites[config.site].node];
    config.reach.default_offer_mlps = 0;
  }
  reduce_pumped_local_flows(commissioning);
  const std::vector<double> shares_m3s = divider.divide_capacities(flows_m3s);
  for (const SiteIndex site : commissioning.root_first_order | std::views::reverse) {
    SiteConfig& config = commissioning.sites[site];
    const SiteIndex parent = commissioning.topology[site].parent;
    // A relay holds only what it passes on to its children.
    const bool is_relay = !config.takes_grants() && parent != kNoSite;
    config.share_mlps =
        is_relay ? config.reach.default_offer_mlps : convert_to_mlps(shares_m3s[city.sites[site].node]);
    if (parent != kNoSite) {
      commissioning.sites[parent].reach.default_offer_mlps += config.share_mlps;
    }
  }
}

}  // namespace stormmesh

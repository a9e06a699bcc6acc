#include "model/commissioning/drainage.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <limits>
#include <queue>
#include <utility>

#include "model/commissioning/trial_run.h"

namespace stormmesh {
namespace {

// The cost of a route is the negative logarithm of the part of the water that takes it. So a node counts as
// treated if a thousandth of its water is.
constexpr double kUntreatedCost = 7;
// Where the trial had no flow, a route runs downhill, by the lowest outlets.
constexpr double kDryLinkCost = 0.01;
constexpr double kCostPerMetreOfRise = 10;
constexpr double kUnusedLinkCost = 20;
constexpr double kUphillCost = 1e3;
constexpr double kAgainstFlowCost = 1e6;
constexpr double kMinFlowM3s = 1e-7;
// A lower crest is a permanent flow split, and no level that control could stay under.
constexpr double kMinOverflowDepthM = 0.05;
constexpr double kInfinity = std::numeric_limits<double>::infinity();

std::vector<double> sum_outflows_m3s(const Model& model, std::span<const double> flows_m3s) {
  std::vector<double> outflows_m3s(model.nodes.size());
  for (size_t link = 0; link < flows_m3s.size(); ++link) {
    if (std::fabs(flows_m3s[link]) > kMinFlowM3s) {
      outflows_m3s[flows_m3s[link] > 0 ? model.links[link].from_node : model.links[link].to_node] +=
          std::fabs(flows_m3s[link]);
    }
  }
  return outflows_m3s;
}

// `flow_m3s` leaves `node` through `link`, of `outflow_m3s` through all its links.
double compute_route_cost(const Model& model, const Link& link, uint32_t node, double flow_m3s,
                          double outflow_m3s) {
  if (flow_m3s > kMinFlowM3s) {
    return std::log(outflow_m3s / flow_m3s) + kDryLinkCost / 100;
  }
  const bool is_one_way = link.has_flap_gate || link.kind == LinkKind::kPump;
  if ((is_one_way && link.from_node != node) || (outflow_m3s > 0 && flow_m3s < -kMinFlowM3s)) {
    return kAgainstFlowCost;
  }
  const double elevation_m = get_link_elevation_m(model, link, node);
  const bool is_uphill = link.kind == LinkKind::kConduit
                             ? elevation_m < get_link_elevation_m(model, link, get_other_node(link, node))
                             : link.from_node != node;
  return kDryLinkCost + kCostPerMetreOfRise * std::max(0.0, elevation_m - model.nodes[node].invert_m) +
         (outflow_m3s > 0 ? kUnusedLinkCost : 0) + (is_uphill ? kUphillCost : 0);
}

// The head over its crest below which a link passes nothing. Models draw some weirs as rating curves.
double find_onset_head_m(const Model& model, const Link& link) {
  double head_m = link.pump.startup_depth_m;
  if (link.kind == LinkKind::kOutlet && link.outlet.curve != kNoIndex) {
    for (const CurvePoint& point : model.curves[link.outlet.curve].points) {
      if (point.y > 0) {
        break;
      }
      head_m = point.x;
    }
  }
  return head_m;
}

}  // namespace

double get_link_elevation_m(const Model& model, const Link& link, uint32_t node) {
  if (link.kind == LinkKind::kConduit && node == link.to_node) {
    return model.nodes[node].invert_m + link.to_offset_m;
  }
  return model.nodes[link.from_node].invert_m + link.from_offset_m;
}

// Dijkstra's algorithm, from all outfalls at once and against the flow.
DrainageTree::DrainageTree(const City& city, std::span<const double> usual_flows_m3s)
    : city_(city), outlet_links_(city.model.nodes.size(), kNoIndex), is_treated_(city.model.nodes.size()) {
  const Model& model = city.model;
  const std::vector<double> outflows_m3s = sum_outflows_m3s(model, usual_flows_m3s);
  using Entry = std::pair<double, uint32_t>;
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> queue;
  std::vector<double> costs(model.nodes.size(), kInfinity);
  for (uint32_t node = 0; node < model.nodes.size(); ++node) {
    is_treated_[node] = city.discharge_classes[node] == DischargeClass::kTreatment;
    if (model.nodes[node].kind == NodeKind::kOutfall) {
      costs[node] = is_treated_[node] ? 0 : kUntreatedCost;
    }
    queue.emplace(costs[node], node);
  }
  while (!queue.empty()) {
    const auto [cost, node] = queue.top();
    queue.pop();
    if (cost > costs[node]) {
      continue;
    }
    if (cost == kInfinity) {
      costs[node] = kUntreatedCost;
    }
    root_first_order_.push_back(node);
    for (const uint32_t link : city.adjacency.get_links(node)) {
      const uint32_t other = get_other_node(model.links[link], node);
      const double other_cost =
          costs[node] + compute_route_cost(model, model.links[link], other,
                                           orient_flow(model.links[link], other, usual_flows_m3s[link]),
                                           outflows_m3s[other]);
      if (model.nodes[other].kind == NodeKind::kOutfall || other_cost >= costs[other]) {
        continue;
      }
      costs[other] = other_cost;
      outlet_links_[other] = link;
      is_treated_[other] = is_treated_[node];
      queue.emplace(other_cost, other);
    }
  }
}

DrainageTree::DrainageTree(const City& city)
    : DrainageTree(city, run_trial(city, compute_design_loads(city.model)).usual_flows_m3s) {}

uint32_t DrainageTree::get_next_node(uint32_t node) const {
  const uint32_t link = outlet_links_[node];
  return link == kNoIndex ? kNoIndex : get_other_node(city_.model.links[link], node);
}

bool DrainageTree::is_diversion(uint32_t node, uint32_t link) const {
  return is_treated_[node] && !is_treated_[get_other_node(city_.model.links[link], node)];
}

// The highest crest on the way counts, as far as a pump, which lifts the water over the rest.
Overflow DrainageTree::trace_route(uint32_t node, uint32_t first_link) const {
  const Model& model = city_.model;
  Overflow route{-kInfinity, node};
  bool is_pumped = false;
  for (uint32_t next = first_link; next != kNoIndex; next = outlet_links_[route.outfall]) {
    const Link& link = model.links[next];
    const double crest_m = get_link_elevation_m(model, link, route.outfall) + find_onset_head_m(model, link);
    route = {is_pumped ? route.depth_m : std::max(route.depth_m, crest_m - model.nodes[node].invert_m),
             get_other_node(link, route.outfall), first_link};
    is_pumped |= link.kind == LinkKind::kPump;
  }
  return route;
}

std::optional<Overflow> DrainageTree::find_overflow(uint32_t node) const {
  const Model& model = city_.model;
  const Node& origin = model.nodes[node];
  std::optional<Overflow> lowest;
  if (city_.discharge_classes[node] == DischargeClass::kOverflow) {
    lowest = {origin.max_depth_m + origin.surcharge_depth_m, node};
  }
  for (const uint32_t link_index : city_.adjacency.get_links(node)) {
    const Link& first = model.links[link_index];
    const bool only_enters =
        first.from_node != node && (first.has_flap_gate || first.kind == LinkKind::kPump);
    if (!is_diversion(node, link_index) || only_enters || city_.driver_by_link[link_index] != kNoSiteIndex) {
      continue;
    }
    const Overflow overflow = trace_route(node, link_index);
    if (overflow.depth_m >= kMinOverflowDepthM && (!lowest || overflow.depth_m < lowest->depth_m)) {
      lowest = overflow;
    }
  }
  return lowest;
}

}  // namespace stormmesh

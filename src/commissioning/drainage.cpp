#include "commissioning/drainage.h"

#include <algorithm>
#include <functional>
#include <limits>
#include <queue>
#include <utility>

namespace stormmesh {
namespace {

// Route costs are in metres of a pipe 1 m high. Each constant outweighs any sum of those before it.
constexpr double kCostPerMetreOfRise = 1e4;
constexpr double kDetourCost = 1e7;
constexpr double kUntreatedCost = 1e10;
constexpr double kUpstreamCost = 1e12;
constexpr double kInfinity = std::numeric_limits<double>::infinity();

// A smaller pipe counts as longer, so that at a flow split the route follows the trunk and not a short relief
// pipe, whose capacity would then limit the shares of the whole branch.
double compute_pipe_cost(const Link& link) {
  constexpr double kMinHeightM = 0.2;
  const double height_m =
      link.section.shape == SectionShape::kDummy ? 1 : std::max(link.section.full_depth_m, kMinHeightM);
  return link.conduit.length_m / (height_m * height_m);
}

double compute_route_cost(const City& city, uint32_t link_index, uint32_t node) {
  const Model& model = city.model;
  const Link& link = model.links[link_index];
  const bool is_conduit = link.kind == LinkKind::kConduit;
  const double elevation_m = get_link_elevation_m(model, link, node);
  double cost = (is_conduit ? compute_pipe_cost(link) : 0) + 1 +
                kCostPerMetreOfRise * std::max(0.0, elevation_m - model.nodes[node].invert_m);
  if (link.from_node != node) {
    const bool is_drawn_backward =
        is_conduit && !link.has_flap_gate && elevation_m > get_link_elevation_m(model, link, link.from_node);
    cost += is_drawn_backward ? kDetourCost : kUpstreamCost;
  }
  // A site's parent must lie where its actuators release, not behind a bypass.
  const uint16_t site = city.site_by_node[node];
  if (site != kNoSiteIndex && !city.sites[site].actuators.empty() &&
      city.driver_by_link[link_index] != site) {
    cost += kDetourCost;
  }
  return cost;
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
DrainageTree::DrainageTree(const City& city)
    : city_(city), outlet_links_(city.model.nodes.size(), kNoIndex), is_treated_(city.model.nodes.size()) {
  const Model& model = city.model;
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
      const double other_cost = costs[node] + compute_route_cost(city, link, other);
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

uint32_t DrainageTree::get_next_node(uint32_t node) const {
  const uint32_t link = outlet_links_[node];
  return link == kNoIndex ? kNoIndex : get_other_node(city_.model.links[link], node);
}

bool DrainageTree::is_diversion(uint32_t node, uint32_t link) const {
  return is_treated_[node] && !is_treated_[get_other_node(city_.model.links[link], node)];
}

std::optional<double> DrainageTree::find_overflow_depth_m(uint32_t node) const {
  const Model& model = city_.model;
  const Node& origin = model.nodes[node];
  double lowest_m = kInfinity;
  if (city_.discharge_classes[node] == DischargeClass::kOverflow) {
    lowest_m = origin.invert_m + origin.max_depth_m + origin.surcharge_depth_m;
  }
  for (const uint32_t link_index : city_.adjacency.get_outgoing_links(node)) {
    if (!is_diversion(node, link_index) || city_.driver_by_link[link_index] != kNoSiteIndex) {
      continue;
    }
    // The highest crest on the way counts, as far as a pump, which lifts the water over the rest.
    double crest_m = -kInfinity;
    for (uint32_t from = node, next = link_index; next != kNoIndex; next = outlet_links_[from]) {
      const Link& link = model.links[next];
      crest_m = std::max(crest_m, get_link_elevation_m(model, link, from) + find_onset_head_m(model, link));
      if (link.kind == LinkKind::kPump) {
        break;
      }
      from = get_other_node(link, from);
    }
    lowest_m = std::min(lowest_m, crest_m);
  }
  return lowest_m == kInfinity ? std::nullopt : std::optional(lowest_m - origin.invert_m);
}

}  // namespace stormmesh

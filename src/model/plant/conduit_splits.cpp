#include "model/plant/conduit_splits.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "model/city/cross_section.h"
#include "model/city/gravity_directions.h"

namespace stormmesh {
namespace {

// Of all that the city's pools hold. Every piece costs time, and departs from the model as it was calibrated
// (journal/steep-conduits.md).
constexpr double kMaxExcessFraction = 0.1;
constexpr double kMinFallRatio = 2;  // Over the full depth. With less, the two ends describe the pool well.
// A piece falls by its full depth, unless it would then be too short for the plants' time steps.
constexpr double kMinPieceLengthM = 20;
constexpr double kMaxPieceCount = 32;
constexpr double kSealHeadM = 100;  // So that the model floods only at its own nodes.
constexpr int kSliceCount = 64;

struct PooledConduit {
  uint32_t link;
  double excess_m3;  // What a plant stores in it beyond the true volume.
};

double get_fall_m(const Model& model, const Link& link) {
  return std::abs(get_end_elevation_m(model, link, link.from_node) -
                  get_end_elevation_m(model, link, link.to_node));
}

int count_pieces(const Model& model, const Link& link) {
  const double fall_ratio = get_fall_m(model, link) / link.section.full_depth_m;
  // A transect's length is not its row's, and a force main runs full.
  if (fall_ratio < kMinFallRatio || link.section.shape >= SectionShape::kIrregular ||
      link.section.shape == SectionShape::kForceMain) {
    return 1;
  }
  return static_cast<int>(
      std::min({std::ceil(fall_ratio), link.conduit.length_m / kMinPieceLengthM, kMaxPieceCount}));
}

// The level pools behind a city's actuators, each at its site's max_depth_m.
class PoolSurvey {
 public:
  explicit PoolSurvey(const City& city) : city_(city), is_visited_(city.model.nodes.size()) {
    for (const Site& site : city.sites) {
      is_visited_[site.node] = !site.actuators.empty();
    }
    for (const Site& site : city.sites) {
      if (!site.actuators.empty()) {
        add_pool(site.node, city.model.nodes[site.node].invert_m + site.max_depth_m);
      }
    }
  }

  // The fewest conduits without whose excess the rest is small.
  std::vector<uint32_t> select_conduits() && {
    std::ranges::stable_sort(conduits_, std::greater(), &PooledConduit::excess_m3);
    std::vector<uint32_t> links;
    for (const auto& [link, excess_m3] : conduits_) {
      if (excess_m3_ > kMaxExcessFraction * volume_m3_ && excess_m3 > 0 &&
          count_pieces(city_.model, city_.model.links[link]) > 1) {
        links.push_back(link);
        excess_m3_ -= excess_m3;
      }
    }
    std::ranges::sort(links);
    return links;
  }

 private:
  void add_pool(uint32_t site_node, double level_m) {
    const Model& model = city_.model;
    for (std::vector<uint32_t> pending{site_node}; !pending.empty();) {
      const uint32_t node = pending.back();
      pending.pop_back();
      if (const Node& tank = model.nodes[node]; tank.kind == NodeKind::kStorage) {
        volume_m3_ +=
            get_storage_volume_m3(model, tank, std::clamp(level_m - tank.invert_m, 0.0, tank.max_depth_m));
      }
      for (const uint32_t index : city_.adjacency.get_links(node)) {
        const Link& link = model.links[index];
        const uint32_t other = get_other_node(link, node);
        const double low_m = get_end_elevation_m(model, link, node);
        const double high_m = get_end_elevation_m(model, link, other);
        // A level conduit counts once, from the end to which it is drawn.
        if (link.kind != LinkKind::kConduit || link.section.shape == SectionShape::kDummy ||
            low_m >= level_m || high_m < low_m || (high_m == low_m && node != link.to_node) ||
            model.nodes[other].kind == NodeKind::kOutfall) {
          continue;
        }
        add_conduit(index, level_m - low_m, level_m - high_m);
        if (high_m < level_m && !is_visited_[other]) {
          is_visited_[other] = true;
          pending.push_back(other);
        }
      }
    }
  }

  // `high_depth_m` is negative if the pool ends inside the conduit.
  void add_conduit(uint32_t index, double low_depth_m, double high_depth_m) {
    const Link& link = city_.model.links[index];
    const SectionGeometry geometry(link.section, city_.model);
    const auto compute_volume_m3 = [&](double depth_m) {
      return link.section.barrel_count * link.conduit.length_m *
             geometry.get_area_m2(std::clamp(depth_m, 0.0, link.section.full_depth_m));
    };
    double true_m3 = 0;
    for (int slice = 0; slice < kSliceCount; ++slice) {
      true_m3 +=
          compute_volume_m3(std::lerp(low_depth_m, high_depth_m, (slice + 0.5) / kSliceCount)) / kSliceCount;
    }
    const double plant_m3 = (compute_volume_m3(low_depth_m) + compute_volume_m3(high_depth_m)) / 4 +
                            compute_volume_m3((low_depth_m + std::max(high_depth_m, 0.0)) / 2) / 2;
    conduits_.push_back({index, plant_m3 - true_m3});
    volume_m3_ += true_m3;
    excess_m3_ += plant_m3 - true_m3;
  }

  const City& city_;
  std::vector<bool> is_visited_;  // By node.
  std::vector<PooledConduit> conduits_;
  double volume_m3_ = 0;
  double excess_m3_ = 0;
};

double get_sediment_m(const Link& link) {
  return link.section.shape == SectionShape::kFilledCircular ? link.section.parameters[1] : 0;
}

Node make_joint(const Model& model, uint32_t link_index, int number, int piece_count) {
  const Link& link = model.links[link_index];
  const Node& from = model.nodes[link.from_node];
  const Node& to = model.nodes[link.to_node];
  const double from_m = from.invert_m + link.from_offset_m;
  const double to_m = to.invert_m + link.to_offset_m;
  const Node& lower = from_m < to_m ? from : to;
  const double invert_m =
      std::lerp(from_m, to_m, static_cast<double>(number) / piece_count) - get_sediment_m(link);
  return {.name = fmt::format("stormmesh_joint_{}_{}", link_index, number),
          .line_number = link.line_number,
          .invert_m = invert_m,
          .max_depth_m = link.section.full_depth_m + get_sediment_m(link),
          .initial_depth_m = std::max(lower.invert_m + lower.initial_depth_m - invert_m, 0.0),
          .surcharge_depth_m =
              get_fall_m(model, link) + kSealHeadM +
              std::max(from.max_depth_m + from.surcharge_depth_m, to.max_depth_m + to.surcharge_depth_m)};
}

}  // namespace

std::vector<ConduitSplit> list_conduit_splits(const City& city) {
  std::vector<ConduitSplit> splits;
  // Without a treatment outfall, no policy can drive an actuator.
  if (city.treatment_nodes.empty()) {
    return splits;
  }
  for (const uint32_t link : PoolSurvey(city).select_conduits()) {
    splits.push_back({link});
    const int piece_count = count_pieces(city.model, city.model.links[link]);
    for (int number = 1; number < piece_count; ++number) {
      splits.back().joints.push_back(make_joint(city.model, link, number, piece_count));
    }
  }
  return splits;
}

City split_conduits(City city, const std::vector<ConduitSplit>& splits) {
  Model& model = city.model;
  for (const auto& [first, joints] : splits) {
    model.links[first].conduit.length_m /= joints.size() + 1;
    model.links[first].conduit.average_loss /= joints.size() + 1;
    uint32_t last = first;
    for (const Node& joint : joints) {
      Link piece = model.links[last];
      piece.name = joint.name;
      model.links[last].to_node = piece.from_node = model.nodes.size();
      model.links[last].to_offset_m = piece.from_offset_m = get_sediment_m(piece);
      model.links[last].conduit.exit_loss = piece.conduit.entry_loss = 0;
      piece.section.culvert_code = 0;
      last = model.links.size();
      model.links.push_back(std::move(piece));
      model.nodes.push_back(joint);
    }
  }
  city.adjacency = NodeAdjacency(model);
  city.discharge_classes.resize(model.nodes.size(), DischargeClass::kFlood);
  return city;
}

}  // namespace stormmesh

#include "model/plant/native/time_step.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "model/plant/hydraulics.h"
#include "model/plant/native/area_profile.h"
#include "model/plant/native/conduit_properties.h"

namespace stormmesh::native {
namespace {

// Each divides Hydraulics::kStepMs.
constexpr std::array<int64_t, 7> kStepsMs{2500, 1250, 1000, 500, 250, 100, 50};
// Of the conduits' total volume, and of their total length with every node surcharged.
constexpr double kMaxAddedStorage = 0.01;
constexpr double kMaxAddedInertia = 1.0;
// Of the time in which a node's level settles behind its orifice. At about twice this, the level that links
// see falls below the crest, which stops the flow for a step and floods the node.
constexpr double kMaxSettlingTimeCount = 3;
constexpr double kMaxWaveDecayTimeS = 60;
// In a pipe that is 5% full, waves are this many times slower than in a full one.
constexpr int64_t kMaxDryStepRatio = 5;

// Each node's link count over its surface area at the rim.
std::vector<double> compute_stiffnesses(const City& city, const Sections& sections, double step_s) {
  const std::vector<Node>& nodes = city.model.nodes;
  std::vector<double> stiffnesses(nodes.size());
  for (uint32_t node = 0; node < nodes.size(); ++node) {
    if (nodes[node].kind != NodeKind::kOutfall) {
      stiffnesses[node] = city.adjacency.get_links(node).size() /
                          AreaProfile(city, sections, node, step_s).compute_area_m2(nodes[node].max_depth_m);
    }
  }
  return stiffnesses;
}

// Takes each side orifice half full.
bool resolves_orifices(const City& city, const Sections& sections, double step_s) {
  return std::ranges::all_of(city.model.links, [&](const Link& link) {
    if (link.kind != LinkKind::kOrifice || link.orifice.is_bottom ||
        city.model.nodes[link.from_node].kind == NodeKind::kOutfall) {
      return true;
    }
    const double head_m = link.section.full_depth_m / 2;
    const double conductance_m2s =
        link.orifice.discharge_coefficient * link.section.max_width_m * std::sqrt(2 * kGravityMps2 * head_m);
    return conductance_m2s * step_s <=
           kMaxSettlingTimeCount * AreaProfile(city, sections, link.from_node, step_s)
                                       .compute_area_m2(link.from_offset_m + head_m);
  });
}

// A lengthened conduit has too little friction for its inertia. Only the extrapolated depths damp a wave in a
// chain of n of them, with a time constant of about 2 n^2 steps.
bool damps_waves(const Model& model, const std::vector<ConduitProperties>& conduits, double step_s) {
  const auto max_chain_length = static_cast<int>(std::sqrt(kMaxWaveDecayTimeS / (2 * step_s)));
  // By node: whether a chain of `length` lengthened conduits ends there.
  std::vector<bool> is_chain_end(model.nodes.size(), true);
  for (int length = 0; length <= max_chain_length; ++length) {
    std::vector<bool> is_longer_chain_end(model.nodes.size());
    for (const ConduitProperties& conduit : conduits) {
      if (is_chain_end[conduit.from_node] &&
          conduit.get_effective_length_m(step_s) > conduit.model_length_m) {
        is_longer_chain_end[conduit.to_node] = true;
      }
    }
    is_chain_end = std::move(is_longer_chain_end);
  }
  return std::ranges::count(is_chain_end, true) == 0;
}

bool is_step_accurate(const City& city, const Sections& sections,
                      const std::vector<ConduitProperties>& conduits, double step_s) {
  const std::vector<double> stiffnesses = compute_stiffnesses(city, sections, step_s);
  double volume_m3 = 0;
  double added_volume_m3 = 0;
  double length_m = 0;
  double added_length_m = 0;
  for (const ConduitProperties& conduit : conduits) {
    const double effective_m = conduit.get_effective_length_m(step_s);
    const double stable_m = kGravityMps2 * conduit.full_area_m2 * step_s * step_s *
                            (stiffnesses[conduit.from_node] + stiffnesses[conduit.to_node]) / kMaxLoopGain;
    volume_m3 += conduit.full_area_m2 * conduit.model_length_m;
    added_volume_m3 += conduit.full_area_m2 * (effective_m - conduit.model_length_m);
    length_m += conduit.model_length_m;
    added_length_m += std::max(effective_m, stable_m) - conduit.model_length_m;
  }
  return added_volume_m3 <= kMaxAddedStorage * volume_m3 && added_length_m <= kMaxAddedInertia * length_m;
}

}  // namespace

int64_t choose_step_ms(const City& city, const Sections& sections) {
  const Model& model = city.model;
  std::vector<ConduitProperties> conduits;
  for (uint32_t link = 0; link < model.links.size(); ++link) {
    if (is_true_conduit(model.links[link])) {
      conduits.push_back(compute_conduit_properties(model, sections, link));
    }
  }
  return *std::find_if(kStepsMs.begin(), kStepsMs.end() - 1, [&](int64_t step_ms) {
    return is_step_accurate(city, sections, conduits, step_ms / 1000.0) &&
           resolves_orifices(city, sections, step_ms / 1000.0) &&
           damps_waves(model, conduits, step_ms / 1000.0);
  });
}

int64_t choose_dry_step_ms(int64_t step_ms) {
  int64_t ratio = kMaxDryStepRatio;
  while (Hydraulics::kStepMs % (ratio * step_ms) != 0) {
    --ratio;
  }
  return ratio * step_ms;
}

}  // namespace stormmesh::native

#include "model/plant/node_history.h"

#include <algorithm>
#include <cmath>
#include <limits>

namespace stormmesh {
namespace {

[[gnu::target_clones("avx2", "default")]] void record_depths(std::span<const float> depths_m,
                                                             const float* limits_m,
                                                             float* __restrict peak_depths_m,
                                                             int32_t* __restrict over_limit_period_counts) {
  for (size_t index = 0; index < depths_m.size(); ++index) {
    const float depth_m = depths_m[index];
    peak_depths_m[index] = depth_m > peak_depths_m[index] ? depth_m : peak_depths_m[index];
    over_limit_period_counts[index] += depth_m > limits_m[index] ? 1 : 0;
  }
}

}  // namespace

NodeHistory::NodeHistory(const City& city, const Hydraulics& hydraulics)
    : hydraulics_(hydraulics),
      outfall_conduits_(list_outfall_conduits(city)),
      peak_flows_m3s_(outfall_conduits_.size()),
      depths_m_(hydraulics.get_node_depths_m()),
      limits_m_(depths_m_.values_m.size(), std::numeric_limits<float>::infinity()),
      peak_depths_m_(limits_m_.size()),
      over_limit_period_counts_(limits_m_.size()) {
  for (size_t node = 0; node < city.depth_limits_m.size(); ++node) {
    limits_m_[depths_m_.indices[node]] = static_cast<float>(city.depth_limits_m[node]);
  }
}

void NodeHistory::record_initial_depths() { std::ranges::copy(depths_m_.values_m, peak_depths_m_.begin()); }

void NodeHistory::record_period() {
  record_depths(depths_m_.values_m, limits_m_.data(), peak_depths_m_.data(),
                over_limit_period_counts_.data());
  for (size_t index = 0; index < outfall_conduits_.size(); ++index) {
    const OutfallConduit& conduit = outfall_conduits_[index];
    if (const double flow_m3s = std::abs(hydraulics_.get_link_flow_m3s(conduit.link));
        flow_m3s > peak_flows_m3s_[index]) {
      peak_flows_m3s_[index] = flow_m3s;
      float& peak_depth_m = peak_depths_m_[depths_m_.indices[conduit.node]];
      peak_depth_m = std::max<float>(peak_depth_m, conduit.compute_depth_m(flow_m3s));
    }
  }
}

}  // namespace stormmesh

#pragma once

#include <functional>
#include <span>
#include <vector>

#include "model/city/model.h"
#include "model/plant/native/runoff.h"

namespace stormmesh::native {

using NodeDepthGetter = std::function<double(uint32_t node)>;

// Groundwater: under each subcatchment an unsaturated zone of uniform moisture over a water table, which
// exchanges water with one node. The equations are those of SWMM's reference manual, volume I.
class Aquifers {
 public:
  struct State {
    double height_m;  // Of the water table.
    double moisture;
  };

  Aquifers(const Model& model, std::span<LandExchange> exchanges);

  // Follows the interval's runoff and LID units. Adds the flows, of either sign, to `inflows_m3s`, by node.
  void run_interval(const Weather& weather, const NodeDepthGetter& get_depth_m,
                    std::span<LandExchange> exchanges, std::span<float> inflows_m3s);

  // Appends the water of each aquifer's saturated and unsaturated zone.
  void append_volumes(std::vector<double>& volumes_m3) const;

  void transfer_state(auto& archive) { archive.transfer(states_); }

 private:
  float compute_max_infiltration_m(size_t index) const;

  const Model& model_;
  std::vector<double> open_areas_m2_;  // By subcatchment: pervious land and pervious LID units.
  std::vector<State> states_;
};

}  // namespace stormmesh::native

#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "city/model.h"
#include "plant/native/kernels/kernels.h"
#include "plant/native/slice.h"
#include "plant/native/soil.h"
#include "plant/native/weather.h"

namespace stormmesh::native {

// Rain on the subcatchments, less evaporation and infiltration, drains through nonlinear reservoirs.
// Water that one surface passes to another arrives in the next forcing interval.
class Runoff {
 public:
  Runoff(const Model& model, const Kernels& kernels);

  // Runs the slice's subcatchments through one forcing interval.
  void drain_surfaces(Slice slice, const Weather& weather);
  // After every slice has drained, adds the interval's mean runoff to `inflows_m3s`, by node.
  void deliver(std::span<float> inflows_m3s);
  void add_runon(uint32_t subcatchment, float volume_m3) { runons_m3_[subcatchment] += volume_m3; }

  void transfer_state(auto& archive) {
    archive.transfer(subareas_);
    archive.transfer(soils_);
    archive.transfer(runons_m3_);
  }

 private:
  enum Subarea : uint8_t { kBareImpervious, kImpervious, kPervious, kSubareaCount };

  using LaneValues = std::array<float, kLaneCount>;

  // The constants of kLaneCount subcatchments, as arrays that the compiler turns into vector code.
  struct alignas(64) Group {
    std::array<uint32_t, kLaneCount> gauges;  // kNoIndex for none.
    LaneValues per_areas;
    std::array<LaneValues, kSubareaCount>
        outlet_areas_m2;  // Each area, less the part that is routed internally.
    // The depth of run-on for each depth of runoff from a sub-area. kPervious drains to kImpervious.
    std::array<LaneValues, kSubareaCount> routing_ratios;
  };

  struct Outlet {
    uint32_t node;  // kNoIndex where the water goes to `subcatchment`.
    uint32_t subcatchment;
  };

  void add_catchment(const Subcatchment& subcatchment);
  void supply_water(size_t group_index, const Weather& weather);
  void sum_outflows(size_t group_index);

  const Kernels& kernels_;
  std::vector<Group> groups_;
  std::vector<SubareaBlock> subareas_;  // kSubareaCount for each group.
  std::vector<Outlet> outlets_;
  std::vector<Soil> soils_;
  std::vector<float> runons_m3_;  // These two are padded to whole groups.
  std::vector<float> outflows_m3_;
};

}  // namespace stormmesh::native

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
    archive.transfer(blocks_);
    archive.transfer(soils_);
    archive.transfer(runons_m3_);
  }

 private:
  enum Subarea : uint8_t { kBareImpervious, kImpervious, kPervious, kSubareaCount };

  struct Catchment {
    uint32_t gauge;
    uint32_t outlet_node;  // kNoIndex where it drains to `outlet_subcatchment`.
    uint32_t outlet_subcatchment;
    float per_area;
    std::array<float, kSubareaCount> outlet_areas_m2;  // Each area, less the part that is routed internally.
    // The depth of run-on for each depth of runoff from a sub-area. kPervious drains to kImpervious.
    std::array<float, kSubareaCount> routing_ratios;
  };

  void add_catchment(const Subcatchment& subcatchment);
  void supply_water(size_t index, const Weather& weather);
  SubareaBlock& get_block(size_t index, size_t subarea) {
    return blocks_[index / kLaneCount * kSubareaCount + subarea];
  }

  const Kernels& kernels_;
  std::vector<Catchment> catchments_;
  std::vector<SubareaBlock> blocks_;
  std::vector<Soil> soils_;
  std::vector<float> runons_m3_;
  std::vector<float> outflows_m3_;
};

}  // namespace stormmesh::native
